# An upload under a taken name waited behind protected work, while peers were idle

## How it showed

In the audit's race of seed 38101, three of five small nodes each had a protected check. Of 216 uploads to names that had runs, 183 timed out there, and all to fresh names were acknowledged.

## Cause

Only a first upload was passed on. One with other bytes than the stored run's must be read too, and waited for [protected](long-job-restarts-for-ever.md) memory.

## Fix

`UploadRouter.repeat` passes it on if it would not fit beside protected work. A peer that finds the name taken compares the logs without validating them first.

## Test

`TakenNameTest`. The audit of that seed was not repeated.

## Cost

A transfer for each such upload, and a read of the run's record for each that a peer takes.

## Review

The code was read, and `TakenNameTest` played on 15 other seeds. Repeated and conflicting uploads got 200 and 409 beside a node of 1.0 and of 2.0, though with no protected work. Nothing broke.
