# A copy of the bucket that lacked only the last block was accepted

## Who found it

A review of the source.

## How it showed

In simulation. All nodes stopped just after a call, and started on a copy without that call's block. They served, though the copy may lack the logs that the block names.

## Cause

ZooKeeper has the newest block, and a new leader puts it again, since its predecessor may have died before the put. It only required the block before that.

## Fix

A block that any member has heard of, or applied, was confirmed. After a stop of all nodes, the leader refuses a bucket that has nothing in its slot.

## Test

`LeaderDutiesTest.aCopyOfTheBucketThatLacksOnlyTheLastBlockIsRefused`.

## Cost

One more get when a cluster starts. If no running node has heard of the block, it is put again as before, and logs that are missing show as `under_replicated` and then as `lost`.
