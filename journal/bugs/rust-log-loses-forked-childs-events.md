# A Rust log lost a forked child's events

## Who found it

An independent test of the logging libraries.

## How it showed

The parent closed the log after its child had logged, and the run passed without the child's events.

## Cause

The parent overwrote the shared tape from positions that it had in memory.

## Fix

Before each event a Rust log compares the tape's size with its own. If they differ it seals the log and goes on from there, with new message ids. Closing leaves such a log as it is.

## Test

`conformance/test_no_loss.py`: `test_a_run_has_every_event_whose_call_returned_or_is_rejected`, with forks.

## Cost

One more system call for each event in Rust.
