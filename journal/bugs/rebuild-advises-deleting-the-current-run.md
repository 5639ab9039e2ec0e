# A rebuild reports a clash with a run that was deleted through a 1.0 node

Status: [gone since 3.0](../one-history.md#what-became-of-21s-32-known-issues): no older node runs beside a new one. This file is about 2.1.
Its state then: open only where the catalog has no sign of the deleted run. It loses nothing, unless the operator deletes the current run.

## How it showed

A tester who followed up earlier leads found it, on three real nodes. In a mixed cluster a run is deleted through a node of 1.0, and its name gets other logs. After the upgrade each rebuild of the healthy cluster exits with 4.
It advised to delete the current run, which brought the deleted one back.

## Cause

1.0 leaves no tombstone. So the deleted run's manifest, which an upgraded node has set aside, looks like that of a run which a restore has lost and whose name was taken since.

## Fix

While a 1.0 node is a member, an upgraded node that stores a manifest records in the catalog that the catalog has the run, with its last call (`TombstoneTable.addHad`). A restore that loses that call loses the record too.
So if the record names a manifest's last call and the run is gone, it was deleted or has expired, and the rebuild reports no clash. The record is no tombstone: the files stay set aside, and come back if the name is free.
For all other clashes the report says that the stored logs may be a deleted run's, and that the current run is to be saved first.

There is no record if 2.0 stored the manifest, if the node had not yet heard of the 1.0 node, if the catalog was short of room or has been lost since, or after `--retention`. No rebuild can then do better.
Take a run, delete it through 1.0, and give its name other logs; or take it, restore the catalog from before it, and do the same. Both leave the same manifests, and a catalog with the second run and no word of the first.
In the second case an acknowledged run is lost, so the report must stay.

## Test

`MissingRunsTest.besideVersionOneARebuildReportsAClashOnlyWithARunThatWasLost`, which fails without the fix, and shows that a lost run is still reported.
`OpenBugsTest.aRebuildSeesNoClashWithARunThatVersionOneHasDeleted` has no record, and is still expected to fail.

## Cost

While a 1.0 node is a member, storing a manifest takes two more reads, and for a new state of the run three more and a write. Each such run has one more small znode for `--retention`, among the tombstones, as `had,RUN`.
That includes the runs whose manifests an upgraded node adds before it is ready. None is written once the catalog is 7/8 full. Other clusters pay nothing. It was not timed.

## Review

Somebody else ran the first case on three real nodes, and both rebuilds exit with 0. The test fails without the fix.
Beside a 1.0 node a catalog was then restored, and four names got other logs. The run that was deleted before the copy was not reported. One that the restore had lost was, and so was one that had been deleted, sent again and then lost.
One that the 1.0 node had acknowledged four seconds before the restore was lost and not reported. Probably it had no manifest yet; that was not looked into.
