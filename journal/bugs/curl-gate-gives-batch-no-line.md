# A gate by HTTP gave its batch no line

## Who found it

An independent test of the gate.

## How it showed

Its night got 409, the line's hook heard nothing, and another base was taken.

## Cause

Only the clients declared the line.

## Fix

`DigestService.gate` declares it before it judges.

## Test

`StandingTest.aGateGivesItsBatchTheLineThatItNames`.

## Cost

None.
