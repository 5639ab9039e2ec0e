# A bug that came back in one or two runs never raised an alarm

## How it showed

A tester of the clients found it, on the real programs. It failed 5 of 10 runs, was fixed for seven nights, and came back in 2. `--fail-on-new` exited with 0, and so it did two nights later, when all 10 runs failed.

## Cause

A return in fewer than three runs was excused, however long the absence. From the next night on the issue was ongoing, and was not judged again.

## Fix

A return also counts if failures that fell evenly on the nights from its last appearance until now would miss the absent ones less than once in 100 times. One that was excused is judged again on each night that goes on to have it,
and is `back` on the first that shows the absence to have been real.

## Test

`IssueTrackerTest.anIssueThatHadSurelyLeftIsBackThoughOnlyTwoRunsHaveIt` and `aReturnThatWasTooRareToTellIsJudgedAgainUntilItRaisesAnAlarm`. That fails without the fix. The tester's case no longer shows the bug.

## Cost

An issue whose rate swings can raise one more alarm after each absence.
