# After a restore under new ids, a run without logs is never `lost`

## Who found it

An independent test of the operator's tools.

## How it showed

A run's logs went between the backup and the copy of `store`. Under a new id its check stayed `running`, and `under_replicated` above 0. Under the old id it was `lost` after five minutes.

## Cause

`FileLoss.search` takes logs for gone only if every replica denies them, or was drained while down. An id that no longer exists does neither.

## Fix

Open. No change of the code was tried: an id that is gone looks like a node that is down with the only copy. The runbook now says to drain the old ids, which ended it on real nodes.

## Test

`open-bugs/restore-on-new-names-never-loses-a-run`, which is expected to fail.

## Cost

None.
