# A hook that was added while a full batch was checked got no `batch.ended`

## Who found it

An independent test of the fixes.

## How it showed

A batch had its declared size and a running search. A hook was added, and the search cancelled. No event came.

## Cause

`BatchEnds.await` was called only when the batch was sent something. Adding a hook watched no open batch.

## Fix

Adding a hook watches each batch that is still busy, and is full, stopped or gated.

## Test

`BatchEndsTest.aHookThatIsAddedWhileTheBatchIsChecked`, whose three such cases failed before.

## Cost

Adding a hook reads every batch's row and totals once, on the leader.
