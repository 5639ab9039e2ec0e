# A node was ready before its files were back

## Who found it

A comparison of the promises with the documents of 3.0.

## How it showed

On simulated nodes. One that lacked only the last of 10,501 files had caught up without it.

The documents said the same of every node of a cluster of 50. That did not show: a wiped one of 51 fetched its file first.

## Cause

`CatchUp` stopped after 10,000 files in a row that were in place.

## Fix

It goes through them all. As before, it gives up after 15 s without a file in place or fetched, since a file that is out of reach must not keep a node out.

## Test

`RepairTest.soHasOneThatLacksOnlyTheLastOfManyFiles`, which failed before, and `soHasOneOfALargeCluster`.

## Cost

A start takes one read of the catalog for each 500 of the node's files, and a look at each file's size.
