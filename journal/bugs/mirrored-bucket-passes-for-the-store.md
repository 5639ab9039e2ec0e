# mirrored-bucket-passes-for-the-store

Found by an independent test of the operator's tools.

## How it showed

A node whose `--store-endpoint` was a one-way mirror of the bucket became ready, and acknowledged runs whose logs the cluster never got.

## Cause

`ArchiveCheck` only read the newest block, until it found it once. Any mirror has that at some moment, and no read shows where writes go.

## Fix

A node puts an object with a random key (`BucketChallenge`), and is admitted once the leader finds it (`SharedBucket`). A keeper that is not admitted asks all members before it leads, and does not lead if admitted ones
look in vain. A node that could not look checks its own bucket again before its next command, since the keeper may lead by then.

3.0 has no call that reads a given key. But it confirms a block only if the predecessor's key exists, so the object is a block at a random position beyond 10^18, and the question is to confirm its successor.

## Test

`LeaderDutiesTest.nodesOnAMirrorOfTheBucketNeitherWriteNorLead` and `aBucketThatReturnsAfterTheKeepersHaveMovedToItsMirrorIsRefused`. Each was seen to fail without its part of the fix.

## Cost

A put, a get and three deletes at each start, so a node that starts while the bucket takes no writes is not ready until it does. A refused node tries again only every 10 s. A crash or a failed delete leaves up to three small objects, which nothing reads.

## Not covered

By reading: if no admitted node answers, as after a stop of all nodes, [the bucket of most keepers](mirror-keeper-leads-after-a-cold-start.md) counts if it has the newest block, as in a move. The nodes on the other bucket are then refused as they start, but one that was
frozen or cut off all that while is not. A node of 3.0 answers a challenge though it was never given one.
