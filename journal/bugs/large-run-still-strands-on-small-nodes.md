# A run with many messages was still stranded on small nodes

## Who found it

An independent test of nodes of unequal size.

## How it showed

After the one large node had been away, a check of two million events with UUIDs for ids exhausted three small nodes' heaps, and was set aside.

## Cause

A node's limit bounds the memory that is counted while a run is read. Jobs were placed by the size of the finished trace, which has no message ids.

## Fix

The run's row keeps the counted memory too, and `Owners` goes by the larger.

## Test

`UnequalNodesTest.aNodeThatCouldHoldTheTraceButNotReadItDoesNotGetTheJob`.

## Cost

A run that 3.0 stored has no such count, so its job must first be set aside once. Its row then notes that node's limit, and its jobs go to larger nodes, unless its trace is under a 64th of that limit (`aRunOfVersion3ThatKeepsFailingMovesToALargerNodeUnlessItIsTiny`, which failed before).
