# An earlier engine's lost witness may not be found again

A witness that no row has is beyond [the fault model](../../docs/promises.md#the-fault-model), as the last section says. No verdict is wrong, and nothing passes that failed.

## How it showed

Every copy of an earlier engine's report is lost, and this engine leaves one of its `held` or peaks `incomplete`. That verdict comes back as `failed`, with an error that says what it was.
Summaries keep its status, and the other verdicts come back.

## Cause

The catalog has only the status, and `held` is never shown without a confirmed witness. This engine counts work that earlier ones did not, and has fixed limits on memory where they went as far as the heap did.

## Fix

In part. Such a question is asked with 64 times its budget, or the default (`AmpleBudget`), which pays for a peak's climb, a search or a confirmation.
No budget raises the fixed limits, as on a frontier or on one question's planning. Beyond those, or if this engine calls the query invalid, the witness would have to be made up, so it stays `failed`.
For the same reason a stored verdict of that kind has `no_proof`.

## Test

`LostWitnessTest.itIsLookedForWithALargerBudget`, and `oneThatNoBudgetFindsComesBackToo`, which is expected to fail.
On real nodes, a peak that 54240ace measured with a budget of 0, and that this engine leaves `incomplete` at the default, came back as `measured`.

## Cost

A report whose witness can't be found stays 503 for as long as that budget lasts: minutes, at the default. Not timed.

## Review

By reading. Only a witness that this engine finds could close the gap, so what is left is a limit of the engine. The test that is expected to fail forges such an `incomplete`, and has no run behind it.
Helpers and checkpoints of a search do not depend on the budget, and the record goes on saying that the verdicts are another engine's.
The larger budget reserves no memory for a wide frontier, just as a suite's check does not. If the heap runs short, the question is stopped, and no verdict changes.

## Mended in 3.0

The review was wrong that only this engine could close the gap. The checker confirmed the witness once, and the logs have not changed, so the check's row now keeps it (`Witnesses`).
The migration fills that in from the old reports. Where this engine leaves the question open, the verdict comes back with that cut, says so under `restored`, and counts as taken on trust. It needs no larger budget.

`LostWitnessTest.oneThatNoBudgetFindsComesBackToo` now passes. It had a row with nothing but a status, from which no witness could come; it now has the row that an earlier engine leaves.

The row also keeps the key that is not linearizable, and that a `for …: definitely` needs no witness.
`AmpleBudget` and `failed` remain for a report that was lost before the migration read it, and for witnesses beyond 64 KiB in one check. A proof that this engine can't make is still `no_proof`.

## What is left

Such a question is [`failed` in its report](lost-witness-holds-up-its-report.md), though P79 promises the same status. A cut that is gone, and that this engine can't find, can't be shown.
A larger bound would only move the case: every call that waits for a check holds its row, and a row has 16 MiB at most. `LostWitnessTest.aWitnessThatTheRowHasNoRoomForFailsItsQuestionAndKeepsItsStatus` shows that it is loud.
