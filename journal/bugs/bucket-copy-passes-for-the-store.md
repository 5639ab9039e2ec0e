# bucket-copy-passes-for-the-store

Status: open

## How it showed

All objects were copied to another service, and one node got that endpoint. It acknowledged a run that the cluster's bucket never got.

## Cause

A copy has the mark by which a node knows its bucket: see [other-endpoint-passes-for-the-store](other-endpoint-passes-for-the-store.md).

## Fix

None yet, and none was attempted. A move to another service is such a copy too, so nodes would have to show each other, by a fresh object, that they reach the same bucket.

## Test

`OpenBugsTest.aCopyOfTheBucketAtAnotherServiceIsRefused`, expected to fail.

## Cost

None.
