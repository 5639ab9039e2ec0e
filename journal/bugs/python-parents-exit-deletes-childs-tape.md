# A Python parent's exit deleted its child's tape

## Who found it

An independent test of the logging libraries.

## How it showed

A daemon's parent sealed the log on its way out while the child began to write. The child's events were lost, or the sound run was rejected.

## Cause

Two sealers had no exclusion, and the slower deleted the other's new tape.

## Fix

Both hold the log's lock. Nothing after the byte that takes a tape is ever read, so a child whose event lands behind it knows that, and writes the event again.

## Test

`test_logging.py`: `test_an_event_that_its_parents_exit_overtakes_is_written_again`, and the two tests of [two resumes](two-resumes-at-once-lose-events.md).

## Cost

See [the appended tape](../appended-tape.md).
