# A stop waits for an upload that a slower peer is reading

Status: open. It costs only time. No fix has been tried.

## How it showed
`SchedulingRulesTest` allows a stopping node 14 s for each check that it has begun. Of seeds 0 to 599 (less 193 to 199), 192 took 14.3 s.

## Cause
In the history that was traced, an earlier one, the node had passed an upload on, and `Handover` waits up to 22 s for every open upload. Seed 192 itself was not traced.

## Fix
None yet. For a while the test excused that wait. That was not as strict, so it has its limit back. Left to try: let the client go with a 503 once the node's own work is done, and some seconds have passed.

## Test
`SchedulingRulesTest.anUploadThatWasPassedOnKeepsNoStoppingNodeLongerThanItsChecks`, expected to fail.
