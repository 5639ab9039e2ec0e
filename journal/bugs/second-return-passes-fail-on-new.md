# A bug's second return raised no alarm

## How it showed

A tester of the clients found it, on the real programs. It failed all 10 runs of nights 1, 26 and 32, and none between. On night 32 `--fail-on-new` exited with 0.

## Cause

Its rate was taken over all nights since it was first seen. Those of the first fix made it look rare enough to skip five nights.

## Fix

[The new test of a return](returned-bug-passes-fail-on-new.md) looks back only to the issue's last appearance, and counts tonight's failures too.

## Test

`IssueTrackerTest.theNightsOfAnEarlierFixDoNotMakeAnIssueRare`. That fails without the fix. The tester's case no longer shows the bug.

## Cost

None of its own.

## Review

On real nodes the first case no longer shows the bug. Its test fails on the code before the fix, and no older test was weakened.
The rule is that of [the first return](returned-bug-passes-fail-on-new.md#review), where two histories got past it.
