# After the upgrade, cancelling a batch can miss or hit a check that 3.0 queued

## Who found it

An independent test of the fixes for batches, on a real node.

## How it showed

For unfinished checks of 3.0, a deleted batch could not cancel that of its pinned run. Nor could a batch cancel one that an earlier batch had cancelled and it had resumed. And it stopped one that the run itself had also been asked.

## Cause

3.0 did not store who had asked, so [that is inferred](cancel-stops-another-batchs-check.md).

## Fix

A deleted batch counts as an asker of its kept runs. The blocks in the rows tell the other two cases: the run is an asker if the job came with the run, and its first or last request was no upload to a batch. And an upload that made the job is its only asker.

One case stays open. 3.0 kept only the block of the last request, so a check that a batch's order asked for twice has the same rows as one that the run's own `PUT …/checks` and that order asked for. Likewise a request between two batches' uploads leaves no trace. Either answer breaks P67 for one of each pair. Keeping every such job would leave each `recheck` of 3.0 without a way to cancel its batch, which the audit's `cancel_endless` demands. So the batch stops it: the verdict is `cancelled`, which never passes, and asking again resumes it.

We tried to let an order's job go on unless its last request had made it (a4a2f63d). An independent test of that showed that an orderly stop hides this too, so that after a rolling upgrade hardly any batch could cancel its recheck. It also left two wrong cancellations. It was undone.

## Test

`SharedRunsTest.oneOfAPinnedRunIsWantedByItsDeletedBatch`, which fails without the fix. So do `aBatchDoesNotCancelWhatTheRunWasAskedUnderVersion3` and `aBatchCancelsWhatItHadResumedUnderVersion3`. `open-bugs/upgraded-check-guesses-its-askers` shows what is left.

## Cost

If 3.0 was sent a run twice for one batch, its unfinished check must be cancelled on the run.
