# After a restore under new ids, a run without logs is never `lost`

## Who found it

An independent test of the operator's tools.

## How it showed

A run's logs went between the backup and the copy of `store`. Under a new id its check stayed `running`, and `under_replicated` above 0. Under the old id it was `lost` after five minutes.

## Cause

`FileLoss.search` takes logs for gone only if every replica denies them, or was drained while down. An id that no longer exists does neither.

## Fix

`store/ids` has the ids under which that folder has served (`FormerIds`). A replica whose store a member has is not waited for. A clone forgets an id once that node has answered it.

## Test

`RenamedDisksTest.logsThatNoRenamedDiskHasAreLostOnceEachOfThoseIsBack`, which failed before, and `aCloneOfADiskDoesNotAnswerForANodeThatHasRunSince`.

## Cost

A copy that was taken under 3.0 has no such file, so its old id must still be drained.
