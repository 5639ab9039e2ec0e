# The deadlock suite is `incomplete` on thousands of late grants

## Who found it

An independent test of [the fix for late grants](deadlock-suite-fails-handover.md).

## How it showed

A healthy run has 3,000 handovers of one lock, whose waits are cleared two events before their grants. The check exits with 3, whatever the budget. The suite of 3.0 passes it.

## Cause

By reading, `lock_has_waited` nests two histories within `events`.

## Fix

The question is gone, since [servers state the mode of each grant](deadlock-suite-takes-sharing-for-a-handover.md).
Before that, three forms with `max` over the history were tried, and none answered in 7 s.

## Test

`SharedSuitesTest.thousandsOfLateGrantsAreDecided`, now with a gap of eight events.

## Cost

None. On 231,000 events the old question took 176 million steps, and its successor takes 0.7 million.
