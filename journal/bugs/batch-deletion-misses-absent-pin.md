# After a restore, a batch's deletion destroys a run whose pin only absent replicas know of

Status: open. LOST DATA.

## How it showed

In simulation, on disks. A run is pinned, or joins a second batch, while one replica is down. The catalog goes back to before that, the two others go down, and the first returns with a fourth node.
The run's first batch is deleted. After all nodes are back and the catalog is rebuilt, no disk has the run. By reading, it is the same if the replicas that took the pin are of an older version.

## Cause

[The deletion asks the replicas](restored-batch-takes-pinned-run.md), but `knowledgeOfMajority` does not wait for those that are down, and takes an older version's silence for a no. The tombstone then outweighs their manifests.

## Fix

None has been tried. Left to try: refuse the deletion until a majority of all the run's replicas have answered, or are released.

## Test

`OpenDeletionBugsTest.aBatchsDeletionSparesARunThatOnlyAbsentReplicasKnowToBeKept` is expected to fail.
It takes the steps of a batch's deletion on the store itself. With one of the two replicas up, it passes.

## Cost

None yet.
