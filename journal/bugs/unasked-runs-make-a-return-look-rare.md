# Runs without a verdict made an issue look rare

## How it showed

A tester of the clients found it, on a real node. A question failed in all 3 runs that had decided it, of 20. After a clean night it failed 4 of 20, and `--fail-on-new` exited with 0.

## Cause

A night's rate was of all its runs, so unasked, cancelled and invalid ones counted as passes.

## Fix

It is of the runs that have decided the failed question (`NightFailures.highestRate`). Its first form [mishandled several versions](other-wording-makes-a-return-look-rare.md).

## Test

`BatchGateTest.runsThatWereNotAskedAQuestionDoNotMakeItsFailureRare`. It failed without the fix.

## Cost

None beyond that of its present form.

## Review

Somebody else ran the first case once more on the real programs, and it no longer shows. No other case was tried then.

A second review, on a real node, found two faults. Passes of another wording of the question still made an issue look rare. And the fix brought a false alarm beyond the cost above: once only the failed runs of a night were asked one more question, which they failed too, the issue had a rate of 100%. The commit before the fix did not alarm there.
