# A run that logged its waits in no map passed the deadlock suites

## Who found it

A review of the earlier fixes.

## How it showed

A deadlock whose waits were plain variables exited 0.

## Cause

A run without the map was taken for a quiet one.

## Fix

Each suite has a question that reads that map alone, and so is `invalid` unless the run names it. It is expected `sometimes`, so a batch that never fills the map fails too.

## Test

`SharedSuitesTest.theDeadlockSuitesPassOnlyWhatTheyCanSee`, which failed first. `LockSimulator` and the fixture `locks-never-contended` now name the map.

## Cost

A run in which nobody waits must log `waits` as `{}`.
