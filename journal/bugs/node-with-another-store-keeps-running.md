# A node with another `--store` no longer refused to start

## Who found it

A [comparison of the promises](../promises-compared.md) with the brief, the other documents and those of 2.1.

## How it showed

Beside two nodes on disks, one that was restarted with a bucket was still running two minutes later. P92 had been reworded to allow that.

## Cause

Since 3.0 a node must find the catalog's newest block in its store before it joins. The check that ends it came only after that.

## Fix

A starting node that does not find the block asks the catalog where the files are kept, and exits with 2 if that is elsewhere.
If all nodes have another `--store`, no catalog serves. They stay up and not ready, as they must for a rebuild on a copy of the bucket.

## Test

`ObjectStoreTest.aNodeWithAnotherStoreRefusesToStart`, which failed before.

## Cost

Such a keeper's ZooKeeper server stops with it.
