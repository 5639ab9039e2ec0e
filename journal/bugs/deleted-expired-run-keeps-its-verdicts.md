# Deleting an expired run removed nothing

## Who found it

An independent check of clients' records against the promises, on real nodes.

## How it showed

`DELETE` got 204, but the run's batch still counted its verdicts, and passed as whole.

## Cause

A run's batches were found through its row, which goes at expiry.

## Fix

`ExpiredMembers` keeps the batches of the last run of each name. Only the last: seeds recur, and deleting tonight's `seed-1` must not take last week's failure out of its batch.

## Test

`OtherNamesTest`, which fails without the fix, and the model of `CommandHistoriesTest`.

## Cost

One row for each expired member. Runs that expired before the upgrade have none, and go only with their batch.
