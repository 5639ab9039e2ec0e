# A batch that was deleted right after its gate never ended

## Who found it

An independent test of the operator's tools.

## How it showed

None of ten such batches sent `batch.ended`.

## Cause

The dispatcher looks for ends once a second, and a deletion took the batch off its list.

## Fix

The call that deletes a batch first announces its end, if it has ended.

## Test

`WebhooksTest.aBatchThatIsDeletedAtOnceHasEndedAllTheSame`.

## Cost

Two more reads for a deletion, where there are hooks.
