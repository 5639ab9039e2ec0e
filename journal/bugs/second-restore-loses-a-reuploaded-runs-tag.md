# second-restore-loses-a-reuploaded-runs-tag

Status: fixed, for two first uploads and [then for more](#three-and-more-first-uploads), and [for a value that a rebuild had replaced](several-restores-lose-a-tag.md). LOST DATA: a tag's last value, after several restores with no rebuild between.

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

## Three and more first uploads

**Cause.** A rebuild merges the lost records one by one, in any order. A value that it took from one of them passed for the catalog's own, and so no later one could replace it. Nor could a successor replace a value of a run that was itself a successor.

**Fix.** Such a value keeps the call that set it (`TagSource`). Of two calls, the one whose record has seen the other is the later, or else the one that knew the other's run to be lost.
For that a repeated upload with tags gets such tokens too, and a lost run stands for the uploads from which it has tags as well. The clocks decide if each call knew of the other's run.
They also do if neither did, but only for a value that a rebuild has taken from elsewhere, or a successor's, so not after a single restore.

**Test.** `CallsBeforeRebuildTest.alsoAmongThreeFirstUploads` and `andAfterRandomUploadsAndRestores` fail on disks without the fix. The second plays seven uploads between random restores and rebuilds.
Two earlier forms of the fix lost a tag in 2 of 150 and 3 of 400 such histories, each with a rebuild between two restores; this one in none of 400. On one real node, the tester's case gave all 12 runs t=2.

**Cost.** No further request. About 100 bytes in a record for each tag that came from another first upload, and a token for each lost run in a repeated upload's. Older nodes ignore the new fields, and drop them when they write, which leaves the former order.
By reading, the earlier value can still win after several restores, as above, if the loss was not known or an older version wrote a record, and where the clocks decide and are wrong by more than the time between the calls.

## Review of the second fix

By a tester who did not write it, on one real node. Each of 180 runs got random uploads with two tags, between three or five restores of various copies. For 120 a rebuild came in between, and 60 were in a bucket.
After the last rebuild all had their last values. Wrong clocks, several nodes and older versions were not tried, and the tests were only read.
