# A bug that returned in a short night got its former allowance

## Who found it

An independent test of the gate.

## How it showed

After a return in 1 of 49 runs, a pull request with 12 of 20 passed.

## Cause

`BugRecord.opened` kept the rates of the bug's earlier life, and only a whole night cleared them.

## Fix

Opening forgets them. `GateModel` had the same fault.

## Test

`AllowancesTest.aBugThatReturnsInAShortNightHasNotItsFormerAllowance`.

## Cost

None. A checkpoint of 4.0 keeps such a stale rate until a night fails on the bug.
