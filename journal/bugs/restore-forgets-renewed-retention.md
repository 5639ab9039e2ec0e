# restore-forgets-renewed-retention

## How it showed

After a restore, a run expired by an earlier acknowledgement than its last.

## Cause

Neither the rebuild nor clean-up looked at the clock of a run that the catalog had.

## Fix

See [rebuild-expires-fresh-runs](rebuild-expires-fresh-runs.md). It needs no rebuild. Before an expiry the bucket, or all live replicas, are asked whether a manifest knows more than the catalog
(`StoredKnowledge`); no answer means that the run stays.

## Test

`RetentionAfterLossTest.aLostRenewalHoldsWithOrWithoutARebuild`, `aRunWhosePinWasLostDoesNotExpireWhileItAwaitsTheRebuild`.

## Cost

Two calls to peers (`/peer/knowledge/RUN`), or a listing and a read, for each expiry; not measured. While a run has a replica of an older version, only that one expires it.

## Review

The relatives were tried in simulation, on disks and in a bucket: [restore-forgets-unordered-changes](restore-forgets-unordered-changes.md), fixed.
