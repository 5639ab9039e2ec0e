# A restore from a backup dropped runs in silence

## How it showed

A tester of the operator's tools found it. The backup was a little later than the copy of `store`, and had a new night with a failing, pinned run. The rebuild said nothing of it, and exited with 0. When the night went on, it passed without that run.

## Cause

A backup's run without logs was listed as `lost` only in batches that existed, since it may have expired long ago, and was reported only if it was listed. So a run without a batch was never reported.

## Fix

Only a run that is not pinned, and was uploaded more than `--retention` ago by the time of day, may have expired. Any other whose deletion is not known is listed in all its batches, which are made for that, and is named even if it has none.
A stored manifest of a run without logs and without a batch is named too.

## Test

`BackupBeyondStoreTest`.

## Cost

A run without a batch is named by every rebuild that meets its manifest, until it is uploaded again. A run that an earlier version has deleted since the backup, without a note, counts as lost once the catalog is.

## Review

The first case passes on real nodes, and the test fails without the fix. On three nodes with a lost catalog, runs and a batch that were deleted since the backup were neither named nor brought back. A run without a batch or sound logs was named.
As said under Cost, every later rebuild names it and exits with 4; a `DELETE` of its name does not end that. Expired runs and buckets were only read.
