# The gate of a first shard let a bug creep up

## Who found it

An independent test of the gate.

## How it showed

From 5% to 24%, every whole night passed.

## Cause

`Night.plus` took the alarm from the short gate and the wholeness from the last, which read as a whole night that had failed.

## Fix

Each question is measured by the gate that has seen most of it, whichever is recorded last. Another adds only the failures that that one lacks.

## Test

`AllowancesTest.theGateOfAFirstShardLetsNoBugCreepUp`, and `GatePropertiesTest.extraGatesAndLateCopiesChangeNoExitCode`.

## Cost

None. Nights that 4.0 has mixed stay as they are.
