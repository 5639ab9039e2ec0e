# A client of 3.0 still has its own false passes

## Who found it

An independent test of the fixes.

## How it showed

Its `submit` left `c.json` out of a run, which then passed on upgraded nodes. It also records a pull request that is gated with `--since` as a night.

## Cause

The client packs the folder and reads the options. Nodes never see what it has left out.

## Fix

None on the nodes, short of refusing older clients, which a rolling upgrade needs. The bug is open until the clients are upgraded.

## Test

`open-bugs/older-client-leaves-a-log-out`, which is expected to fail.

## Cost

None.
