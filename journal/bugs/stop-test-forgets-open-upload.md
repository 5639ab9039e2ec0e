# The test of a stopping node forgot its open upload

## How it showed

`SchedulingRulesTest.aStoppingNodeFinishesTheChecksThatItHasBegunAndGivesTheOthersAway` failed on about one history in fifty: a stop took 15.8 s, and 14 s were allowed.

## Cause

The test was wrong. It allowed time for the checks that were begun, but a stopping node also finishes a begun upload, which has the core first.

## Fix

If an upload is open at the signal, the test allows 5.6 s more, which is that upload's cost on the slowest core. Otherwise its limit is as before.

## Test

It passed on 240 histories. With one begun check, the longest stop was 9.9 s without an open upload and 15.7 s with one.
That no job is begun after the signal is held by `aStoppingNodeLeavesNoJobBehindThatItHadNotBegun`.

## Cost

None.
