# After a restore, a batch's deletion destroyed a run whose pin only absent replicas knew of

LOST DATA.

## How it showed

In simulation, on disks. A run is pinned, or joins a second batch, while one replica is down. The catalog goes back to before that, the two others go down, and the first returns with a fourth node.
The run's first batch is deleted. After all nodes were back and the catalog was rebuilt, no disk had the run. [An expiry](lost-pin-on-other-replicas-expires.md) could do the same, also to a renewal.

## Cause

[The deletion asks the replicas](restored-batch-takes-pinned-run.md), but not those that are down, or that the restored record does not name. The tombstone then outweighed their manifests.

## Fix

The tombstone and the note of a run that nobody has named keep the record by which it went (`IndirectDeletion`). They spare a copy with a pin or a batch that this lacks, and an expiry also one with a later renewal.
`TombstoneTable.contains` is the one place that says so. Such a copy is set aside, its batches get 503, and a rebuild brings it back under a new nonce, so that it stays when its pin is taken off.
An expiry has no note, so the manifests of the next run of that name carry it. Refusing the deletion would not do: repair swaps replicas, and one that is gone for good would hold the batch up.

A node of 54240ace obeys every tombstone, and tells nothing of its manifests. So such a replica is sent the catalog's manifest, which makes it set the run aside if it knows more,
and it counts for the majority only if it has nothing set aside. Otherwise the batch's deletion gets 503 until the rebuild. Once on three real nodes, two of 54240ace, that kept the pinned run.
For `--retention` after an older version was last seen, it also gets 503 while nodes of two machines are down that may have the only copies of a run.

## Test

`DeletionLimitsTest.aBatchsDeletionSparesARunThatOnlyAbsentReplicasKnowToBeKept`, `alsoIfNobodyWasAsked`, `anExpirySparesARunThatOnlyAbsentNodesKnowToBeKept`, `itWaitsForTheRebuildIfReplicasOfAnOlderVersionKnowMore`, `andForTheNodesThatAreDownIfThoseMayBeOfAnOlderVersion` and `neitherSparesACopyThatIsOnlyStale`.

## Cost

About 350 bytes more in such a tombstone or note (not measured), up to 32 KiB for a name. Earlier versions ignore the new fields. An older replica costs two more calls for each run.

## Review

It [did not hold](older-holders-obey-a-tombstone.md) after a restore to before the upgrade. In 75 random histories of a sound cluster, with pins, batches, deletions, expiry and a node down,
no deleted or expired run came back or stayed in the store, and no rebuild listed one as `lost`. `scripts/test-upgrade` passed from 1.0 and from 54240ace.
