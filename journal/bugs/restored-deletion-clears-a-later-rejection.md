# A restored decision to delete a batch cleared the next batch's rejections

Status: fixed. LOSS, and a false pass. 2728ba34 has it too.

## How it showed

A tester of the operator's tools found it on real nodes, under a random load. The `keeper` folder was copied while a batch was being deleted. The next batch of that name got a rejection and a good run.
Seconds after that copy was restored the rejection was gone for good, and after the rebuild the gate passed.

## Cause

A starting node gave the batch its lost rejection back, but not the mark of that upload. Another took up the restored deletion, which cleared all that the batch had, and noted their ids.
[The same had been mended for runs](restored-decision-deletes-spared-runs.md).

## Fix

Before a batch gets back a rejection that it lacks, from a note or from a copy of the shared records, it gets an upload's mark if its deletion of an earlier era is under way (`BatchDeletionNotes.yieldToLost`).
The deletion then yields, as it would have to the upload itself: it deletes its runs, and leaves the rejections and bindings. If it had ended in the lost history, the rebuild clears those that its notes name.

A node of an older version that gives the rejection back leaves no such mark, by reading.

## Test

`HalfDeletedBatchTest.andToARejectionThatHasComeBack` fails without the fix, on disks and with a bucket. It also shows that a restored deletion still ends if nothing came later.
The first case passes on one real node and on three, with a bucket, and after a second restore. One run with disks passed too, but no node took the deletion up in it.

## Cost

One more read of the catalog for each batch whose rejections are restored.

## Review

Somebody who did not write it reran the first case on one real node with a bucket, and three relatives: the deleted batch had a rejection of another name, or the very same one, or had one while the next batch had none.
After the rebuild each had the runs, rejections and gate that it had before the restore. In the last the restored deletion was finished, as it should be. Disks, several nodes, older versions and the unit test were not run.
