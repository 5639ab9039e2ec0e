# search-starves-slow-uploads

## How it showed

With a bucket, each checkpoint of a search failed the slow uploads of other runs in its shard.

## Cause

Clean-up raised the fence of the whole shard.

## Fix

For a run that exists, the bucket's collector raises the version of that run's own record, on which each of its changes depends.

## Test

`WrongBucketTest.theCleanUpOfOneRunFailsNoSlowUploadToItsShard`.

## Cost

None. A slow repeated upload of the searched run itself can still be starved, and spare copies stay as long as their run.
