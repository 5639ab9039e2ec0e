# Tests of expiry raced their own checks

## Who found it

CI, which refused a submission for it.

## How it showed

`RunIdentityTest.anExpiredRunCountsOnceInAnotherEncodingOrSpelling` waited 120 s for a passing run to expire, in a CI that took 33 minutes.

## Cause

The test was wrong. Its node began with `--retention-passed 1s`, so a run's time was up 5 to 10 s after its upload. As the manual says, a run that is unfinished at that moment gets the full retention.
So the test needed a cold node on a crowded machine to finish a check in 5 s. CI kept no node's log, so this is the cause by reading, and by one trial: a node that got 3% of a core during the upload still had the run 25 s after it had its core back.

Five more had the same race: another case of that class, `PassedRetentionTest`, a case of `NightlyHabitsTest` (where the check would be cancelled), the audit's `across_nights` and `upgrade/test_older_batches.py`.

## Fix

Each now lets its checks end, and only then restarts the node with the short retention (`TestCluster.expire`). No assertion or limit has changed. The three orders of forms are now three batches on one node.

The product could look at a spared run again when its check ends. That would delete runs which the manual promises to keep, so it stays as it is.

## Test

Those six. A second reader found each as strict, and no other way for the product to spare that run. Two narrower races are left, in which no check need end: a pin (`NightlyHabitsTest`) and a listing (`ObjectStoreTest`) must follow an upload within 5 s.

## Cost

Two restarts of a node for each expiry. Only the catalog's `OutcomesTest` now uploads while `--retention-passed` is set, and the call after an expiry meets a fresh process.
