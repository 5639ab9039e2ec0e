# joining-node-skips-the-manifest

## How it showed

A node that was still starting acknowledged uploads without manifests, and a rebuild lost them.

## Cause

The listener that writes manifests was added only when the store started.

## Fix

Both stores add it in their constructors. Only binding, and no longer the heartbeat, lets a node write to the bucket.

## Test

`IncompleteRebuildTest.aNodeThatHasNotStartedAcknowledgesNothingWithoutItsManifest`.

## Cost

None.

## Review

A pin and a deletion on nodes that had not started were tried in simulation, on disks and with a bucket, and survived the loss of the catalog (`norAPinOrADeletion`).
