# A gate that had waited was dropped, and said "recorded"

## Who found it

An independent test of the gate.

## How it showed

`curl` was told that the batch passed, while every view said 3.

## Cause

A gate that had seen more won only if the options were equal, and the answer did not ask what was stored.

## Fix

The latest content wins, and then the later call. The answer says `recorded`, and hooks hear of it, only if it is the standing.

## Test

`StandingTest.aGateThatHasWaitedForMoreStandsWhateverItsOptions` and `aGateThatIsOvertakenDoesNotSayThatItIsRecorded`.

## Cost

One more read for each gate.
