# Ad-hoc queries filled the heap of the ZooKeeper servers

## How it showed

About 530 queries of 64 KiB of emoji, a seventh of `--query-space`, exhausted a heap of 1 GiB.

## Cause

The server kept its last 20,000 transactions whatever their size, and a query's record is written three times. The records took three times what the quota counted.

## Fix

The records and the quota are in [read-token-wedges-cluster-for-good](read-token-wedges-cluster-for-good.md). The server's log is in [zookeeper-log-fills-heap](zookeeper-log-fills-heap.md). The question stays in its record, where earlier versions look for it.

## Test

`ZooKeeperLimitsTest.textIsStoredAtItsOwnLengthAndComesBackTheSame` and `theClustersQuotaCountsEscapesToo`.

## Cost

See those two.

## Review

See the live attack in [read-token-wedges-cluster-for-good](read-token-wedges-cluster-for-good.md).
