# second-restore-loses-a-reuploaded-runs-tag

Status: fixed for two first uploads, and open for three. LOST DATA: a tag's last value, after several restores with no rebuild between.

## How it showed

A reviewer of [second-restore-loses-a-tag](second-restore-loses-a-tag.md) found it. A run was uploaded with a tag, and a copy of the catalog was restored that lacked it. The same logs were uploaded anew, with another value.
Then a copy was restored that had the first upload. The run kept the first value after the rebuild.

## Cause

The two records have different origins, and a first upload's tags had neither a token nor a time. So `RecordMerger` kept the catalog's value.

## Fix

A first upload of logs that the catalog knows to be lost, gets a token that is made of its own nonce and the lost run's (`RunRecord.following`). A rebuild takes the tags of such a successor for later than those of the lost run's first upload.
Only if a repeated upload has set the lost run's tag, which may have been after the second restore, do the clocks decide.

Comparing the two runs' times of upload was not built: after a single restore, a lost upload from a clock that is ahead would then undo the later one.

## Test

`CallsBeforeRebuildTest.theLastTagHoldsIfTheRunWasUploadedAnewBetweenTwoRestores`, with and without repeated uploads at each stage, fails without the change to the merging. `andAfterOneRestoreWhateverTheClockOfTheLostUploadSaid` guards the single restore.

## Cost

No further request. The token is in fields that the record had already.

By reading, the earlier value can still win after two restores: if the [loss was not known](loss-is-unknown-until-a-disk-shows-it.md) at the new upload, or if [an older version](older-versions-changes-stay-unordered.md) wrote either record.

## Review

On one real node, by a tester who did not write it. The pattern of the fix lost no tag in 150 histories. But upload with t=1, restore, upload with t=2, restore the same copy, upload without the tag, and rebuild: 8 of 12 runs had t=1.
Nothing was built for that, for lack of time. `CallsBeforeRebuildTest.alsoAmongThreeFirstUploads` is expected to fail.
