# A run was sealed without an event that a closed log had refused

## Who found it

An independent test of the clients and connectors.

## How it showed

A node was stopped and started within a test. Its events threw in a pool's thread, and two leaders passed.

## Cause

A closed log left no mark.

## Fix

It leaves the mark until its `RunLog` begins to close, in Java and in Python. `check` rejects a run with that mark, where it used to warn and exit 0.

## Test

`ProcessLogTest.anEventForAClosedLogIsMissedWhileTheRunGoesOn`, `test_an_event_for_a_closed_log_is_missed`, `StrayLogsTest.aRunThatIsKnownToLackAnEventIsRejected`.

## Cost

A program that closes its own log while a thread still logs now fails. To look at such a run, delete the mark.
