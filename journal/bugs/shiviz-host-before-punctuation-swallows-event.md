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

## Review

Run with the real program. The first case no longer shows the bug, and the test fails without the fix; it has kept its old cases.

The cost shows in sound logs whose texts hold JSON with a 1, since the key need not be a known host. `sent {"n":1}`, `invalid request {"id":1}` and `new terms {"term":1}` each earn the warning and leave the run unsealed; `got {"id":1}` does not. That is never a false pass.
