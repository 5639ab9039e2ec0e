# The deadlock suites take a shared lock for a handover if its second holder has waited for the first

## Who found it

The author of [an earlier fix](deadlock-suite-passes-after-a-timeout.md).

## How it showed

A transaction waits for a held lock, gives up, and then shares it with the same holder. A cycle through that holder passes.

## Cause

A healthy handover gives `waits` and `holder` the very same values.

## Fix

No question about those two maps can tell the runs apart, so a server logs a third, `mode`, and `*_grants_have_modes` fails a run without it.
A shared grant has a key of its own in `holder`, and `shares` gives its lock, so the suites now find the cycle. `*_holders_are_exclusive` and `*_takeovers` are gone.
[The suites' premises](../suite-premises.md) has the other formats that were considered.

## Test

The fixtures `locks-shared`, `locks-both-upgrade`, `locks-without-modes` and `locks-shared-under-one-key`; `SharedLockSimulator`, which now judges both suites; and
`SharedSuitesTest.theDeadlockSuitesPassOnlyWhatTheyCanSee`.

## Cost

Every lock server must log `mode`.
