# A kill at the start lost a log's initial state

## Who found it

An independent test of the logging libraries.

## How it showed

A process that was killed as it started its log, and then resumed it, had no `init`. Its durable balance began at 0, which was a false alarm.

## Cause

Sealing turned the torn start into an empty log, which resuming took for an earlier life.

## Fix

A log that is just a header and an empty block is started anew, also if a harness has sealed it.

## Test

`conformance/test_kills.py`: `test_and_gets_its_initial_state_from_whoever_resumes_it`.

## Cost

None.
