# An event's text `queue {}` became a process

## Who found it

An independent test of the clients and connectors.

## How it showed

A deadlock of all hosts passed, since the further process never waited.

## Cause

With the text above the clock, the pattern also matches from the end of the line before.

## Fix

A match that begins there, and whose clock does not count its host, gives way to one that begins on the next line.

## Test

`ShiVizFilesTest.aTextThatLooksLikeAnEmptyClockIsNoHost`.

## Cost

None.

## Review

An independent test got through with `term {"term":1}`, so the clock no longer matters. Between GoVector's events, `queue {}` is also a legal initial state; a host that no clock names is now a doubt.
