# A copy of the bucket that lacked only the last block was accepted

## Who found it

A review of the source.

## How it showed

In simulation. All nodes stopped just after a call, and started on a copy without that call's block. They served, though such a copy also lacks the logs that the block names.

## Cause

ZooKeeper has the newest block, and a new leader puts it again, since its predecessor may have died before the put. It only required the block before that.

## Fix

After a stop of all nodes, a leader that does not find the head in the bucket first looks for each file that the head names (`HeadFiles`). If they are there, nothing is lost by putting it again.

The first attempt asked whether any node had heard of the block, which would show that it was confirmed. After a crash of all nodes, none may remember.

## Test

`LeaderDutiesTest.aCopyOfTheBucketThatLacksOnlyTheLastBlockAndItsLogsIsRefused`.

## Cost

One more get when a cluster starts, and a listing for each file if the head is missing.
