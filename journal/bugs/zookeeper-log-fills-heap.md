# The transactions kept for followers filled the heap

## How it showed

About 1,500 pins of a run with 100 KB of tags exhausted heaps of 600 MiB.

## Cause

ZooKeeper keeps its last 20,000 transactions whatever their size, each with the request that caused it.

## Fix

`BoundedDatabase` keeps them without their requests, and at most 32 MiB of them, or a 32nd of the heap.

## Test

`BoundedDatabaseTest`.

## Cost

Each transaction is serialised once more, to learn its size (not measured). A follower that is further behind gets a snapshot.

## Review

See the live attack in [read-token-wedges-cluster-for-good](read-token-wedges-cluster-for-good.md). The write token could still fill the catalog with runs: [runs-and-tags-fill-the-catalog](runs-and-tags-fill-the-catalog.md).
