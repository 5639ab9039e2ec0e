# retry-waits-out-old-back-off

## How it showed

The check of a new run waited out the pause, of up to 64 minutes, of a set-aside job that had had its name.

## Cause

The dispatcher slept through the pause while it held the job by its name.

## Fix

It reads the claim every 3 s, and lets go of the job as soon as that has changed or gone. That also covers a check that is cancelled and asked again.

Since [the one queue](../one-queue.md) the pause is the leader's, and belongs to the job. The script could not set up while a run whose first job killed its node stayed unvalidated, and so hidden; [that is mended](../awaited-jobs.md).

## Test

`StrandedJobsTest.aNewJobDoesNotSitOutThePauseOfOneThatHadItsName`.

## Cost

One read every 3 s for each job that is set aside. The new job may wait 3 s.

## Review

The code was read, and `StrandedJobsTest` played on 25 other seeds. Nothing broke.
