# preempted-check-waits-five-minutes

## How it showed

On a saturated node five runs waited 319 to 327 s, while newer ones took about 20 s.

## Cause

A first check whose trace had been dropped from memory let every newer run pass for five minutes.

## Fix

It lets them pass for 30 s. Whether this was also the cause of the 298 s in docs/performance.md has not been shown.

## Test

`JobQueueTest`, on the line itself. The simulated runs are too small for their traces ever to be dropped, so no simulated night shows it.

## Cost

On a node whose line is longer than 30 s, more runs are parsed twice, which at worst is about a third more work for each; not measured.

## Review

The code and its tests were read, and nothing was found. No new case was run.
