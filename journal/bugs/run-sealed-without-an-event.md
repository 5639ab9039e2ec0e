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

A Java event that is begun and never ended is noticed by `close`, when the program exits, and when its thread ends another event: the mark then stays until the
first is ended too. If it is its thread's last and the process is killed, it can't be told from one that was under way, whose call never returned.

## Test

`ProcessLogTest.anEventThatAnotherProgramLostStopsTheSeal`; in `test_logging.py`, `test_a_refused_event_is_not_written_and_its_run_is_never_sealed`
and `test_a_write_that_failed_in_another_program_stops_the_seal`. `test_only_changes_are_written` used to go on after refused values, which was the
bug; those values moved to the first of the two.

## Cost

A program that caught the `TypeError` of a refused value and went on logging now fails at each later event. A new kind of file may lie in a run's
folder.

## Review

In Python, a clock that raises, a wrong keyword, and a refused value in a field, a pickled copy or a resumed log each left the run unsealed.
In Java, five programs that never closed their log lost an event and were sealed: by an `Error` from the clock, a failure in `setAll` or `reset`, an unended event before another, and one before
an ordinary exit. All are mended (`ProcessLogTest.soDoesOneThatWasLostToAnErrorOrLeftBehindByItsThread`, `aProgramThatExitsWithAnEventUnendedStopsTheSealWithoutClosingItsLog`).
An open log now has a shutdown hook, which waits up to 2 s for unended events. A process that is killed inside two nested events leaves the mark too. Python's test now names the one error of each refused value.

That hook took the log's lock, so a program that called `System.exit` while it held that lock, with an event unended, never exited. It now takes only the file's own
(`ProcessLogTest.andItsExitDoesNotWaitForALockThatItHoldsOnTheLog`, which hung first).

A log that could not be started left no trace, in either language: for an illegal name, for one that was taken, as by a process that restarts without `resume`, or for lack of a file descriptor. In a thread that exception is swallowed,
and the run was sealed without the process. Now it leaves a file that no process can be named after, so every version rejects the run. A program that tries `open` and then `resume` takes it back.
The tests failed first (`ProcessLogTest.aLogThatCouldNotBeStartedHasItsRunRejected`, and its like in `test_logging.py`); the lack of descriptors was tried only in Python.
A Python `Flag` without a name, such as the empty one, removed its key from a map (`test_a_flag_without_a_name_does_not_remove_its_key`, which failed first).

By reading, that file rejects no sound run: a first `resume`, a later one and Python's repeated `process(name)` leave none. Two other ways past it were mended, and their tests failed first.
The example in Go erased a log that was there, so a process that restarted lost its earlier events, and the run was sealed (`DocumentsTest.theExampleInGoDoesNotEraseALogThatIsThere`).
Java's `resume` failed before it could leave a trace if a durable variable was named twice, which it now allows (`ProcessLogTest.aDurableVariableThatIsNamedTwiceDoesNotKeepALogFromGoingOn`).
