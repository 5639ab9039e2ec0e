# second-restore-loses-a-tag

Status: fixed

## How it showed

A reviewer of [restore-forgets-unordered-changes](restore-forgets-unordered-changes.md) found it. A tag was set to 1, to 2, and after a restore of the first state to 3. Then the second state was restored. The run was shown with 2, and kept that after the rebuild.

## Cause

Neither record had seen the other's call, and `RecordMerger` then kept the catalog's value. That is right only if the catalog's history is the later one.

## Fix

The times that both tokens have decide. Alone, that would let a lost tag from a clock that is ahead undo one that is set after a single restore. So an upload dates its tags after those of the run's lost calls (`MissingRuns.timeOfTags`).
Batches are merged as before.

## Test

`CallsBeforeRebuildTest.aTagThatWasSetBetweenTwoRestoresHolds` fails without the fix, and `alsoIfTheLostOneWasSetByAClockThatIsFarAhead` with only its first half.

## Cost

One more read of the catalog for a repeated upload with tags. If the loss is not known when the tag is set again, or a node of an earlier version sets it, the order rests on the clocks. No change of format.

## Review

A tester who had not written it reran the first case, which passes, and ran 200 random histories with two restores on real nodes (120 on a disk, 80 with a bucket). Two on the disk lost a tag, and so did a case written for it: if the older copy lacks the run, and it is uploaded anew between the restores, the earlier value wins. That is [fixed too](second-restore-loses-a-reuploaded-runs-tag.md). Wrong clocks were not tried.
