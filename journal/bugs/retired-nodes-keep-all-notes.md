# A cluster that keeps retiring nodes keeps all its notes of deletions

Status: [gone since 3.0](../one-history.md#what-became-of-21s-32-known-issues): nothing is merged, and a catalog that went back serves nothing. This file is about 2.1.
Its state then: open

## How it showed

By reading, and then in simulation. Nothing is lost, and no answer is wrong. But the notes grow without bound, at one small file each on three disks, and each rebuild reads them.

## Cause

[Notes stay for disks that are away](long-absent-disk-returns-deleted-run.md): all that were made until twice `--retention` after the last of those left. A node that is gone for good stays in `/absences`,
so each retirement moves that limit on, even past runs that were deleted before the node joined.

## Fix

None was tried. To drop the notes too early would bring deleted runs back. It would take knowing when each node joined, and a way to say that a disk will never return.

## Test

`DeletionLimitsTest.aRetiredNodeKeepsNoNoteOfARunThatWentBeforeItJoined`, which is expected to fail. It shows that one such note stays and is exempt from the bound of 10,000, and does not make that many.

## Cost

None.
