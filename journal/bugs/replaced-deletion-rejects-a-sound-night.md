# A night that was sent again got the rejection of its earlier deletion

Status: [gone since 3.0](../one-history.md#what-became-of-21s-32-known-issues): nothing is merged, and a catalog that went back serves nothing. This file is about 2.1.
Its state then: open in all three ways. A fix of the first was undone. It fails a sound night, and passes none.

## How it showed

A tester of [the fix that caused it](overtaken-deletion-leaves-a-passing-night.md#review-of-the-second-fix) found three ways on real nodes. In each a whole night lists `unfinished-deletion` until it is deleted and sent again.

1. A node is killed during a deletion, and the client repeats that elsewhere. The night is sent again, and a pinned run that had stayed is unpinned. Any rebuild then lists it.
2. With a bucket, the catalog is lost during a deletion, a rebuild finishes that, the night is sent again, and the catalog is lost again while the old manifests are still there, which is about a minute.
3. A catalog from the middle of the deletion is restored after the night was sent again.

## Cause

In the first, the repeat's decision replaced the other, whose note so never got its end. Every rebuild took it up, and found a run that was to go and had changed since.

## A fix that was undone

In `c24c2a01` a decision named those that it replaced, and stored their ends once it had ended itself. That mended the first way, also on three real nodes.

A tester who did not write it found that it caused [a worse bug](repeated-deletion-lets-shared-runs-come-back.md). A run that is also in another batch leaves in the catalog first, and its manifest is written after that. If the node is killed between the two, the repeat no longer finds the run in the batch.
Only the first deletion's open note has a rebuild take it out again, and the fix ended that note. After a loss of the catalog the batch was back with 16 of its 80 runs, and no rejection.

## Test

`WholeBatchDeletionTest.noRebuildTakesUpOneThatARepeatHasFinished` shows the first way, and is expected to fail. The two tests after it show where a rebuild must still finish the deletion.

## The other two ways

Nothing was built for them. By reading, each small change that would mend them could let half a batch pass.

- The second still showed on a real node with the fix. The rebuild merges the new upload's record with the old manifest's, so it names the state that was to go, and no longer shows which upload named the batch.
  A run that was sent to another batch looks the same. Nor may the first rebuild store the deletion's end: it leaves no notes of the runs that it deletes, so the next one would bring them back.
  `OpenBugsTest.aNightThatIsSentAgainBetweenTwoLossesOfTheCatalogGetsNoRejection` is expected to fail.
- In the third, the restored decision learns that a run has had a later upload, but not for which batch. A first upload has no token for its batch, so the merged record can't tell either.
  `WholeBatchDeletionTest.aNightThatWasSentAgainBeforeItsDecisionWasRestoredGetsNoRejection` is expected to fail.

## Review

By a tester who did not write it, on three real nodes. **The fix (`c24c2a01`) lets a part of a deleted batch pass, and should be undone.**

A batch of 80 runs, 70 of them also in another, was being deleted when its node was killed. The repeat got 200, and the batch was gone. After a loss of the catalog and a rebuild it was back with 16 runs and no rejection, and `digest` exited with 0.
A shared run leaves the batch in the catalog before its manifest says so, and the kill fell between the two. The repeat does not find such a run, so only the first deletion's open note had a rebuild take it out again.
That showed in 2 of 2 tries on disks and in 0 of 1 with a bucket, and under another load once on each. It did not show in 3 tries before the fix, in one without the kill, or in one with the node back for 30 s before the loss.

**The same happens without the fix if nobody repeats the deletion**, and another node finishes it and stores its end: in 2 of 2 tries just before the fix, and 1 of 3 at `2728ba34`. Undoing the fix does not mend that.

The first case passed. With shared and pinned runs, no run was lost, no deleted run came back and no half batch was shown in these, each tried once:

- A catalog from the middle of the first deletion was restored after the repeat, on disks and with a bucket. A night that had been sent again got the rejection, which is the third way above.
- The first deleter was paused, and resumed after the repeat, and then the catalog was lost, on disks.

Upgrades were not tried, and the tests were not run. No existing test has lost a line.
