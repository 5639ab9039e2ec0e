# A deleted run comes back after many first uploads and restores

Status: [gone since 3.0](../one-history.md#what-became-of-21s-32-known-issues): nothing is merged, and a catalog that went back serves nothing. This file is about 2.1.
Its state then: open. WRONG, though far-fetched. P53, P84. No fix was tried.

## How it showed

The tester of [`608f18bf`](several-restores-lose-a-tag.md#review) found it on one real node with disks. A run got nine first uploads, each to a restored catalog that lacked it, and a rebuild merged them.
The catalog with the first was restored. Then came a repeated upload with a tag, a backup, N more such repeats, a rebuild, and the run's deletion, by its name or with its batch.
After a restore of that backup and a rebuild, the deleted run was back. One that had been uploaded anew since had its old tag.

It is older than `608f18bf`, which brings it nearer. With that commit it showed for N = 4, 8 and 14, and not for 0 and 1. Without it, it showed for 8 and 14, and not for 0, 1 and 4.
It was played once each way, on three runs for each N.

## Cause

By reading. A record recalls 64 tokens (`Acknowledgements.MOST_TOKENS`). To each repeat, `RunRecord.repeatedAfter` adds a token for each lost or merged upload.
These push out the backup's last call, so the deletion does not name it, and that copy counts as unknown and is kept.

## Fix

None was tried. Those tokens would have to be kept apart from the calls' own, which changes what records store. The tester saw no small and safe way.

## Test

`CallsBeforeRebuildTest.evenAfterEightRepeatsWhileItsOtherUploadsWereLost` plays it in simulation, on disks, with a deletion by name, and is expected to fail.
`aRunThatWasDeletedAfterNineFirstUploadsStaysDeleted` is the same history with N = 0, and passes. The old tag of a run that was uploaded anew has no test of its own.
