# The deadlock suites failed a wait that was cleared with `""`

## Who found it

A review of the earlier fixes.

## How it showed

`lock_waits_are_for_locks` failed a healthy run.

## Cause

It took `""` for a lock that nobody holds.

## Fix

The map's zero is no wait. To name that zero for strings and integers alike, a key may be declared `unset` through a parameter.

## Test

`SharedSuitesTest.theDeadlockSuitesPassOnlyWhatTheyCanSee`, which failed first.

## Cost

That question passes over a lock numbered 0. The search for cycles does not.
