# bucket-copy-passes-for-the-store

## How it showed

All objects were copied to another service, and one node got that endpoint. It acknowledged a run that the cluster's bucket never got.

## Cause

A copy has the mark by which a node knows its bucket: see [other-endpoint-passes-for-the-store](other-endpoint-passes-for-the-store.md).

## Fix

`BucketProof`: a new process puts a random number, and a node that is in service reads it back. If those can't be reached, it must see their count go up. If none is in service, it must not be outvoted by
the other members, and replaces the mark, so that no node at another bucket acknowledges anything afterwards.

`BucketCounter`: the catalog records which count the bucket had at the latest acknowledgement. A copy with a lower one is refused, even if its node starts first.

The count goes up before each acknowledgement: [count-misses-the-last-moments](count-misses-the-last-moments.md).

## Test

`CopiesTest`. Its first case was an expected failure before.

## Cost

New: `proofs/`, `counts/`, `/peer/bucket-proof` and the znode `/bucket-count`. Every 2 s a listing, a put, a deletion and two writes to the catalog; one more read of the catalog for each manifest. Not measured.
A node that finds only silent members waits for 10 s. Older nodes give no proof.

## Review

A node that started and rebuilt at once took its sound bucket for a copy, since its two challenges had one key (`CopiesTest.aNodeThatStartsAndRebuildsAtOnceDoesNotTakeTheBucketForACopy`).
Keys are now random, and it takes three failed challenges to refuse.
