# A drain said that keepers may go

## Who found it

An independent test of 3.0 on real processes.

## How it showed

Two keepers were drained while they restarted. The command exited 0, and without them reads got 503.

## Cause

Only the start of a drain looked for ZooKeeper servers, and only among the members.

## Fix

Its status looks too, and so does a repeated start.

## Test

`DrainTest.aKeeperThatWasDrainedWhileItWasDownMayNotGo`.

## Cost

None known. A keeper that is down for the whole drain took [another fix](drain-lets-a-stopped-keeper-go.md).
