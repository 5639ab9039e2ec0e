# deleted-run-waits-for-repair

## How it showed

A replica kept the files of a deleted run until a throttled repair of that run had had its turn.

## Cause

The hint of the deletion could arrive before the replica's ZooKeeper server had it.

## Fix

A replica catches up with the catalog before it takes the hint.

## Test

`RepairShareTest.aBusyClusterRepairsWithinItsShareAndStillFreesSpace` failed by it on 2 of 20 histories, once other changes had shifted their random choices.

## Cost

A barrier for each hint, which concurrent hints share; not measured.

## Review

Only its test was run, in simulation, with `-Dseed=7700`, and passed. It was not tried on real nodes, nor without the fix.
