# `submit` without runs passed a night whose failure had expired

Status: fixed. WRONG: a false pass, of a night that is older than `--retention`.

## How it showed

A tester of the clients found it, on real nodes. `submit --batch B --wait --strict` exited with 0, and the more lenient `--fail-on-new` with 3.

## Cause

It judged the runs that the batch lists. Only the digest [knows of expired ones](expired-failure-leaves-a-passing-night.md).

## Fix

Before it passes, it reads the digest, and exits with 3 if that has `expired+runs`.

## Test

`NightlyHabitsTest.aNightIsNotPassedByAskingAgainOnceItsFailureHasExpired` failed without the fix. The tester's case no longer shows the bug.

## Cost

One digest for each such `submit` that would pass (not measured). If the cluster refuses the digest, the exit code is not 0.

## Review

By someone who did not write it, on real nodes. The first case exits with 3. A sound night still passes, on this version, on `2728ba34` and on 2.0. A node of 1.0 refuses `submit` as it did before. Nothing was found. A night too large for a digest was not run.
