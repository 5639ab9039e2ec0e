# The logging libraries sealed a run that lacked an event

## How it showed

A Python call that refused a value, a write that failed in a separate program, and a Java event that was never ended there, each ended as a sealed run
that passed `--strict`.

## Cause

Python recorded a failure only for an `OSError`. Both libraries kept it in the writer's memory, where `seal` in another program can't see it.

## Fix

Any exception from a call that logs an event, or starts a log, abandons that log at once, and leaves `NAME.jsonl.lacks-an-event` beside it. If that
file can't be made, the log is renamed to it. `seal`, `close` and `resume` refuse while it is there, in both languages, and `check` warns of it as of
any file with `.jsonl` in its name. A node's `--protocol-log` that was so marked is not continued.

A Java event that is begun and never ended is still noticed only by `close`. In a process that is killed, it can't be told from one that was under
way.

## Test

`ProcessLogTest.anEventThatAnotherProgramLostStopsTheSeal`; in `test_logging.py`, `test_a_refused_event_is_not_written_and_its_run_is_never_sealed`
and `test_a_write_that_failed_in_another_program_stops_the_seal`. `test_only_changes_are_written` used to go on after refused values, which was the
bug; those values moved to the first of the two.

## Cost

A program that caught the `TypeError` of a refused value and went on logging now fails at each later event. A new kind of file may lie in a run's
folder.

## Review

In Python, a clock that raises, a wrong keyword, and a refused value in a field, a pickled copy or a resumed log each left the run unsealed. The Java library was only read.
