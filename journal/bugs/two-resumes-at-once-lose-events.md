# Two resumes at once lost events

## Who found it

An independent test of the logging libraries.

## How it showed

Both instances logged with success, and the sealed run had the events of one. JSON logs lost events too, more rarely.

## Cause

Nothing excluded two programs that shortened a log or replaced its tape.

## Fix

Whoever shortens a log, or changes a column log's file, holds an `fcntl` lock on it. A writer that finds the log changed fails and marks it, or in Python and Rust goes on after the other.

## Test

`conformance/test_no_loss.py`: `test_a_run_has_every_event_whose_call_returned_or_is_rejected`, and `test_nobody_changes_a_log_while_another_program_has_its_lock`.

## Cost

A program that is paused while it holds the lock makes a resume or a seal fail after a minute. Python takes no lock between programs on Windows. See [the appended tape](../appended-tape.md).
