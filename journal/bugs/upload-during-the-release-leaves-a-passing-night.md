# A run that was stored just as it was taken out stayed in a deleted batch

## How it showed

A tester of [that fix](overtaken-deletion-leaves-a-passing-night.md#review) found it, on real nodes, in one of ten raced deletions.

## Cause

The run was taken out with one attempt, which a change of its record made fail.

## Fix

It is read and tried again. If that keeps failing, the deletion stays unfinished, and a coordinator finishes it.

## Test

`WholeBatchDeletionTest.alsoIfItKeepsComingWhileItIsTakenOut`. It failed without the fix.

## Cost

None.
