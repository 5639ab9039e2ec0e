# Lists and issues showed half of a batch that was being deleted

## How it showed

A tester of the core found it, on the real programs. While a batch of 300 runs was deleted, `GET /v1/runs?batch=` listed 269, 252 and 235 of them, and an issue that only its deleted runs had was called gone.

## Cause

Only the calls under `/v1/batches/{batch}` asked whether it [was being deleted](half-deleted-batch-passes.md).

## Fix

The list of a batch's runs, and a digest whose `since` names it, get 503 as those do. The list of batches and the nights of issues leave it out, so that one deletion does not hold up every other batch's gate.

## Test

`BatchGateTest.noListShowsHalfOfABatchThatIsBeingDeleted`, which can meet the bug only while the deletion lasts. That fails without the fix. The tester's case no longer shows the bug.

## Cost

Three more reads of the catalog for each night of a digest; not measured. A batch whose pinned runs will stay is missing from the list until the others are gone.

## Review

On real nodes the first case no longer shows the bug. Its test fails on the code before the fix, and no older test was weakened.
On three nodes, the one that was deleting 300 runs, one of them pinned, was killed midway. The others were asked about 2,400 times for the batch's runs, the batches, the issues, and the next night's digest
with and without `since`. Each answer had all 300, only the pinned one, no such batch, or 503. Older nodes were not tried.
