# On a large cluster, `cluster init` says that the cluster existed when it has just founded it

## Who found it

A night on 500 machines.

## How it showed

The first `cutcheck cluster init` printed "The cluster exists and serves, so nothing was changed."

## Cause

The first call founded the cluster, and got 503 because the node was not ready within five seconds. The client asked again, and nothing stored said who had founded it.

## Fix

The client sends one random number in all its attempts, and block 1 stores it. The answer compares the two, at any node and under any leader.

## Test

`FoundingTest.anInitThatIsRepeatedAtAnyNodeStillSaysThatItHasFoundedTheCluster`, in the simulation. It was not repeated on a large cluster.

## Cost

One row.
