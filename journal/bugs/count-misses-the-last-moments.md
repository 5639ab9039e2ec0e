# count-misses-the-last-moments

Status: open

## How it showed

In simulation, with a bucket, and only for what was acknowledged since its count last went up, which is every 2 s.

- A copy of the bucket that lacks only such objects passes for it, if all nodes are stopped and pointed there. The sweep reports the runs that it lacks, and the original has them.
- A catalog that has lost only such records is not known to be behind. It shows their batches without them until the sweep, which now begins with each session, has found them. A suite's edit may stay lost until the rebuild.

## Cause

[The count](bucket-copy-passes-for-the-store.md) is the same before and after such a write.

## Fix

Raising the count before each acknowledgement was tried, and made both tests pass. But of 300 uploads by 60 clients, 3 were refused, against none before, and the count went up by about 180 a second, while only 10 old numbers a second
are deleted. So it was taken back. What is left to try: writers that share one number, and a trimming that keeps up.

## Test

`OpenBugsTest`, two cases, expected to fail. For the sweep, `MissingRunsTest.theSweepMissesARunOfTheLastMomentWhichTheBucketsCountDoesNotShow`.

## Cost

A coordinator sweeps in each new session, and reads the manifests of the runs that are set aside once more. Not measured.
