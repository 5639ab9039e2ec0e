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
