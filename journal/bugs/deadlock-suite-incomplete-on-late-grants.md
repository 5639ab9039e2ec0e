# The deadlock suite is `incomplete` on thousands of late grants

## Who found it

An independent test of [the fix for late grants](deadlock-suite-fails-handover.md).

## How it showed

A healthy run has 3,000 handovers of one lock, whose waits are cleared two events before their grants. The check exits with 3, whatever the budget. The suite of 3.0 passes it.

## Cause

By reading, `lock_has_waited` nests two histories within `events`.

## Fix

In part. The last five states are tried before the history, which decides that run. Thousands of grants that each come later still, to transactions whose names are reused, remain `incomplete`. Three forms with `max` over the history were tried, and none answered in 7 s. Nor did a doubled count in place of `any`, or a `max` over the ends of waits, in 12 s. The engine would need an index for the last earlier state with a property.

## Test

`SharedSuitesTest.thousandsOfLateGrantsAreDecided`. `open-bugs/deadlock-suite-incomplete-on-late-grants` now has a gap of eight events, and is expected to fail.

## Cost

3,000 late grants take about 3 s. 30,000 among five names had no answer in 9 s.
