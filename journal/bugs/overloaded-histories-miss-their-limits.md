# Under overload, a few simulated histories miss their tests' limits on time

Status: open

## How it showed

On seeds beyond those that the build plays. No job was lost, and no answer was wrong.

- `SchedulerTest.workWithoutCheckpointsEnds…`: three of seeds 0 to 3999, the first 1647, end after 20, 23 and 73 minutes, where 20 are allowed.
- `SchedulingRulesTest.aStoppingNodeFinishes…`: seeds 0 to 112 pass, and on 113 a run waits 122.6 s, where 120 are allowed. Later seeds were not played.

## Cause

In the first, validating uploads alone takes 95 to 109% of the one core, and goes before any check. The second was not traced. It appeared when a stopping node
came to end its begun validations, which are then done again on another busy node.

## Fix

Not attempted yet. The limits are as they were.

## Test

`SchedulerTest.aFirstCheckEndsThoughValidationAloneFillsTheCore` and `SchedulingRulesTest.aRunWhoseValidationAStopHasEndedWaitsNoLongerThanOthers`, which are
expected to fail.
