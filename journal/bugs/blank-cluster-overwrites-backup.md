# A scheduled backup replaced the only good one with an empty one

## Who found it

An independent test of restores.

## How it showed

A node restarted on an empty disk, and `cluster backup --out FILE` ran before the restore. It exited 0, and the pinned run could no longer be restored.

## Cause

Blank nodes made a backup, and the command did not look at the file that it replaced.

## Fix

A blank cluster answers 409. That alone is not enough, since any client's write founds a cluster. So a backup is replaced only by one whose history includes its last block, which the numbers of the leaders' terms show.
A forced rebuild gives the positions that it skips a term of their own, so a catalog that was restored from an earlier backup does not pass for the successor of a later one. An empty backup of 3.0 is refused by `rebuild`.

## Test

`RebuildCommandTest.aScheduledBackupDoesNotReplaceTheGoodOneAfterAllDisksAreLost`. `RebuildTest` expected the backup of a blank cluster to succeed, and now expects the refusal.

## Cost

The command reads the old file through. It exits 2 on a new cluster until the first write, and until an earlier cluster's file is moved away.
