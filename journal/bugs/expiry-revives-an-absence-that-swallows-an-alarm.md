# An alarm that expiry had put off stood for a later absence too

## How it showed

A tester of [an earlier fix](expiry-of-a-streaks-first-night-moves-the-alarm.md) found it, on the real programs. Nights had 6, 1, 0, 0, 0, 2, 0, 9 and 9 failures in 10 runs. With the first deleted before the last, the second return raised no alarm.

## Cause

Alarms are worked out anew from the nights that are kept. Without the first, the first absence's alarm fell on night 8, which was past, and ended the wait for the second absence as well.

## Fix

An alarm settles only its own absence and the earlier ones. An absence that was too short for the rates of the nights that are left still raises none: what has expired is no evidence.

## Test

`IssueTrackerTest.norDoesAnAlarmThatItPutsOffStandForALaterAbsence`, which fails without the fix. The tester's case no longer shows the bug.

## Cost

One return can raise an alarm on two nights, for two absences. It adds [hardly any false alarms](returned-bug-passes-fail-on-new.md#cost).

## Review

The change was read, and the first case run again on a real node: the last night now raises the alarm. `bench/false-alarms.py` gave the same output before and after, on all four histories.
The test was not run without the fix, and no further search for such histories was made.

## Review of the test

It fails without the fix, and is the only one of its class that does. The helper `night` still makes 30 runs for every other test, so none is weaker. The tester's case was not run again for this review.
