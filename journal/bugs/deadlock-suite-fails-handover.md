# The deadlock suites failed a lock that passed to its only waiter

## Who found it

A review of [the fix that caused it](deadlock-suite-misses-shared-holder.md). No release had it.

## How it showed

`lock_holders_are_exclusive` failed a healthy run whose server cleared two waits at once, and then granted the locks in turn.

## Cause

The question looked for the wait in the last two states only.

## Fix

Any wait since the transaction last held that lock counts.

## Test

`SharedSuitesTest.theDeadlockSuitesPassOnlyWhatTheyCanSee`, which failed first.

## Cost

A wait that was given up also excuses one later grant. Where grants come that late and a few transactions' names are used again and again, the question is slow: 20,000 events took 4 s, and 200,000 had no answer when stopped after 15 s. With new names, 300,000 took 4 s.
