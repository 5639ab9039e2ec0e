# rebuild-skips-unreadable-logs

## How it showed

While no disk could read a run's logs, in use or set aside, a rebuild reported no failure and left the run out.

## Cause

`DiskRebuildSource` took a copy that it could not read, or not take back, for one that is gone.

## Fix

That is now a failure, also for files without a manifest, so the cluster stays closed.
A run whose logs are damaged or gone everywhere is listed among the rejections of its batches, with the code `lost`, and the rebuild that does so names it and exits with 4.
So those batches do not pass until it is uploaded again. A manifest is enough for that, and for a batch that exists a backup is too.

## Test

`IncompleteRebuildTest.logsThatNoDiskCanReadJustNowDoNotPassForDeletedOnes` and `aBatchDoesNotPassWithoutARunWhoseLogsAreLostEverywhere`.

## Cost

If no other copy is left, such a file needs `--force` for its first hour. A rebuild reads each manifest on disks once more (not measured).

## Review

On one real node that had lost its catalog, a run whose files were removed was listed as `lost`, the rebuild exited with 4, and an upload mended it. Read errors were not tried.

**Logs that were overwritten with as many other bytes were not noticed**, in three tries: the rebuild goes by their size, which the test's damage changes. The run came back with its true verdict, its batch could pass, and its logs got 503 until they were uploaded again.
