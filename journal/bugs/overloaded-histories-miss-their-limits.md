# Under overload, a few simulated histories missed their tests' limits on time

## How it showed

On seeds beyond those that the build plays. No job was lost, and no answer was wrong.

- `SchedulerTest.workWithoutCheckpointsEnds…`: three of seeds 0 to 3999, the first 1647, ended after 20, 23 and 73 minutes, where 20 are allowed.
- `SchedulingRulesTest.aStoppingNodeFinishes…`: on seed 113, and after other changes on 268, a run waited 122 s, where 120 are allowed.

## Cause

In the first, validating uploads alone filled the one core, and went before any check. So a first check need never have ended.

In the second, traced on seed 268, the three nodes that stayed were all slow, and busy without a break for 103 s. The first to be done waited 4 s for an upload of its own before it stole the last waiting check.
It took that just as its owner became free, and had to fetch and read the run again.

## Fix

A first check that has waited for two minutes gets every fourth slice of the uploads' time before any validation (`CoreAllocator`). A thief that has been busy for a minute steals at once (`JobStealer`).
The tests' limits are as they were.

## Test

`SchedulerTest.aFirstCheckEndsThoughValidationAloneFillsTheCore` and `JobStealerTest.butNotByAThiefThatComesOutOfABurst`.
`SchedulingRulesTest` still plays the two seeds, but their histories have shifted, and now pass without the fix too.
Seeds 0 to 3999 of the first pass. In 400 histories of the second, the longest wait was 110 s; in 400 others before the fix it was 123 s.
Three of the slowest nodes are busy for nearly all of the 120 s, so a rare history may still pass that.

## Cost

On a node whose checks are two minutes late, validating takes up to a third longer. After a burst a run may be read once more. Neither was measured on real nodes.

## Review

With both fixes taken out, the two tests that are named first fail, on their seeds as they are. The stop's own test can't show the second: in 300 histories its longest wait was 115 s without the fixes, and 113 s with them.
Those were played before [a seed determined its history](histories-differ-between-runs.md). Afterwards, seeds 0 to 399 all kept the limit of 120 s, the closest with 119.1 s; the three nodes that stayed had then computed for 101 to 117 s.
So a change that shifts the histories may still meet one that is beyond the nodes' capacity. The limit is as it was.
