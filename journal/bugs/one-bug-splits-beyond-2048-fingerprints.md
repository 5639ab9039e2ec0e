# One bug with thousands of fingerprints became many issues

## Who found it

An independent test of the gate's fixes, on a real node.

## How it showed

One event failed 49 questions in each of 90 runs, with 4,410 fingerprints. That gave 49 issues, which took 9 s to list.

## Cause

Since [an earlier fix](new-bug-hides-among-other-reasons.md), only the first 2,048 fingerprints have their reasons compared. Their alike runs were still held against the runs of all.

## Fix

The share is taken among those that were compared, once for each question. If none was, they are not alike.

## Test

`ManyFingerprintsTest.oneBugIsOneIssueThoughMostOfItsWaysAreNotCompared`, which failed before.

## Cost

A question that first fails after a batch's 2,048th fingerprint joins another's issue only if chance can't explain their common runs.
