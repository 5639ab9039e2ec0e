# rebuild-skips-unreadable-logs

## How it showed

While no disk could read a run's logs, in use or set aside, a rebuild reported no failure and left the run out.

## Cause

`DiskRebuildSource` took a copy that it could not read, or not take back, for one that is gone.

## Fix

That is now a failure, also for files without a manifest, so the cluster stays closed.

## Test

`IncompleteRebuildTest.logsThatNoDiskCanReadJustNowDoNotPassForDeletedOnes`.

## Cost

If no other copy is left, such a file needs `--force` for its first hour. A run whose logs are damaged or gone everywhere is still left out like a deleted one.
