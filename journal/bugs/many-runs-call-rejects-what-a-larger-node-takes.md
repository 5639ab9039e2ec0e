# A call with many runs rejected a run that another node takes

## Who found it

An independent test of the core.

## How it showed

At a node with a lower `--max-log-bytes`, a run got 422 where its own `PUT` got 503 (P115). No client repeats a rejection.

## Cause

Only the `PUT` asked for the other nodes' limits.

## Fix

Both limits of the call ask too.

## Test

`ManyRunsTest.aRunThatAnotherNodeTakesIsNotRejectedAsTooLarge`, for both limits.

## Cost

None.
