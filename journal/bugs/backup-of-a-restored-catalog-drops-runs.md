# A backup of a restored catalog replaced a better one

## How it showed

A tester who followed up leads found it, on the real programs. An older catalog was restored, and the lists gave 503. `cluster backup` exited with 0, and its file lacked a pinned run that the file before it had.

## Cause

The call did not ask whether the catalog was known to lack anything.

## Fix

It gets 503 whenever the lists of runs or batches do, and the earlier file stays.

## Test

`RecoveryTest.runsThatARestoredCatalogLacksAreSetAsideAndThenAdopted`. That fails without the fix. The tester's case no longer shows the bug.

## Cost

No backup can be taken between a restore and its rebuild.
