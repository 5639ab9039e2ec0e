# A late DELETE destroyed a run that was uploaded after it

## How it showed

`DELETE` of a run or a batch waited in a paused node, was repeated elsewhere, and the name was used again. The node went on, and deleted the new run for good. A pause in the middle of a batch did the same.

## Cause

See [late-calls-undo-later-ones](late-calls-undo-later-ones.md).

## Fix

That of [late-calls-undo-later-ones](late-calls-undo-later-ones.md). A deletion yields to any upload of the run since it arrived, also one of the same logs. That of a batch is meant for the runs that had joined by then,
and each of them has a guard of its own, which also yields to an unpin. A batch is not deleted in one transaction: after a 503 some of its runs may be gone, each of them whole, and the repetition deletes the rest.

## Test

`LateCallsTest`; `MarkTableTest.aDeletionThatIsPausedBeforeAnyOfItsTransactionsSparesALaterRun` and `aCallIsNotMeantForARunThatIsYoungerThanIt`.

## Cost

See [late-calls-undo-later-ones](late-calls-undo-later-ones.md). A deleted name has a mark for twice the retention time.
