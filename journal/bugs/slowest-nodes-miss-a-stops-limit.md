# After a stop, the slowest nodes take a little too long over a burst

Status: fixed in 3.0. It cost only time.

## How it showed
`SchedulingRulesTest` allows a run 120 s. Of seeds 0 to 899 of the stop's history, 486 took 121.2 s.

## Cause
The three nodes that stayed were 1.36 to 1.58 times as slow as usual, and had work nearly to the end. With all four between 1.5 and 1.6, 40 histories took from 113.5 to 122.1 s, and six passed the limit.
In 486 the stop also gave up a first check, whose question counted as long at that moment. But three of those six came after stops of 12 s or more, so waiting for such a check would not be enough.

That was half of it. The last jobs were also stolen just before their owners came free, and the thief had to read the run again.

## Fix
The former owner assists the thief, and a stop waits for a first check until its question has had three short phases. [The journal](../dealing-out-jobs.md#the-end-of-a-burst) has the figures.

## Test
`SchedulingRulesTest.theSlowestNodesAlsoDecideABurstInTimeAfterAStop`, with its limit and seeds unchanged. The worst of 200 such histories took 117.2 s.

## Cost
A stop may wait longer for a question that proves long, within its 22 s.
