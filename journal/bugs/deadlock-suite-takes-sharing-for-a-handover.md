# The deadlock suites take a shared lock for a handover if its second holder has waited for the first

## Who found it

The author of [an earlier fix](deadlock-suite-passes-after-a-timeout.md).

## How it showed

A transaction waits for a held lock, gives up, and then shares it with the same holder. A cycle through that holder passes.

## Cause

A healthy handover gives `waits` and `holder` the very same values.

## Fix

Open. No question about these two maps can tell the runs apart. The suites would have to demand that each release is an event of its own, which fails every server that releases and grants in one step. The cookbook's recipe for shared locks finds the cycle.

## Test

`open-bugs/deadlock-suite-takes-sharing-for-a-handover`, which is expected to fail.

## Cost

None.
