# A client of 3.0 still has its own false passes

## Who found it

An independent test of the fixes.

## How it showed

Its `submit` left `c.json` out of a run, which then passed on upgraded nodes. It also records a pull request that is gated with `--since` as a night.

## Cause

The client packs the folder and reads the options. Nodes never see what it has left out.

## Fix

None is possible on the nodes. 3.0's `submit` was given one folder with `c.json` and then without it, and sent the same tar byte for byte (the same `sha256` on the node). So whatever a node does to the first, it does to a sound run.

A node could tell such a client, which sends `qualify` and no `origin`, but only in a batch. To refuse it, or to warn so that `--strict` fails, would fail every sound night of every client that has not been upgraded yet. A run with a manifest is safe, since that names the missing process.

## Test

`open-bugs/older-client-leaves-a-log-out`, which is expected to fail.

## Cost

None.

## Fixed in 4.0

The nodes [refuse the uploads and gates of older clients](../older-clients.md), which `upgrade/test_older_clients.py` shows with each release's own program. The client of 1.0 [took a second fix](first-release-stores-short-runs.md).
