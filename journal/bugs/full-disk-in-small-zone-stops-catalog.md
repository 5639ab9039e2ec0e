# One full disk stopped every write of a cluster with two zones

## Who found it

An independent test of the fixes.

## How it showed

On real nodes. The disk of a zone's only node was full. Pins, deletions and the drain of that node all got 503.

## Cause

Since [archive-ignores-zones](archive-ignores-zones.md), a block needed a second zone while any member was in one, and a full node stays a member.

## Fix

A zone is not waited for if its nodes have all answered that they can't take the block or snapshot. Two machines are still needed, and a silent node is still waited for until it leaves.

## Test

`HoldersTest.aZoneWhoseDisksAreFullHoldsNothingUp`, which failed before.

## Cost

Meanwhile new blocks lie in one zone, and the archive counts as under-replicated.
