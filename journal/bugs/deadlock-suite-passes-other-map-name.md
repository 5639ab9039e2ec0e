# deadlock-suite-passes-other-map-name

## Who found it

A known issue, which an independent test of the shipped suites reproduced.

## How it showed

A deadlocked run whose map of waits is called `waiting` passed `suites/deadlock.toml` under `--strict`.

## Cause

The suite declared `waits` as `unset`, since in a healthy run nobody need wait. That made a wrong name look like a quiet run. `deadlock-detector.toml` had the same line.

## Fix

Both suites declare the map through its parameter. Such a map may be missing only if the logs name it as `{}`, or have no other map that the query doesn't read; otherwise the verdict is `invalid` and names the other map.

A new question asks that whatever is waited for has a holder at some time, which fails when the two maps name locks differently. Transactions and locks are now different kinds of node, so they may share names: the simulator showed false alarms where both are numbers. The suites say that they are for exclusive locks, and the cookbook has a recipe for shared ones.

A run that logs its waits in no map at all was [a bug of its own](deadlock-suite-passes-unlogged-waits.md).

## Test

`SharedSuitesTest.aMapOfWaitsUnderAnotherNameIsRefused`, and `SimulatedSuitesTest.locks`, whose truth follows the waits at every consistent cut. Both fail on the old suites.

## Cost

A run without any wait that has further maps must log `waits` as `{}`, or be checked through a file that declares it `unset`.
