# A long query got 404 behind a gateway that rewrites `Location`

## How it showed

A tester of [that fix](python-query-resumes-a-cancelled-one.md#review) found it, which had caused it, with nginx.

## Cause

The gateway's path was put before a `Location` that had it already.

## Fix

The Python and Java clients take only its last part, the query's id.

## Test

`test_waiting_for_a_query_does_not_resume_it_once_somebody_has_cancelled_it` now has such a gateway. It failed without the fix. The Java client's change has no test of its own.

## Cost

None.

## Review

A tester who had not written it reran the first case with nginx and polls of 3 s, and it passes. The Java client's change was only read.
