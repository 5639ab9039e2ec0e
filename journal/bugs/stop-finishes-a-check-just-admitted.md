# A stop finishes a check that was only just admitted

Status: open. It costs only time. No fix has been tried.

## How it showed
`SchedulingRulesTest` allows a stopping node 14 s for each check that it has begun. Of seeds 0 to 290, the last took 16.6 s.

## Cause
The node had no open upload. It had admitted two first checks, and finished both. The test counted one, since the other showed no progress yet.

## Fix
None yet. Left to try: give such a check away with those that wait.

## Test
`SchedulingRulesTest.aCheckThatWasOnlyJustAdmittedKeepsNoStoppingNode`, expected to fail while that seed has this history.

## Cost
None.
