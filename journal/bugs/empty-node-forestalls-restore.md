# Nodes without runs founded a cluster during a restore

## Who found it

An independent test of restores.

## How it showed

Five `store` folders were put back, two of them without runs. A client's upload got 201 at those two. `rebuild --backup` then exited 0 with nothing restored, and a batch that had failed passed its gate.

## Cause

Founding asked the members for positions and blocks, but not for runs. And "the cluster is serving" counted as success, whatever cluster that was.

## Fix

Each member now also says whose runs its disk has. Founding needs an answer from all, and stops for any runs. A rebuild doubts a chain beside such a disk, and refuses a backup that does not fit the disks.
On a cluster that serves, `ServingCheck` exits 2 unless the cluster has every call of the backup and owns every member's runs.

## Test

`RebuildTest`: `noClusterIsFoundedWhileAMemberHasRestoredRuns`, `aClusterThatWasFoundedBeforeTheRestoredRunsCameGivesWayToTheirBackup` and `whatWasRestoredFromAnEarlierBackupDoesNotPassForALaterOne`.

## Cost

A node with another cluster's runs stops a blank cluster that it joins, which then needs `rebuild --force`. In mid-upgrade, a rebuild of a cluster that serves exits 4 if a keeper of 3.0 answers.
