# A rebuild on a copy of the bucket made the node exit

## Who found it

An independent test of restores.

## How it showed

A blank node was given a copy of the bucket under another prefix. After the rebuild it exited, and advised the real bucket as its `--store`.

## Cause

The rebuilt catalog still named the first bucket, and nothing could change that.

## Fix

Calls may have followed the copy, so a plain rebuild exits 2 and says so. A forced one records the bucket that it has read.

## Test

`RebuildTest.aCopyOfTheBucketNeedsForceAndIsThenTheClustersOwn`.

## Cost

None.
