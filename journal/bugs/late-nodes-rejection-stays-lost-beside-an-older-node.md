# A lost rejection stayed lost if its node started late, beside an older node

Status: fixed. WRONG until a rebuild, which nothing asked for.

## How it showed

A tester of [an earlier fix](restore-hides-runs-of-an-upgrades-last-minute.md) found it, on three real nodes. Beside two nodes of 2.0, an upgraded one rejected the first upload of a batch, and an earlier catalog was restored.
The node with the rejection's note started 110 s after the others, of which one was still 2.0. The batch was 404, and with one good run its gate exited with 0.

## Cause

A rejection of a batch that the catalog lacks came back only if it was no earlier than the tick in which an older node was last seen. While such a node stays, that moves with the clock.

## Fix

That bound is gone for a note with the mark of the older versions (`StoredNotes.restoreRejections`). Such a rejection has had a receipt, which an older version's deletion leaves alone, and which is kept for as long as the note counts. So a catalog without the receipt has lost the rejection.

By reading, the bound still holds for a note without the mark: one that an earlier version wrote, or that was written before the catalog had seen any older node. That is [listed as open](restore-hides-runs-of-an-upgrades-last-minute.md).

## Test

`MissingRunsTest.soItIsForANodeThatStartsLate`, on disks and in a bucket. Its cases with a restore failed without the fix. In the others an older version has deleted the batch, which stays gone.
The tester's case passes with real nodes of 2.0: the rejection is back, and the gate exits with 2.

## Cost

A node that compares its notes also reads the receipts of the deleted batches that had rejections during an upgrade. No format changes.
By reading, if an older node with a shorter `--retention` has forgotten a receipt, a rejection that it has deleted or expired can come back. That can only keep a batch from passing.

## Review

Read, and the first case was run once more beside real nodes of 2.0. The rejection was back without a rebuild, and the gate exited with 2. No other case was run, and nothing was found.
