# Resuming a log that its `RunLog` had open spoiled the run

## Who found it

An independent test of the clients and connectors.

## How it showed

The log got a second `end` line, with the old count.

## Cause

The first writer ended a file that was no longer its own.

## Fix

A writer does not end a file that has grown since its last line, as in Python.

## Test

`ProcessLogTest.aLogThatItsRunHasOpenMayBeResumed`, which failed first.

## Cost

None. An event through the old object still repeats a number, for which the run is rejected.
