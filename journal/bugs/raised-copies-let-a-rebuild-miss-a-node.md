# A rebuild goes without the only copies if `--copies` was raised as the catalog was lost

Status: open. WRONG until the next rebuild. It loses nothing.

## How it showed

A tester of [an earlier fix](late-nodes-runs-are-not-missed-after-a-rebuild.md#review) found it, on real nodes. A cluster with `--copies 1` lost its catalog, was started without that flag, and was rebuilt before one node had joined. That node's failing runs were 404, and the gate exited with 0. A second rebuild brought them back.

## Cause

The rebuild goes by the copies that are wanted now.

## Fix

None was tried. The roster would have to say with how few copies runs were stored.

## Test

`OpenBugsTest.aRebuildWaitsForAMachineWhoseRunsWereStoredWithOneCopy`, which is expected to fail. It shows the cause, and rebuilds nothing.

## Cost

None.
