# Another run from the same folder erased an expired member

## Who found it

An independent test of the fixes.

## How it showed

A harness wrote each seed to one folder, and sent it by a link. The first passed and expired. The second took its place, so the batch had one run of two, and its gate exited 3.

## Cause

The fix of [link-fills-batch-once-folder-has-changed](link-fills-batch-once-folder-has-changed.md) took an expired member from the same place for the upload if both had as many events. 3.0 did not have this bug.

## Fix

That guess is gone. Under another name, an upload is an expired member only if it comes from its place and is one of its tars.

## Test

`RunIdentityTest.anExpiredRunIsNeitherReplacedByAnotherFromItsFolderNorCountedTwice`, whose last gate exits 3 without the fix.

## Cost

One case of the older bug is open again, as in 3.0: a run counts twice if it has expired, its folder has changed since, and it is sent under another name. Nothing is left to compare its logs with. That needs a digest of each run's logs, made when it is uploaded.
