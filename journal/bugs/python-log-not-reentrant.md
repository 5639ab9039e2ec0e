# A signal handler that logged repeated a `seq`

## Who found it

An independent test of the clients and connectors.

## How it showed

A healthy run was sealed, and then rejected as `sequence_gap`.

## Cause

The log's lock lets its own thread in again, in the middle of an event.

## Fix

An event, crash or close that interrupts another is queued, and written after it. Meanwhile a mark lies beside the log, in case the program never gets there.

## Test

`test_a_handler_that_interrupts_an_event_logs_after_it`.

## Cost

Such an event's messages have random ids.
