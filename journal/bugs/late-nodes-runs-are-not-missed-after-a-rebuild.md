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

## Review

Run with real nodes. In the first script the rebuild now exits with 4, and the runs get 503. A disk that came back under another name was rebuilt in full. A run could be deleted with an empty machine gone for good, and `--force` gave that machine up. The test fails without the fix.

**One more case showed**, in three runs of three. If the nodes are started without `--copies 1` at the restart that finds the catalog lost, the rebuild again goes without the machine, and the batch passes. It asks how many copies are wanted now, not how many the runs were given. A second rebuild brings them back.

By reading, with one copy a drain also waits for a single machine that went down before it could give its word.
