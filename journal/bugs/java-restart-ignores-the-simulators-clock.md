# A Java restart had the time of day under a simulator's clock

## Who found it

An independent test of the clients and connectors.

## How it showed

Under `--skew`, the restart came after everything, and two leases passed.

## Cause

`resume` logs its event before `useClock` can be called.

## Fix

`useClock` right after `resume` writes that line again.

## Test

`ProcessLogTest.aRestartHasTheTimeOfTheClockThatIsSetAfterIt`.

## Cost

None.
