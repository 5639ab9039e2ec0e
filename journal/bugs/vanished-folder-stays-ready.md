# A node whose folder had gone stayed ready

## How it showed

It answered 200 to `/readyz`, and 503 to every upload.

## Cause

`DiskWatchdog` took a failure for an answer, and probed only one file.

## Fix

It also makes, syncs and removes a file in each folder that the store writes to. After 15 s without success the node leaves, and `/readyz` names the error. A full disk is no such failure.

## Test

`JoiningAndLeavingTest.aNodeLeavesWhileItCanStoreNothingAndThenReturns`.

## Cost

Four syncs of a byte every 2 s, and not one; not measured.

## Review

By reading only. A last copy on a read-only disk could not be had: [mended](last-copy-on-read-only-disk.md).
