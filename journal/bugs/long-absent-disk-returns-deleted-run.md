# A deleted run returns from a disk that was away for longer than the retention time

WRONG. Nothing is lost.

## How it showed

In simulation. A run is deleted while a replica is down. That returns after the tombstone and the notes have been swept, and the next rebuild brings the run back.

## Cause

Tombstones and [notes](rebuild-forgets-acknowledged-calls.md) go some time after `--retention`. Then that disk can't be told from the only one that has the run.

## Fix

While any node of the roster is away, released or not, the notes of deletions stay (`AbsentDisks`): all that were made until twice `--retention` after it left, by when each of its runs has gone unless it was pinned or renewed,
and the latest 10,000 of the others. When it is back, they become tombstones again, so that it drops its copies, and go an hour later.

## Test

`DeletionLimitsTest.aDeletedRunStaysAwayThoughADiskReturnsAfterTheRetentionTime`, also with a node that repair has replaced, and with a lost catalog.

## Cost

For a node that never returns, those notes stay for good, at one small file each on three disks, and each rebuild reads them. A new znode, `/absences`. Not measured.
An expiry has no note, so a rebuild gives a run that has expired meanwhile another retention time.

## Review

With one node gone for good, any other node's return made tombstones of all the notes that stay for it, which can be years of them. Now a node gets only those from `--retention` before it left onward
(`DeletionLimitsTest.whatStaysForThatDiskDoesNotFillTheCatalogWhenAnotherNodeRestarts`). The first test waits 1,500 s again.
The files stay as above, so a cluster that retires a node every month [keeps all its notes of deletions](retired-nodes-keep-all-notes.md).
