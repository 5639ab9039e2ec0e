# The deadlock suite is incomplete on 15,000 handovers of one lock

## Who found it

An independent test of the suites' fixes.

## How it showed

`lock_holders_are_exclusive` was `incomplete` on a healthy run, whatever the budget. With 8,000 handovers it passes. 3.0's suite lacked that question.

## Cause

By reading, its two nested histories are paid for even where the wait was just before the grant.

## Fix

Both deadlock suites first count the handovers that the last five states do not explain, and search the history only if there is one.

## Test

`SharedSuitesTest.manyPlainHandoversAreDecided`.

## Cost

[The fix for timed-out waits](deadlock-suite-passes-after-a-timeout.md) made late grants dearer: 1,000 of them passed before it, and are now `incomplete`.
[That is still open](deadlock-suite-incomplete-on-late-grants.md). The question's witness is now the end of the run.
