# The deadlock suite is `incomplete` on thousands of late grants

## Who found it

An independent test of [the fix for late grants](deadlock-suite-fails-handover.md).

## How it showed

A healthy run has 3,000 handovers of one lock, whose waits are cleared two events before their grants. The check exits with 3, whatever the budget. The suite of 3.0 passes it.

## Cause

By reading, `lock_has_waited` nests two histories within `events`.

## Fix

Open. None has been tried. The question stays, since without it a deadlock through a shared lock passes.

## Test

`open-bugs/deadlock-suite-incomplete-on-late-grants`, which is expected to fail.

## Cost

None.
