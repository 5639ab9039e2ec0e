# An issue's second question made it look rare

## How it showed

A tester of [that fix](second-version-makes-a-steady-issue-alarm.md#review) found it, which had caused it, on a real node. One of the three failed runs had also failed a question that all 20 were asked, and the gate exited with 0.

## Cause

The rate was of the runs that had decided any of its questions.

## Fix

It is of those that have failed, or have decided all. A question is left out if one that more runs have decided fails wherever it does (`NightFailures.highestRate`).

## Test

`IssueTrackerTest.norDoesAnotherQuestionOfItsThatMoreRunsWereAsked`. It failed without the fix.

## Cost

None.

## Review

Read, and run on a real node. The first case now fails the gate, also if two of the three runs have failed the other question, or an unrelated run has. Issues that are really rare stay quiet.
If all three have failed the other question too, the rate is 3 of 20, and the gate exits with 0. That is the rule above: the question that all were asked shows the issue wherever the first does.
