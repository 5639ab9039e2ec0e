# Nights of one name hid the surge of a muted bug

## Who found it

An independent test of the clients and the gate, on a real node.

## How it showed

After seven nights called `tonight` with 2 runs of 40, one with 10 passed. With dated names it failed.

## Cause

An earlier attempt at a night was no evidence for any question that had news, and a muted failure is news on every night.

## Fix

Only the questions on which that attempt failed are judged afresh. For the others it is a night like any other.

## Test

`RegressionsTest.andThatAMutedOneSurges`, which failed before. `GateModel` shared the mistake, and follows.

## Cost

None.
