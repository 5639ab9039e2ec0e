# restarts-set-job-aside

## How it showed

Five orderly restarts set a sound job aside as "its node died each time".

## Cause

An attempt is counted as it begins, and one that the handover had stopped was not excused.

## Fix

It is excused now, also one that was only just beginning, and the handover waits until that is recorded.

## Test

`StrandedJobsTest.anOrderlyStopDoesNotCountAgainstAJob`.

## Cost

One more transaction for each job that is under way when a node stops. An attempt that does not stop within 3 s still counts.

## Review

The code was read, and `StrandedJobsTest` played on 25 other seeds. Nothing broke.
