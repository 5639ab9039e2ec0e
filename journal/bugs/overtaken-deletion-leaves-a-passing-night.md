# An upload to another batch left a deleted night with its one passing run

Status: fixed, [in two steps](#the-second-fix). WRONG: what was left of the batch could pass, until the deletion was repeated.

## How it showed

A tester of the core found it, on real nodes. While a failed night was being deleted, its fixed-seed run was uploaded to the next. The deletion got 503, the night kept only that run, and its gate exited with 0.

## Cause

The deletion yielded to any later upload of a run, though to take it out of this batch undid nothing.

## Fix

A run that another batch has stays there, and leaves this one, unless something has been uploaded into this batch meanwhile, or the catalog was restored (`PinAndDeleteService.removeOrRelease`). Then the batch is one that a client has begun again, as before.

The fix first did so for a run without another batch too. That [broke promises](refused-upload-keeps-a-run-of-a-deleted-batch.md), and was taken out. Such a run stays in the batch, and the deletion gets 503.

## Test

`WholeBatchDeletionTest.aRunThatALaterCallHasStoredElsewhereLeavesTheBatch`. It failed without the fix.

## Cost

None.

## Review

A tester who had not written it reran the first case, which passes, and raced uploads against deletions on three real nodes. No uploaded run was lost, nor by a restore or a loss of the catalog afterwards. But about one such deletion in ten still kept a few runs in the old batch, by reading because the release is tried only once. That was reported.

A last tester found, on a real node, that an unpin during the deletion keeps a run in the batch too, also a shared one.
The same tester noticed that the test of a run without a batch no longer demanded that it survives. It does again.

## The second fix

A run that a later call keeps still stays in the batch, and the deletion still gets 503. But the batch now gets the rejection `unfinished-deletion`, and keeps those that it had (`PinAndDeleteService.removeRest`).
That yields to an upload into the batch, by which a client has begun it again. It also yields to another deletion that has got through, which leaves the new mark `cleared`, or a paused node would bring a deleted batch back.

Two relatives were found by reading, and shown by tests:

- The catalog is lost before such a deletion ends. The rebuild finished it, spared the run, and let the batch pass. Now it lists the rejection if the note names an earlier state of a run that has not joined the batch since, or an older version's writes hide that.
  The note also names the runs that later calls had kept already, as doubtful.
- A deletion can't go on for six hours or more, so that its marks are forgotten. Every further step was refused, and it ended with half a batch. Now that gets the rejection.

Tests: in `WholeBatchDeletionTest`, `whatIsLeftOfABatchDoesNotPassIfARunHasComeAgainWithoutOne`, `norIfASharedRunWasUnpinned` and `norIfItsDeletionHasStoodStillUntilTheMarksWereForgotten`,
and `HalfDeletedBatchTest.whatStaysThoughNobodyHasMeantItForTheBatchDoesNotPass`. All failed without it. Three more show where there must be no rejection.
On a real node, an upload without a batch, a refused one and an unpin each left a batch of one run and no rejection before. Now it has the rejection, and a second deletion removes it.

Cost: such a batch does not pass until it is deleted again, even if the night is sent anew. So it can be for a night that was sent anew before a catalog from the middle of its deletion was restored, or before a rebuild finished that.
A second deletion that overlaps the first one's end may get 503. Each deleted batch has one more mark, for some hours.

An upload into the batch counts as beginning it again once it has left its mark, even if it then fails. A deletion that a node of an earlier version finishes leaves no rejection.

## Review of the second fix

By a tester who did not write it, on one and on three real nodes. An upload without a batch left the rejection, which outlasted the catalog and went with a second deletion, on a disk and in a bucket.
A night got none that was sent again during its deletion, or after a rebuild had finished that. No run was lost, and no half batch lacked the rejection. The tests were only read, and the six hours were not tried.

**A whole night can now get the rejection needlessly.** It then fails until it is deleted and sent again. None of these three showed at `2728ba34`, and [a fix of the first was undone](replaced-deletion-rejects-a-sound-night.md):

- The node is killed during a deletion, and the client repeats that elsewhere. The night is sent again, and a pinned run that had stayed is unpinned. Then a rebuild lists it, with no loss of the catalog, in 2 of 2 tries.
  A replaced decision's note never gets its end, so every rebuild asks `wasToGo`. It did not show without the kill, or without the unpin.
- With a bucket, the catalog is lost during a deletion, a rebuild finishes that, the night is sent again, and the catalog is lost again within a minute: 3 of 3. The old manifests are still there, so the merged records name the old uploads. One try on a disk did not show it.
- A catalog from the middle of the deletion is restored after the night was sent again, as the cost above says.
