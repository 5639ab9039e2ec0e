# A stop finished a check that was only just admitted

## How it showed
`SchedulingRulesTest` allows a stopping node 14 s for each check that it has begun. Of seeds 0 to 290, the last took 16.6 s.

## Cause
An admitted check first counts its attempt in the catalog. A stop that came meanwhile waited for all of it, though nothing was computed yet.

## Fix
`JobDispatcher` looks again after that, takes the attempt back, and the check moves with those that wait.

## Test
`SchedulingRulesTest.aCheckThatWasOnlyJustAdmittedKeepsNoStoppingNode` stops the node at that very moment. Without the fix the stop takes 8 to 12 s.
No stop took too long on seeds 0 to 899 of the first history. One [failed otherwise](slowest-nodes-miss-a-stops-limit.md).

## Cost
One more write to the catalog in that case.

## Review

Only read. The withdrawn job keeps its claim and is no longer under way, so the stop's next round gives it away. Nothing was found.
