# A run was rejected while every node that it would fit was down

## How it showed

Of three nodes, only one had the memory for a run. While it was down, the others answered 422 `too_large`, which no client repeats.

## Cause

A node asked up to 64 present peers for their memory: see [small-peer-rejects-sound-logs](small-peer-rejects-sound-logs.md). It left out those that were away or had just failed a call, and did not ask for their `--max-*` options.

## Fix

Each node records its limits in `LimitsTable` when it opens the catalog, and they stay until it is drained. `LargerNodes` takes every `too_large`, also of a repeated upload, to the nodes with a higher limit of that kind.
If one of them is away or busy, the answer is 503 and names it. An absent node that is awaited so can be drained. A tar that is too long even to be received here, and not for another node, gets 503 too.

The limits of an older node are not known. Up to four are tried, and one that left in the last ten minutes causes 503. After the catalog is lost, a node is not known until it has joined again.

## Test

`UnequalPeersTest.aRunIsNotTooLargeWhileTheNodeThatItFitsIsDownUnlessThatIsDrained`, for memory and for an option, and the two after it.

## Cost

A znode for each node under `/limits`, which older nodes ignore, and which are all read for each run that is too large. A lower `--max-*` option on one node no longer keeps a run out of the cluster.
A run that fits no node gets 503 and not 422 while a node with higher limits is away. Speed was not measured.

## Review

On four real nodes, of which one allowed more processes: a first, a repeated and a conflicting upload at a small node got 201, 200 and 409. With the large node killed that run got 503,
sound and malformed ones their usual answers, and after its drain 422. Two small nodes passed a large run to one of 1.0, and to one of 2.0, and answered 503 once that was killed. Nothing broke.
By reading, a drain needs `--copies` nodes that stay, so one of three must be replaced first. The simulations passed on 15 other seeds.
