# After the upgrade, cancelling a batch can miss or hit a check that 3.0 queued

## Who found it

An independent test of the fixes for batches, on a real node.

## How it showed

For unfinished checks of 3.0, a deleted batch could not cancel that of its pinned run. Nor could a batch cancel one that an earlier batch had cancelled and it had resumed. And it stopped one that the run itself had also been asked.

## Cause

3.0 did not store who had asked, so [that is inferred](cancel-stops-another-batchs-check.md).

## Fix

When in doubt, the check goes on. A batch is the only asker if its upload was both the first and the last request. In any other case the run counts as an asker too, beside every batch that follows the check. A deleted batch counts as an asker of its kept runs.

Two earlier fixes read more out of the blocks in the rows (one is a4a2f63d), so that a batch could cancel its recheck. Each left wrong cancellations: 3.0 kept only the block of the last request, so a request between two others leaves no trace.

## Test

`SharedRunsTest.aCheckThatVersion3WroteGoesOnIfTheRunMayHaveBeenAskedBetweenTwoBatches` and `orBeforeItsBatchWasAsked`, which fail without the fix.

## Cost

A recheck that was queued before 3.1, and is unfinished at the upgrade, runs to its end unless it is cancelled on the run.
