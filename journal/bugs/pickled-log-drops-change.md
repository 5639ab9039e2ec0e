# A Python log that was passed to a worker twice dropped a change

## How it showed

The second task's copy of the log believed the first state, left out what seemed unchanged, and the violation passed `--strict`.

## Cause

A copy reopened the file without looking at what others had written since.

## Fix

Before each event a log compares the file's size with its own, and replays what it has not seen. That covers the parent's object and forked children
too. A new log is now opened for appending; it was not, so the parent would have overwritten its child's lines.

## Test

`test_logging.py`: `test_copies_of_a_log_take_turns_and_drop_no_change`.

## Cost

One `fstat` for each event; not measured.

## Review

Two forked children in turn, of which the second set the first value again, both had their events written.
