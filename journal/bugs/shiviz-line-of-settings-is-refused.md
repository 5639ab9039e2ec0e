# A first line of settings was taken for a lost clock

## Who found it

An independent test of the clients and connectors.

## How it showed

A log that began with `{"seed":41}` was refused.

## Cause

Any skipped object of numbers counted as a clock.

## Fix

Before a part's first event, it counts only if a key is a host of the file, or is named again on its line. Doing so everywhere was tried first; `aSkippedClockStopsTheImportWhateverItsHostsAreCalled` showed that it would skip real events.

## Test

`ShiVizFilesTest.settingsAreNoClockUnlessTheyCountAHost`.

## Cost

None.
