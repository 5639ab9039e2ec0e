# A suite's own turns cut up a protected job

## How it showed

In the audit's race of seed 38101, a check of two questions took 275 s where 180 are allowed. The checker's search of about 30 s, which has no checkpoints, was begun ten times.
Twice the job was [protected](long-job-restarts-for-ever.md), and its own turn of 30 s ended the search just before its end.

## Cause

Protection kept other work away, but the job's long questions still took turns with each other. On each new node those began at 30 s again.

## Fix

No turn ends while the job is protected (`JobAttempt`). A question that has never been tried still gets its chance at once.

## Test

`EveryJobEndsTest.aProtectedJobIsNotCutOffByTheTurnsOfItsOwnQuestions`. The audit of that seed was not repeated.

## Cost

A protected job's other long questions wait for up to a minute, or twice what it has lost. Without protection, turns double as before: a stretch of W loses less than 2 W to them,
and one of 31 s is begun twice. Not measured on real nodes.

## Review

Only its test was run, in simulation, with `-Dseed=7700`, and passed. It was not tried on real nodes, nor without the fix.
