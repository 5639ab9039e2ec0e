# clean-up-fences-a-whole-shard

## How it showed

`WrongBucketTest.theCleanUpOfOneRunFailsNoSlowUploadToItsShard` failed on other seeds: in 1 history of 40, and after the first repair in 1 of 300. A slow upload to a bucket had to be repeated. No data was at risk.

## Cause

The clean-up of a run raises that run's own fence, and else its shard's. It went to the shard's as soon as it lost one race, as against another node's clean-up of the same run, or read from a lagging server that the run was absent.

## Fix

It catches up first, and tries the run's own fence again for as long as the run exists, up to 20 times.

## Test

`WrongBucketTest.nodesThatCleanUpOneRunAtOnceLeaveItsShardAlone`, and the test above. The lagging read has no test of its own: only few seeds have it.

## Cost

One more write to the catalog for each clean-up of a run in a bucket. Not measured.

## Review

Only its two tests were run, in simulation, with `-Dseed=7700`, and passed. It was not tried on real nodes, nor without the fix.
