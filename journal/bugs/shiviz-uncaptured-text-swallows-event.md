# Text that no group captured could swallow an event

## How it showed

A tester of [an earlier fix](shiviz-joined-lines-lose-event.md#review) found it, on the real programs. With a pattern that ends in a bare `.*`, mixed lines still lost a host's last event, and the run was sealed.

## Cause

Only the groups' texts were searched for another entry.

## Fix

The whole match is, without its own host and clock.

## Test

`ShiVizImporterTest.alsoWhereNoGroupCapturesThatText`. That fails without the fix. The tester's case no longer shows the bug.

## Cost

None.

## Review

On the real programs the first case no longer shows the bug. The test fails on the code before the fix, and no older test was weakened.
Where the format has punctuation right after the host's name, as in `b: {"b":2}` or `b] {"b":2}`, mixed lines still lose its last event. There was no warning, and `check --strict` exited with 0.
