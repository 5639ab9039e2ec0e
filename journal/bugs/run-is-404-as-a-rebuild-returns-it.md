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
