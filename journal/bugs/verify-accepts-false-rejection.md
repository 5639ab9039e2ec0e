# `verify` exited 0 on a false rejection

## How it showed

A report that called sound logs cyclic was "not confirmed".

## Cause

Every rejection of readable logs was excused, though only `too_large` depends on limits.

## Fix

Any other is refused.

## Test

`VerifyCommandTest.soundLogsCanHaveBeenRejectedOnlyForTheirSize`.

## Cost

None.
