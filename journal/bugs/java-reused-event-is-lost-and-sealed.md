# A Java event that was used twice did not stop the seal

## How it showed

A tester of the clients found it, on the real programs. The second use of a `PendingEvent` was refused, an executor swallowed the exception, and the run was sealed without that event.

## Cause

Unlike [every other refusal](run-sealed-without-an-event.md), this one left no mark.

## Fix

It does.

## Test

`ProcessLogTest.anEventThatIsUsedAgainStopsTheSeal`. That fails without the fix. The tester's case no longer shows the bug.

## Cost

None.

## Review

The first case passes. By reading, every method of a used event comes to that refusal.
