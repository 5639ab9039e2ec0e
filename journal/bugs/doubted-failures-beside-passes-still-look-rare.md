# Failures in doubt still made a return look rare, beside passes

## How it showed

A tester of [the first fix](doubted-failures-make-a-return-look-rare.md#review) found it, on the real programs. Nights with 5 failures in 10 runs, 4 of them in doubt, then none, then 5, passed `--fail-on-new`. So did 9 in doubt, 1, 0 and 5.
And another question's failures in doubt raised a false alarm.

## Cause

That fix left the runs in doubt out, whatever they had failed, and only on nights that showed the issue. 5 in 10 became 1 in 6.

## Fix

A night keeps its failures in doubt by fingerprint. They count as failures in their issue's rate, on any night.

## Test

`BatchGateTest.failuresInDoubtDoNotMakeAReturnLookRare`, whose second case fails without the fix. The tester's three cases no longer show the bug.

## Cost

A digest waits for the reports of failures in doubt too.

## Review

On a real node the three cases were right, and one more [was not](doubted-night-excuses-a-small-return.md). By reading, the rewritten test is stricter.
