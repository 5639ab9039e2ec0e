# An old tape hid the rest of its log

## Who found it

An independent test of the logging libraries.

## How it showed

A folder was copied during its run and again after it. `check` and `submit` read 1 of 100,001 events, and passed.

## Cause

The reader cut the file where the tape said, whatever followed.

## Fix

After a tape's blocks the file may have one other whole block, as a kill just after a flush leaves. The file then counts alone, and must have at least the tape's number of events. Anything more rejects the run, and the message says to remove the tape. The engine, the checker and the four sealers have this one rule, and the first two apply it to 4.0's tapes too.

## Test

`ColumnLogTest.aTapeContinuesItsLogOrIsJustSpentOrRejectsTheRun`; `conformance/test_kills.py`: `test_a_tape_that_the_log_has_outgrown_hides_nothing`.

## Cost

A folder that is gathered twice without deleting may be rejected until its old tapes are removed. A tape is read into memory, at most 256 KiB.
