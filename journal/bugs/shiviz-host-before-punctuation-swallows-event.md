# Mixed lines lost an event where punctuation follows the host's name

## How it showed

A tester of [an earlier fix](shiviz-uncaptured-text-swallows-event.md) found it, on the real programs. With entries such as `[b] {"b":2}`, the run was sealed without a host's last event.

## Cause

The name had to end a word.

## Fix

It may be anywhere in one.

## Test

`ShiVizImporterTest.aLastEntryThatIsTakenForTheTextOfAnotherLeavesTheRunUnsealed`. That fails without the fix. The tester's case no longer shows the bug.

## Cost

A few more texts that only look so leave a run unsealed.
