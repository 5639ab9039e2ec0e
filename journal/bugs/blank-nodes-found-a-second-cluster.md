# Blank keepers found a second cluster

## Who found it

An independent test of restores.

## How it showed

Three keepers of five nodes lost their disks, and started first. A failing run got 404, and its batch passed. When the two other nodes had started, nothing stopped, and `cluster rebuild` exited 0.

## Cause

Founding can ask only the nodes that are up. And a position of another cluster was no evidence, so that a node with a wrong `--keepers` would stop nothing.

## Fix

**In part.** Each node notes its cluster and the keepers' addresses, in `store/ensemble.json`. If it finds another cluster at most of those addresses, that one stops. `rebuild --force` goes back to the first cluster,
takes the second one's disks over, and [uploads its logs again](store-and-backup-lose-later-runs.md). A node from other addresses still stops nothing, but a rebuild beside it exits 2.
A cluster that has run for a day does not give way, so that one forgotten disk and a habitual `--force` can't end it.

**Still open:** until such a node appears, the blank keepers serve. All that they can see is the same as at a first start: empty folders, the same flags, and no other node. So whatever makes them wait makes the first start wait too,
and that must need no operator. A note in the machine's memory would help only if it was not rebooted, and would stop everybody who empties the folders to begin afresh.
A flag for the first start, as etcd has, would close it. But the documented first start has none, and a flag that stays in a unit file is there after the loss too. So no fix is possible without a witness outside those machines, as a bucket is.

## Test

`RebuildTest`: `aClusterThatWasFoundedInTheOldOnesPlaceStopsAndGivesWayToIt` and `theSecondClusterGoesOnWholeOnceTheFirstOnesDisksAreEmptied`.
The case that expected the second cluster to go on now gives it other addresses.

## Cost

A forgotten node of an earlier cluster at the same addresses stops the present one, until its folder is emptied and the catalog rebuilt.
