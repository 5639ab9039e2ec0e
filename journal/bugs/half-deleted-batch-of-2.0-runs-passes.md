# A half-deleted batch of an older version's runs passed

## How it showed

A tester of [an earlier fix](half-deleted-batch-outlives-its-catalog.md) found it, on three real nodes. 2.0 had stored 120 runs. The upgraded nodes were killed while they deleted the batch, and the catalog was lost. After the rebuild it had about 80 runs, without its one failure, and its gate exited with 0.

## Cause

The deletion's note named a record without tokens by its state, which has the clock in it. A rebuild sets that anew, so no run matched.

## Fix

The note leaves the clock out, and the rebuild's deletion hits all of that run's copies without tokens. An upload through this version adds a token, so it still spares the run.

One through an older node changes only the clock. So if such a node was a member when the deletion began, or has been seen since, the runs stay, and the batch gets a rejection named `unfinished-deletion`, with the code `lost`.
It does not pass until it is deleted again. That it is shown at all is [still open](half-deleted-batch-of-an-upgrade-is-shown.md), and is what the first case now ends in, since it deletes within seconds of the upgrade.

A bucket did not tell a new catalog of an older node that joined during the deletion and left before the loss, so a run that only such a node had acknowledged again was deleted. That is [fixed now](older-nodes-repeat-goes-with-a-half-deleted-batch.md).

## Test

In `HalfDeletedBatchTest`, `theRunsOfAnOlderVersionGoToo` and `whatAnOlderNodeMayHaveStoredAgainStaysAndTheBatchDoesNotPass`.

## Cost

The note has other ids for runs without tokens. No release has written the earlier ones.

## Review

Run on three real nodes, upgraded from 2.0. With 100 s between the upgrade and the deletion, the batch is gone after the rebuild. With 5 s, as in the first case, 83 of 120 runs are shown with the rejection, and the gate exits with 2. That is the open bug named above, so the first case still reports a fault, but no pass.
A node that stays at 2.0 and a bucket were not tried, and the tests were not run without the fix.
