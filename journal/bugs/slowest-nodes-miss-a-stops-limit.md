# After a stop, the slowest nodes take a little too long over a burst

Status: open. It costs only time.

## How it showed
`SchedulingRulesTest` allows a run 120 s. Of seeds 0 to 899 of the stop's history, 486 took 121.2 s.

## Cause
The three nodes that stayed were 1.36 to 1.58 times as slow as usual, and had work nearly to the end. With all four between 1.5 and 1.6, 40 histories took from 113.5 to 122.1 s, and six passed the limit.
In 486 the stop also gave up a first check, whose question counted as long at that moment. But three of those six came after stops of 12 s or more, so waiting for such a check would not be enough.

## Fix
None. What else these nodes do is to replace the copies of the one that has left, which must not wait longer.

## Test
`SchedulingRulesTest.theSlowestNodesAlsoDecideABurstInTimeAfterAStop`, which is expected to fail.

## Cost
None.
