# store-alert-sees-only-two-nodes

Found by an independent test of the operator's tools.

## How it showed

The bucket refused the fourth node, its uploads got 503, and `cutcheck_store_unreachable` was 0 everywhere.

## Cause

Only the two coordinators put a probe.

## Fix

Every node puts one.

## Test

`BucketFaultsTest.everyNodeShowsThatTheBucketRefusesIt`, seen to fail without the fix.

## Cost

A put for each node every 5 s, and at most 17 a second for the cluster while the bucket works. So among 1,000 nodes a refusal takes up to a minute to show.
