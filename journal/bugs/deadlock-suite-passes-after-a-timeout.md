# The deadlock suite misses a shared lock after a wait that was given up

## Who found it

An independent test of [the fix for late grants](deadlock-suite-fails-handover.md).

## How it showed

A transaction waits for a lock and times out. Later it shares that lock, and a deadlock goes through the other holder. The suite passes, as that of 3.0 does.

## Cause

`lock_has_waited` counts any wait since the transaction last held the lock, so the sharing looks like a handover.

## Fix

A wait counts only if it came while the replaced holder had the lock. [Sharing that follows such a wait](deadlock-suite-takes-sharing-for-a-handover.md) is still missed.

## Test

`SharedSuitesTest.theDeadlockSuitesPassOnlyWhatTheyCanSee`. The earlier suites pass three of its runs that must fail.

## Cost

A server that clears a whole queue at once, and then passes the lock along without freeing it, must set `lock_takeovers`.
