# After a loss of the catalog, a later batch lacks a binding that a deleted one of its name had too

Status: fixed. No verdict was wrong, and no batch was split between two versions.

## How it showed

The review of an earlier fix found it in simulation, on disks and in a bucket. A batch is deleted, and a later one of its name binds the same version of a suite. None of its runs has that check, as when the upload was rejected or the run deleted.
The catalog is then lost at once, or is restored to before the deletion at any later time. After the rebuild the name is unbound, so the next upload would be asked the suite's latest version.
A loss 700 s later kept the binding, and so did a run that was asked it.

## Cause

A deletion's note names a binding by its name and version, which the later batch's has too. Only a run's check or the batch's start tells the two apart, and the first copy of a binding has no start.
That such a copy is passed over came with [rebuild-frees-a-live-binding](rebuild-frees-a-live-binding.md).
Also, a copy that was renewed between a restore and its rebuild forgot the later binding: the deleted batch's had the same key, or the batch counted as deleted.

## Fix

Once a batch's name has seen a deletion, each new binding gets a *receipt*: the same entry again, under `BATCH,SUITE+MILLIS`, with the time of that deletion. It is in the binding's first copy.
No earlier deletion can have named it and the next one does, so that is the binding's identity. Its key is its own, so no renewed copy replaces it. No record has a new field.

A rebuild binds the name as a valid receipt says, also in place of a deleted batch's binding that a restore has brought back. A receipt is void if a deletion has named it, if this catalog has had it
and lacks it now (2.0 deletes without a sign, and so does expiry), or if the batch was deleted again after its time (a deletion can't name what a restore has lost).

A binding that an older node has made has no receipt, and fares as before. The last of the three rules compares two readings of the ZooKeeper leader's clock, so it can err if that is set back between two deletions.

## Test

`LaterBindingTest.aLaterBatchKeepsABindingThatNoneOfItsRunsShows`, in both stores, with the same version and another, and a rebuild at once or after the copies were renewed. Without the fix it fails after a loss, and after restores
to before and to after the deletion. The other tests of that class show that a stale receipt binds nothing.

## Cost

A new binding reads two more znodes. Where it gets a receipt, that takes two more writes and one more znode. Not timed.

## Review

Read, and run on real nodes. Beside two current nodes, a 2.0 node met receipts, `+later` and `+part`: it served their batches, took uploads, deleted a batch, and did one of three rebuilds after a loss of the catalog.
A 1.0 node served them and took uploads, and was upgraded before the loss. Every batch kept its version.
On one node, 65 random histories of uploads, rejections, edits and deletions (about 770 calls) went through two restores on a disk, or two losses with a bucket. No batch that had a run or a rejection changed its version.
Five batches whose runs had all been deleted gave 404 after a loss. The tests were not run without the fix.
