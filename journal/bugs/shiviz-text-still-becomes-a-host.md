# Other ShiViz texts still became a process

## Who found it

An independent test of the fixes.

## How it showed

`term {"term":1}` above a clock, or `queue {}` between GoVector's events, let a deadlock of all hosts pass `--strict`.

## Cause

The first fix of [shiviz-event-text-becomes-a-host](shiviz-event-text-becomes-a-host.md) went by the clock's content.

## Fix

The first is read as a text. The second is also a legal initial state, so a host that no clock names is a doubt.

## Test

`ShiVizFilesTest.aTextThatLooksLikeAnEmptyClockIsNoHost`.

## Cost

None.
