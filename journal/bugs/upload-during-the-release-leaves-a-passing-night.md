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

Read, and the first case was run again on three real nodes of a busy machine. All 40 raced deletions left nothing of their batch. Each attempt is guarded anew.
The release has [a gap beside an older node](older-nodes-repeat-is-deleted-with-its-batch.md#review), which this change did not cause.

The check of the promises then showed two more gaps in the release, both open. An upload that is refused with 409 during the deletion also counts as a later call, so the deletion is answered 200, and that run stays, in no batch. That repeated in two of two tries on one node, and not without the upload.
And once, a run that was pinned during the deletion left its batch, which was then 404. That was not repeated. By reading, the release trusts the pin's mark, and does not look at the pin in the record that it reads again.
