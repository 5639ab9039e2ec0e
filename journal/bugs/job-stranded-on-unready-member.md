# job-stranded-on-unready-member

## How it showed

A node that could never become ready was given a job, which stayed `queued` while three others were idle.

## Cause

A node is a member before its dispatcher starts. Takeover moves jobs only from nodes that are gone, and thieves ignored a queue of one.

## Fix

From 5 s after its start until its dispatcher runs, a node passes on every job that it is given (`JobTakeover.passOnJobsUntil`), whatever keeps it from being ready,
and only to nodes that bid for work, so two such nodes don't pass a job to and fro. That needs no idle thief. An idle node also looks at one queue of one every 4 s, and takes
the job if its owner says twice in a row that it is in line. That covers a job that waits for memory, and an unready node of 54240ace.

## Test

`StrandedJobsTest.membersThatNeverBecomeReadyPassTheirJobsOn` and `aNodesOnlyJobIsTakenIfItWaitsForMemory`.

## Cost

A job that is given to such a node waits about half a second more. An idle node makes a few more reads and one call every 4 s.

## Review

The code was read, and `StrandedJobsTest` played on 25 other seeds. Nothing broke.
