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

None. Spare copies stay as long as their run.

## Review

In simulation, the clean-up of a run starved a slow repeated upload of that very run (`norDoesItStarveASlowRepeatOrPinOfThatVeryRun`). A repeat or a pin now moves the logs once, however many attempts it takes.
