# Closed Java logs filled the disk

## Who found it

An independent test of the logging libraries.

## How it showed

100 small runs filled a disk of 256 MB with deleted tapes.

## Cause

Each tape stayed mapped until a garbage collection.

## Fix

Nothing is mapped, and a tape is only as large as its events.

## Test

`ProcessLogTest.aClosedLogKeepsNoDeletedFileOnTheDisk`.

## Cost

See [the appended tape](../appended-tape.md).
