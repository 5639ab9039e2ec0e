# Mixed lines without a space between them lost a host's last event

## How it showed

A tester of the clients found it, on the real programs. One writer's text had no line break yet when another's entry came: `leaveb {"b":2}`. The run was sealed without that event, and passed.

## Cause

[The test for a swallowed entry](shiviz-drops-last-events.md#review) wanted the host's name as a whole word.

## Fix

A word that ends with it will do.

## Test

`ShiVizImporterTest.aLastEntryThatIsTakenForTheTextOfAnotherLeavesTheRunUnsealed`. That fails without the fix. The tester's case no longer shows the bug.

## Cost

A few more texts that only look so leave a run unsealed.

## Review

The first case passes, and two clocks on one line stop the import. With a pattern that matches an event's text without capturing it, mixed or joined lines still lost the last event, and the run was sealed: only captured text is looked at.

Since fixed: [shiviz-uncaptured-text-swallows-event](shiviz-uncaptured-text-swallows-event.md).
