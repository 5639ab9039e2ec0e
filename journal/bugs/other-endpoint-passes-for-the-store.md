# other-endpoint-passes-for-the-store

## How it showed

A node with another service's endpoint claimed the empty bucket there, and acknowledged runs that the cluster never got.

## Cause

Only `s3://BUCKET/PREFIX` was compared, and any bucket without an owner was claimed.

## Fix

`BucketMark`: a node puts an object with a random name, and the catalog records the first such name. A node that does not find it is not ready, acknowledges nothing and
leads no rebuild. A catalog of an older version that has runs claims no unused bucket.

## Test

`WrongBucketTest.aNodeThatReachesAnotherServiceIsRefusedAndSoIsARebuildThroughIt`.

## Cost

New: `marks/` and the znode `/bucket-mark`. Two more reads of the catalog for each manifest; not measured.

## Review

A full copy was tried in simulation, and lost an acknowledged run: [bucket-copy-passes-for-the-store](bucket-copy-passes-for-the-store.md), fixed.
