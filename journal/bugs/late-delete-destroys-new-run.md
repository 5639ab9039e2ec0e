# A late DELETE destroyed a run that was uploaded after it

## How it showed

`DELETE` of a run or a batch waited in a paused node, was repeated elsewhere, and the name was used again. The node went on, and deleted the new run for good. A pause in the middle of a batch did the same.

## Cause

See [late-calls-undo-later-ones](late-calls-undo-later-ones.md).

## Fix

That of [late-calls-undo-later-ones](late-calls-undo-later-ones.md). A deletion yields to any upload of the run since it arrived, also one of the same logs. That of a batch is meant for the runs that had joined by then,
and each of them has a guard of its own, which also yields to an unpin. A batch goes [whole or not at all](half-deleted-batch-passes.md).

## Test

`LateCallsTest`; `MarkTableTest.aDeletionThatIsPausedBeforeAnyOfItsTransactionsSparesALaterRun` and `aCallIsNotMeantForARunThatIsYoungerThanIt`.

## Cost

See [late-calls-undo-later-ones](late-calls-undo-later-ones.md). A deleted name has a mark for twice the retention time.

## Review

A deletion that failed half way left half a batch: [mended](half-deleted-batch-passes.md), and tried with a real node that was killed, and one that was paused until the batch had been uploaded again.
