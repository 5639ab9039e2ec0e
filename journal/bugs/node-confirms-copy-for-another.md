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
