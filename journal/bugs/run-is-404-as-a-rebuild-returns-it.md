# A run was 404 just as a rebuild gave it back

## How it showed

A tester of the operator's tools found it, on real nodes: 33 of 5,300 reads got 404 between their last 503 and their first 200.

## Cause

The run was read, and then found to be no longer missing. The first reading gave the answer.

## Fix

A run that is absent is read again before the answer is 404 (`ResourceLookup.run`).

## Test

`RecoveryRacesTest.aRunThatComesBackBetweenTwoReadsIsFound`. It failed without the fix.

## Cost

Two more reads of the catalog for a 404.

## Review

Somebody else ran the first case on three real nodes: none of 20,762 reads got 404. The test fails without the fix.
The same cause showed elsewhere. For a run that the restored catalog still had, `GET /v1/runs/RUN` gave the old pin, tags and batches in 84 of 9,690 reads, just as the rebuild mended it. That was reported as a bug of its own.
