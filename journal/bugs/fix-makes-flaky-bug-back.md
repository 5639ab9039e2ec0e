# The fix of one bug made an older, flaky one count as back

## Who found it

`MonthsOfNightsTest`'s hard workload, when its misses and false alarms were read one by one.

## How it showed

A flaky bug skipped the night on which a common bug of its question had been fixed. Its next failure failed the gate.

## Cause

The question's total had fallen to nothing and risen again, and whatever was there got the blame.

## Fix

For a return, tonight's fingerprints are judged only with those that were first reported no later.

## Test

`RegressionsTest.butNoFlakyOneSinceALaterBugWasFixed`, which failed before. `aBugIsBackInAWayThatItShowedLate` keeps what the total was good for.

## Cost

A rare bug's return is no longer caught by that accident. [Misses and false alarms](../nights-by-fingerprint.md#misses-and-false-alarms) has the figures.
