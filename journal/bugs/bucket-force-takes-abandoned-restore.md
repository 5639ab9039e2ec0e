# A forced rebuild on a bucket took an abandoned restore

## Who found it

A review of the fixes to restores.

## How it showed

A keeper returned with its disk from a restore that had been given up, and the cluster stopped. The advised `--force` went on from that keeper's rows. The suite, batch and verdict that the bucket and both other keepers had got 404.

## Cause

Since restores [leave a margin](forced-rebuild-leaves-no-margin.md), an abandoned one can have the higher positions. The check for two restores left buckets out, as their pointers order the restores. But a keeper's rows were chosen by position alone. So was a backup, on disks too.

## Fix

The check covers every source of rows, on both stores: the archive, a keeper and a backup. The archive is a witness beside the keepers. A rebuild without `--force` says `two restores` too, and no longer advises force.

## Test

`RebuildTest`: `aKeeperOfAnAbandonedRestoreDoesNotReplaceTheBucketsCatalog` and `aBackupOfAnAbandonedRestoreDoesNotReplaceTheArchive`.

## Cost

On a bucket too, the operator must remove what is left of one restore before a rebuild. A rebuild that is refused may first copy a keeper's rows.
