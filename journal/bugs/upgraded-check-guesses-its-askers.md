# After the upgrade, cancelling a batch can miss or hit a check that 3.0 queued

## Who found it

An independent test of the fixes for batches, on a real node.

## How it showed

For unfinished checks of 3.0, a deleted batch could not cancel that of its pinned run. Nor could a batch cancel one that an earlier batch had cancelled and it had resumed. And it stopped one that the run itself had also been asked.

## Cause

3.0 did not store who had asked, so [that is inferred](cancel-stops-another-batchs-check.md).

## Fix

A deleted batch counts as an asker of its kept runs. The other two cases can't be told from the rows. Cancel on the run, or ask again.

## Test

`SharedRunsTest.oneOfAPinnedRunIsWantedByItsDeletedBatch`, which fails without the fix.

## Cost

None.
