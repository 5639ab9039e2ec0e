# A late deletion destroyed a later check, and a batch's late request undid its cancellation

## Who found it

An independent test of the core, on real nodes.

## How it showed

Every call had `Cutcheck-Sent-At`. A held `DELETE` of a run or batch succeeded after a check of it had got 202. A held request for a batch's check succeeded after its cancellation had got 204.

## Cause

Requests for checks, gates and nights stamped neither the run nor the batch, and a batch's cancellation left no mark where there was no check yet.

## Fix

A call that adds anything goes through `RunTable.touch` or `BatchTable.touch`. They refuse a call from before the name's deletion, and stamp the row. A call on a run stamps its batches too. A batch's cancellation notes an absence under the batch and the suite.

A late stop is not refused: whatever came after it leaves the same batch as if the stop had come first. A token that may only read stamps nothing, so it can't hold up a deletion.

## Test

Three cases of `LateCallsRuleTest`, which fail without the fix.

## Cost

A deletion that crosses such a call gets 503 and is repeated. Asking about a run gets 503 while its only batch is being deleted.
