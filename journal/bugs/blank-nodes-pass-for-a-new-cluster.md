# blank-nodes-pass-for-a-new-cluster

Status: continued as [blank-nodes-found-a-second-cluster](blank-nodes-found-a-second-cluster.md). This file is about 2.1.
Its state then: open; no fix is possible

## How it showed

On disks, all `keeper` folders and most `store` folders are lost, and the nodes with empty folders start first. They are ready, say 404 for acknowledged runs, and take uploads.

## Cause

Take a new cluster whose last node has not started yet, and this one. The nodes that run have the same flags and empty folders, and hear nothing from the last node in either.
So they act alike, and the new cluster must serve. Waiting for all ZooKeeper servers would not help, since the disk that remembers may be any other node's.

## Fix

None, short of a flag that says that a cluster is new, which the contract does not have. The nodes [close](absent-nodes-runs-are-not-missed.md) when a disk that remembers joins, and nothing is destroyed.
With a bucket they never serve.

## Test

`OpenBugsTest.blankNodesWaitForTheDiskThatRemembers`, expected to fail.

## Cost

None.
