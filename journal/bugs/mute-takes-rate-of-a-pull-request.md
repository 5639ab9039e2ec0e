# A mute took a pull request's rate

## Who found it

An independent test of the gate.

## How it showed

Main failed 3 runs of 60, a pull request 20 of 20, and the issue was muted. Then 60 of 60 passed on main.

## Cause

A mute had one rate, from the latest batches of any kind.

## Fix

`MuteSurvey` stores each line's rates, from its recorded nights. `LineMutes` holds a mute of 3.0 to the lower of its stored rate and that of the line's nights before it.

## Test

`RegressionsTest.aMuteHoldsALineToItsOwnRate`, which fails on 3.0. So does `itsMutesAreHeldToWhatTheLineHadThen`.

## Cost

A mute's row has rates for up to 16 lines.
