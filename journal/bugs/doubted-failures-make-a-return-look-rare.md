# Failures in doubt made a return look rare

## How it showed

A tester of [an earlier fix](deleted-staging-batch-erases-a-clean-night.md) found it, on the real programs. That fix had caused it. Monday failed 10 of 10 runs, nine of which had been checked in a later batch that was deleted.
Tuesday was clean, and Wednesday's 5 of 10 passed `--fail-on-new`.

## Cause

The nine counted without their failures, and so as passes. At 1 in 10, Tuesday could have missed the issue by chance.

## Fix

On a night that shows the issue, such runs are left out of its rate.

## Test

`BatchGateTest.failuresInDoubtDoNotMakeAReturnLookRare`, which fails without the fix. The tester's case no longer shows the bug.

## Cost

None.
