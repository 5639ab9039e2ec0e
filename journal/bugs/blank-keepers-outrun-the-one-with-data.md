# Two blank keepers founded a cluster while the third was starting

## Who found it

The audit `recover`, seed 130106.

## How it showed

It grew a cluster of one as documented, under load. The node with the data had a ZooKeeper server in the ensemble, but became a member four seconds later. A client's write founded a second cluster meanwhile, which then stopped, and a plain rebuild did not bring the first back.

## Cause

The founder asked only members.

## Fix

Blank servers start only once all have answered, so every keeper was up a moment ago. The founder now waits for those that it has not seen join, for up to five sessions. One that is slower still meets [the open bug](blank-nodes-found-a-second-cluster.md).

## Test

`RebuildTest.blankKeepersFoundNoClusterWhileTheOneWithTheDataIsStarting`.

## Cost

If a keeper dies in a new cluster's first seconds, the cluster is ready 30 s later.
