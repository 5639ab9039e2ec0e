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

## Review

A rejection of broken logs passed whatever it named, and `too_large` passed with a limit on processes or events that the run keeps. Both are refused now
(`VerifyCommandTest.aRejectionMustNameATrueProblem`). Any run is too large under some limit, so other such rejections stay "not confirmed".
