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

## Review

On the real programs the first case no longer shows the bug. The test fails on the code before the fix, and no older test was weakened.
Three sound nodes gave a backup, also with one killed. Then an older catalog was restored, with one node down and all copies of one run's logs removed. Backups were asked for from the nodes' start on, and none was given.
After a rebuild they were, though it had exited with 4, and still after that node's return and another's restart. No way to be refused for good was found. A bucket and older versions were not tried.
