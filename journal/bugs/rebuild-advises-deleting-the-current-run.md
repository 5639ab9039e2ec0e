# A rebuild reports a clash with a run that was deleted through a 1.0 node

Status: open. It loses nothing, unless the operator deletes the current run.

## How it showed

A tester who followed up earlier leads found it, on three real nodes. In a mixed cluster a run is deleted through a node of 1.0, and its name gets other logs. After the upgrade each rebuild of the healthy cluster exits with 4.
It advised to delete the current run, which brought the deleted one back.

## Cause

1.0 leaves no tombstone. So the deleted run's manifest, which an upgraded node has set aside, looks like that of a run which a restore has lost and whose name was taken since.

## Fix

None was tried for the exit status: to keep silent would hide a run that is really lost. The report now says that the stored logs may be a deleted run's, and that the current run is to be saved first.

## Test

`OpenBugsTest.aRebuildSeesNoClashWithARunThatVersionOneHasDeleted`, which is expected to fail.

## Cost

None.
