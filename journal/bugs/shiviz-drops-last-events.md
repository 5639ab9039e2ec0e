# The ShiViz importer lost a host's last events

## How it showed

An entry that the pattern skipped went unnoticed if its hosts had unusual names, and an event whose text was `=== enter ===` lost that text.

## Cause

`LIKE_A_CLOCK` allowed few characters after a clock's first entry, and delimiters were sought before events.

## Fix

Anything that begins as a clock does, with plain or escaped quotes, stops the import if it is skipped. A line inside an event's match is no delimiter,
unless a host counts from the start again after it.

## Test

`ShiVizImporterTest.aSkippedClockStopsTheImportWhateverItsHostsAreCalled` and `anEventsTextIsNoDelimiter`.

## Cost

More skipped JSON that begins with a count is taken for a clock, and stops the import.

## Review

The five real logs, alone and doubled with delimiters, were imported by this version and by 54240ace. The fix had broken one: a loose pattern matched from
inside a delimiter, which was then taken for an event's text, and the import stopped. A match now hides a delimiter only if it has a clock
(`aLoosePatternThatRunsOverADelimiterDoesNotHideIt`), and all give the same runs as before.

Two more ways to lose an event were found, and their tests failed first. Where writers had mixed their lines, a host's last entry became the text of another's event: that now earns a warning, and the run is not sealed
(`aLastEntryThatIsTakenForTheTextOfAnotherLeavesTheRunUnsealed`). So does a text that only looks so, such as `put x {"x":1}`. And of two entries of a host whose clocks count nothing, the second replaced the first: that now stops the import (`anInitialStateDoesNotReplaceAnother`).
