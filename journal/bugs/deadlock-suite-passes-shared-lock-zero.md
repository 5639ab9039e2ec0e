# The deadlock suites passed a shared lock if it or its holder was numbered 0

## Who found it

A review of [an earlier fix](deadlock-suite-misses-shared-holder.md).

## How it showed

A deadlock through such a lock passed `--strict`.

## Cause

An absent key reads as 0, so everybody seemed to wait for lock 0, and transaction 0 seemed to hold nothing.

## Fix

A wait needs its key to be present. A holder 0 is a transaction if it ever waits, which it must to be on a cycle.

## Test

`SharedSuitesTest.theDeadlockSuitesPassOnlyWhatTheyCanSee`, where both cases failed first.

## Cost

On 300,000 events the question takes 3 to 4 s, where it took 1 s. A system that clears waits with 0 and also has a lock 0 is still misread.
