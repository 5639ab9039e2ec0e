# A slow leader stalls the cluster

## How it showed

Five one-core nodes took 45 small runs a second. With the leader at 9% of a core, 1.8 were decided, and the slowest 1% waited 59 s instead of 1.5 (P87). An ordinary node as slow cost almost nothing. No answer was wrong.

## Cause

A term ended only with its ZooKeeper session, which a few milliseconds in every hundred keep alive.

## Fix

Slow counts as dead (`SlowLeaderCheck`). While its blocks take 200 ms or more, the leader times a `PaceProbe`: one read of the bucket, and 100 naps of 1 ms. If that takes a second, the other keepers time the same.
It steps down if one of them needs at most a third of its time, twice in a row. That also mends [the leader that is cut off from its bucket](leader-cut-off-from-bucket-stalls-writes.md).

An earlier race [unseated leader after leader](slow-puts-keep-every-leader-from-starting.md), so this one has a bound that rests on no measurement. A keeper that has stepped down neither does so again, nor counts as quick, for ten minutes. It is also the last to stand for election.
So three keepers hand over at most twice in ten minutes, unless they are restarted. The rule never acts before a leader has begun to serve.

| simulated, 20 histories each | changes of leader |
| --- | --- |
| the leader runs for 4 ms in every 100 | one within 6 s, and it does not lead in the next 70 s |
| the bucket answers the leader after 30 s | one, and the waiting write succeeds |
| every node runs for 4 ms between random pauses of up to 200 ms, for two minutes | none |
| the bucket answers everybody after 1.7 s | none |
| whoever leads is slow, for nine minutes | two |

Real nodes were tried once each, on a busy machine. Of three, a leader that ran for 4 ms in every 100 stepped down within 4 s, and the slowest upload meanwhile took 0.9 s.
Five at 22 runs a second decided 966 of 967 in the 45 s of that fault. The first case, of 45 runs a second on one-core nodes, was not repeated.

The first threshold for a block was 400 ms. It missed the starved leader of the simulation, where work costs no time and only each wake-up is late.
The simulated ZooKeeper looks at a session only at intervals, and so took a starved node for a dead one: the first test passed for that reason. A starved node now pings it.

## Test

`SlowLeaderTest`. Its first and last cases failed without the fix.

## Cost

A leader with slow blocks makes one more read of the bucket every two seconds.

## Not covered

The probe has no sync and no put. So a leader stays whose disk alone is slow, or whose puts alone hang. A machine that throttles only a busy process may let the naps through in a quiet moment.
