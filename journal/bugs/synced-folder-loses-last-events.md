# A folder that was gathered twice with rsync lost its last events

## Who found it

An independent test of the logging libraries.

## How it showed

The second `rsync` skipped the tape of a killed process. The copy was sealed, and two leaders passed `--strict`, in all four languages.

## Cause

A store to a mapped page changes neither a file's size nor its time.

## Fix

Each event is appended to the tape with an ordinary write.

## Test

`conformance/test_no_loss.py`: `test_a_run_has_every_event_whose_call_returned_or_is_rejected`, whose copy skips every file of the same size.

## Cost

See [the appended tape](../appended-tape.md).
