# After a stop of all nodes, a keeper on a mirror of the bucket took over

## Who found it

An independent test of the bucket's fixes.

## How it showed

One of three keepers started with the endpoint of a mirror that had caught up, and won the election. It acknowledged runs that only the mirror got, and the other two were refused.

## Cause

Only a node that has been admitted answers [a challenge](mirrored-bucket-passes-for-the-store.md), and after a cold start there is none. So the first leader admitted itself, as did the founder of a cluster.

## Fix

If no admitted node answers, a leader must have a challenge found by most keepers, itself included (`SharedBucket.requireMostKeepers`). Any node answers that call, `LOOK`. ZooKeeper servers that are on no member count as keepers, or the first to join would be a majority.
The founder follows the same rule. Nodes of 3.0 lack the call, but answer the first challenge.

## Test

`LeaderDutiesTest.aKeeperOnAMirrorDoesNotTakeOverAfterAStopOfAllNodes` and `aKeeperOnAMirrorDoesNotTakeOverANewCluster`, which fail without the fix. `mostKeepersStartByThemselvesOnTheBucketOrOnACopy` has the starts that must go on working.

`aBucketThatReturnsAfterTheKeepersHaveMovedToItsMirrorIsRefused` gave each keeper a mirror of its own, and needed one to lead, which is this bug. They now share one. Its assertions are the same.

## Cost

One more challenge at such a start, which now needs most keepers to reach the bucket. If the keeper on the mirror wins the election, it gives way after 10 s.

## Not covered

If most keepers start on one whole copy, that is a move, as documented. With `--zookeeper` no number of keepers is configured, and one node may be all that is left, so the first node that starts alone is such a majority.
