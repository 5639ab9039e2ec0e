# The Python client never stored a run that took over two minutes

## How it showed

Against a stand-in for a node, and with the times scaled down, every attempt was given up before its answer, until the client's time was over.

## Cause

The client hung up after 120 s without an answer. It used to find the run stored when it tried again, but [an upload now ends with its client](validation-outlasts-its-client.md).

## Fix

Each attempt that has timed out doubles the wait of the next.

## Test

`test_a_call_that_takes_longer_than_its_first_attempt_waits_is_answered`.

## Cost

The attempts that were too short are wasted.

## Review

Run with its real times, against a real node behind a proxy that held each answer to an upload back for 125 s. The first attempt was given up after 120 s, and the second succeeded. A validation that is itself so slow was not tried.
