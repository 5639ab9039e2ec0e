# `--fail-on-new` passes if `--since` names the batch itself

## How it showed

Monday passed, and Tuesday had a new failure. `digest tuesday --fail-on-new` exited with 1 under `--since monday`, and with 0 under `--since tuesday`.

## Cause

`DigestRoutes` took whichever batch `since` named as the earlier night. Compared with itself, a night has nothing new.

## Fix

The route answers 400. `digest` and `submit` refuse it themselves, for the sake of older nodes.

## Test

`BatchGateTest.aNightIsNotComparedWithItself`.

## Cost

A job that always names one fixed batch now exits 2 on the night that makes that batch.

## Review

On three real nodes. The batch's own name got 400 from `digest` and `digest.md`, also encoded, with `recent`, and before another `since`. `digest`, `submit`, and the `digest` of 1.0 and of 54240ace exited with 2, and under the earlier night `digest` exited with 1.
Nothing was found. The test fails without the route's check.
