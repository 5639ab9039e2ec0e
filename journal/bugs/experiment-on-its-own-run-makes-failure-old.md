# An experiment still made a real failure old, in two cases

## How it showed

A tester of [an earlier fix](experiment-is-taken-for-the-nearest-version.md#review) found it, on the real programs. In one, the experiment brought a run of its own into Monday's batch. In the other, Monday's real checks had been asked run by run.

## Cause

Wordings were compared within each run, and only among the versions that the batch had bound, if those covered all its runs.

## Fix

They are compared within the night. A night's other checks are read whenever a bound version has failed a question that tonight's words otherwise.

## Test

`BatchGateTest.norOneThatBringsARunOfItsOwnOrIsAllThatTheBatchWasAsked`. That fails without the fix. The tester's case no longer shows the bug.

## Cost

After a failing question is reworded, a digest lists the checks of every run of the earlier nights, and each node counts those nights again; not measured.

## Review

On the real programs the first case no longer shows the bug. The test fails on the code before the fix, and no older test was weakened.
Beyond that the change was only read, and nothing was found.
