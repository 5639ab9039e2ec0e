# The recipe for time in doubt missed a `prepared` that a crash wiped

## Who found it

A developer, by reading the cookbook.

## How it showed

A bank prepared, lost the record in a crash, and never reached an outcome. `in_doubt_too_long` passed.

## Cause

It looked only at transactions that were still `prepared` just before the event.

## Fix

It starts from the event that prepared, and counts the transaction as in doubt until the bank logs an outcome.

## Test

`SimulatedSuitesTest.commitment`, with `STALLS_AND_LOSES_PREPARED`.

## Cost

A bank must log each outcome before it forgets the transaction.
