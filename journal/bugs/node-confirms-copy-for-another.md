# A node confirmed copies for another

## How it showed

At a dead node's address, and on three machines whose one host name meant each itself, uploads got 201 with one copy.

## Cause

See [one-disk-counted-as-two-replicas](one-disk-counted-as-two-replicas.md).

## Fix

The same. It covers every call between nodes, so reports, manifests, the census and `/v1/cluster` too.

## Test

`OwnNameTest`.

## Cost

See there.

## Review

With real nodes, a dead node's port was taken while its session lasted: by another cluster's node with the same `--id`, and by a node of 54240ace with another. All uploads got 503.
