# Blank keepers found a second cluster

## Who found it

An independent test of restores.

## How it showed

Three keepers of five nodes lost their disks, and started first. A failing run got 404, and its batch passed. When the two other nodes had started, nothing stopped, and `cluster rebuild` exited 0.

## Cause

Founding can ask only the nodes that are up. And a position of another cluster was no evidence, so that a node with a wrong `--keepers` would stop nothing.

## Fix

Only `cutcheck cluster init` founds a cluster of several keepers. Until then blank nodes answer 503. [founding](../founding.md) has the design.

3.1 had mended it in part: each node noted its keepers' addresses, and stopped any other cluster that it found there. Until such a node appeared, the blank keepers served. That is gone.

## Test

`InitCommandTest.keepersThatHaveLostTheirDisksAndStartFirstServeNothing`, on five real nodes, and `FoundingTest.blankNodesServeNothingUntilInit`, on disks, in a bucket and beside an external ZooKeeper.

## Cost

One more command at a first start. An `init` that is given after a loss, while all nodes with data are down, still founds a second cluster, and their return no longer stops it.
