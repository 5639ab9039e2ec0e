# restore-forgets-unordered-changes

## How it showed

After a restore and a rebuild, a tag had its earlier value, and a run was not in a deleted batch that it had joined again. A run that was acknowledged again between two restores expired early.

## Cause

Nothing said which of two copies has the later tag or membership, and two histories of one catalog share its id, so their clocks were compared.

## Fix

The record has [a token for each repeated upload](rebuild-forgets-acknowledged-calls.md), and says which one has last set each tag and joined each batch. `RecordMerger` takes the value of the copy
that has seen the other's, and also takes a run out of a batch that was deleted since. If neither has, the catalog's stays (for tags, [no longer](second-restore-loses-a-tag.md)). A token that the catalog lacks renews the run, with or without a rebuild.

## Test

`CallsAfterLossTest.eachTagComesBackWithItsLastValue`, `aRunIsInADeletedBatchOnlyIfItHasJoinedItAgain` and `aRenewalBetweenTwoRestoresHolds`; `RecoverySimulationTest`.

## Cost

See there. Records of an older version, and those with more than 64 tokens, were left unordered, which is [fixed since](restore-drops-run-from-rejoined-batch.md).

## Review

Four random histories of about 300 uploads, tags, pins and deletions of batches were run on one and three real nodes, through restores and a loss of the catalog. Renewals were not tried.
With no calls between a restore and its rebuild, nothing was lost. With such calls two bugs showed, each three times in a short case. They were open at the time of this review:

- A shared run was uploaded to its batch again with a tag, a restore lost that, and the batch was deleted. The rebuild brought the batch back with only that run, and it passed without its failed one.
- A tag that was set between two restores was lost, if the second restored a later copy than the first. Until the rebuild, its earlier value was shown.
