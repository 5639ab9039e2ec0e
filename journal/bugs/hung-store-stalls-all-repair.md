# One hung store stalled all repair

## How it showed

New files blocked on one node. After another was lost, 14 of 42 runs still lacked a copy 75 s later.

## Cause

Repair waited ten minutes for each call to that node, with one of six workers.

## Fix

`DiskActivity` knows the store's calls to the disk that are under way. When one is 6 s late, `StallGuard` ends the repair calls that wait on this node, and declines new copies for 30 s. At 15 s the node leaves the cluster. The asking node could not do this, since a throttled copy looks the same to it.

## Test

`RepairShareTest.aNodeWhoseDiskHangsHoldsUpNoRepair`.

## Cost

A replica whose disk stalls for 8 s may lose its place. A hung node of an older version is waited for as before.

## Review

By reading only. A replica that stalls loses its place only to a node that has confirmed the logs, so that costs a copy and no data.
