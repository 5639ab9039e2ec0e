# The deadlock suite misses a shared lock after a wait that was given up

## Who found it

An independent test of [the fix for late grants](deadlock-suite-fails-handover.md).

## How it showed

A transaction waits for a lock and times out. Later it shares that lock, and a deadlock goes through the other holder. The suite passes, as that of 3.0 does.

## Cause

`lock_has_waited` counts any wait since the transaction last held the lock, so the sharing looks like a handover.

## Fix

Open. None has been tried. Only a wait during the previous holder's tenure should count.

## Test

`open-bugs/deadlock-suite-passes-after-a-timeout`, which is expected to fail.

## Cost

None.
