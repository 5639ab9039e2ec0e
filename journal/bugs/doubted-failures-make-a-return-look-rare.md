# Failures in doubt made a return look rare

## How it showed

A tester of [an earlier fix](deleted-staging-batch-erases-a-clean-night.md) found it, on the real programs. That fix had caused it. Monday failed 10 of 10 runs, nine of which had been checked in a later batch that was deleted.
Tuesday was clean, and Wednesday's 5 of 10 passed `--fail-on-new`.

## Cause

The nine counted without their failures, and so as passes. At 1 in 10, Tuesday could have missed the issue by chance.

## Fix

They count as failures in the issue's rate, though they don't make it old. A first fix, which only left such runs out, [fell short](doubted-failures-beside-passes-still-look-rare.md).

## Test

`BatchGateTest.failuresInDoubtDoNotMakeAReturnLookRare`, which fails without the fix. The tester's case no longer shows the bug.

## Cost

None.

## Review

Run on one real node, with no faults and no mixed versions. The first case passes, and the test fails without the fix. But the fix is partial, and has a cost. These were open at the time of this review:

- A false pass, if the night also has passes. Monday failed 5 of 10, four of them in doubt, and so counts as 1 of 6. Tuesday was clean, and Wednesday's 5 of 10 exited with 0.
- A false pass, if all of a night's failures are in doubt. Nights failed 9 (in doubt), 1, 0 and 5 of 10, and the last exited with 0.
- A false alarm, which this fix has caused. Runs in doubt are left out whatever they fail. Beside nine that failed another question, an issue of 1, 0 and 3 in 10 exited with 1.

In all three, the list of issues says the opposite of the gate. The gate is right if the runs go straight to their night, and was before checks could be in doubt.
