# A Python log that was started with wrong arguments left no trace

## Who found it

An independent test of clients.

## How it showed

A worker called `run.process("b", {…})`, and its executor swallowed the `TypeError`. The run was sealed without that process, and passed.

## Cause

Python raises that before any of the library's code runs. Only the calls that log an event were guarded against it.

## Fix

Both ways to start a log leave their mark for it too.

## Test

`test_a_log_that_could_not_be_started_has_its_run_rejected`.

## Cost

None.
