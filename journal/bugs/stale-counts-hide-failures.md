# A node went on showing counts without the failures

## How it showed

Five late runs were checked and failed. A node that had counted the batch before still said `failed: 0`, for up to two hours.

## Cause

`BatchHistory` took "nothing is running" for "finished", and knew a batch only by its numbers of runs.

## Fix

Counts are reused only if counting again would read the same. The session and the last transaction that changed the batch's members must be the same, and each
check that was missing or not final is read again and must have its old version.

## Test

`BatchHistoryTest`: a run that is checked later, a check that is resumed, a question that is tried again, and other logs under a deleted name.

## Cost

Reusing counts reads 18 znodes, and each check that is not final. For a finished batch of 5,000 runs that took 9 ms, and 7 ms before.

## Review

It was part of [the random histories](digest-omits-a-suite.md#review), which read digests and issues between their calls. Nothing broke.
