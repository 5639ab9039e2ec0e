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

## Review

Read, and the first case was run again on three real nodes of a busy machine. All 40 raced deletions left nothing of their batch. Each attempt is guarded anew, so a later pin or upload into the batch still keeps the run.
The release has [a gap beside an older node](older-nodes-repeat-is-deleted-with-its-batch.md#review), which this change did not cause.
