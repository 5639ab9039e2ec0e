# Half a batch is shown if its deletion was cut off during an upgrade

Status: open. It loses nothing, and the batch does not pass.

## How it showed

It is what remains of [a false pass](half-deleted-batch-of-2.0-runs-passes.md), and showed when that case was run again. A batch is being deleted while a node of an older version is a member, or was in the last minute or so, and the catalog is lost.
After the rebuild the batch has the runs that had not gone yet, and a rejection that says to delete it again.

## Cause

An older node leaves no token when it acknowledges a run again, so the rebuild can't tell whether a client has sent the night anew.

## Fix

None was tried: to delete those runs could destroy acknowledged ones.

## Test

`OpenBugsTest.aBatchWhoseDeletionWasCutOffBesideAnOlderNodeIsGone`, which is expected to fail.

## Cost

None.
