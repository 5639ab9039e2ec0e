# The write token can fill the heap of a ZooKeeper server that no node measures

Status: [gone since 3.0](../one-history.md#what-became-of-21s-32-known-issues): rows are on disk, and repair goes by file. This file is about 2.1.
Its state then: open

## How it showed

By reading. With `--zookeeper`, nothing ever refuses a run for the catalog's size. And while an embedded server is down, the others go by their own heaps, so the catalog can outgrow it if it is much smaller than they are.

## Cause

[The bound](runs-and-tags-fill-the-catalog.md) rests on each server's own node, which knows its tree and its heap. ZooKeeper tells a client neither.

## Fix

None that holds without the operator. A ZooKeeper server with default settings was asked: `srvr` tells its count of znodes, but it refuses `mntr` and `envi`, which tell their bytes and its heap once they are whitelisted.
An assumed heap would refuse a sound, larger ensemble. So it takes a new option, or that whitelist. And to heed a server that is down would stop uploads for the sake of a node that more heap cures. Until then, [size and watch it](../../docs/operations.md#size), and give embedded servers equal heaps.

## Test

`ZooKeeperLimitsTest.aNodeKnowsWhatAnExternalEnsembleHolds`, which is expected to fail. It shows the cause, and fills no heap.

## Cost

None.
