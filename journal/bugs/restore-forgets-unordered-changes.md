# restore-forgets-unordered-changes

## How it showed

After a restore and a rebuild, a tag had its earlier value, and a run was not in a deleted batch that it had joined again. A run that was acknowledged again between two restores expired early.

## Cause

Nothing said which of two copies has the later tag or membership, and two histories of one catalog share its id, so their clocks were compared.

## Fix

The record has [a token for each repeated upload](rebuild-forgets-acknowledged-calls.md), and says which one has last set each tag and joined each batch. `RecordMerger` takes the value of the copy
that has seen the other's, and also takes a run out of a batch that was deleted since. If neither has, the catalog's stays. A token that the catalog lacks renews the run, with or without a rebuild.

## Test

`CallsAfterLossTest.eachTagComesBackWithItsLastValue`, `aRunIsInADeletedBatchOnlyIfItHasJoinedItAgain` and `aRenewalBetweenTwoRestoresHolds`; `RecoverySimulationTest`.

## Cost

See there. Records of an older version, and those with more than 64 tokens, were left unordered, which is [fixed since](restore-drops-run-from-rejoined-batch.md).
