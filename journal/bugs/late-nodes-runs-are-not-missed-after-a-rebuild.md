# With `--copies 1`, a rebuild went without a machine that had the only copies

## How it showed

A tester of other fixes found it, on two real nodes. One joined after the rebuild had begun. Its failing runs were 404, and their batch passed.

## Cause

One absent machine was never waited for, since it has no only copy where there are three.

## Fix

With one copy it counts (`Roster.mayHaveOnlyCopies`).

## Test

`AbsentNodesTest.butNotWithoutAMachineOfAClusterThatKeepsOneCopy`. It failed without the fix.

## Cost

With `--copies 1`, a machine that is gone for good takes `cluster rebuild --force`, as two do otherwise.
