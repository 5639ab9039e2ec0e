# Bands and turns: one key's rows are ordered once

The dearest questions of six suites paired the rows of one key, where sorting them once would do. Both opinions now sort, each with its own code.
That removed several cliffs and more than halved the ledger's time. It did little for suites that had no such question, and **the bars for whole suites were missed**.

## Whole suites

`bench/SuiteCosts.java` gives the CPU time of each question, engine and checker together, without parsing. These runs have 512 processes and 2 million events, and seeds that nothing was tuned on.
3.1 and this code took three turns each, and the figures are medians of the second round in one JVM. The machine had more work than cores, so one build's turns differ by up to a quarter. Steps are exact.

| suite | 3.1, s | now, s | times as fast | the same in a cold JVM | with bugs, one turn | 3.1, M steps | now |
| --- | --- | --- | --- | --- | --- | --- | --- |
| payments | 4.3 | 4.9 | 0.87 | 0.95 | 0.81 | 689 | 701 |
| Tollgate | 6.7 | 6.3 | 1.06 | 0.96 | 1.24 | 916 | 916 |
| the ledger | 11.2 | 4.5 | 2.46 | 1.94 | 1.40 | 1,774 | 862 |
| fulfilment | 12.9 | 10.7 | 1.20 | 1.06 | 1.14 | 2,390 | 2,216 |
| message queue | 9.0 | 6.7 | 1.34 | 1.02 | 1.19 | 1,343 | 1,303 |
| quorum store | 6.6 | 6.0 | 1.09 | 0.95 | 1.16 | 954 | 887 |
| geometric mean | | | **1.26** | 1.11 | 1.14 | | |

The bars were 1.6 for the mean, 1.4 for payments, and no slower with bugs. The runs with bugs were used in tuning. Payments' best turns were equal, at 4.2 s, and most of its loss is in questions whose steps did not change.
So it is probably noise, but that was not shown. Its one sure loss is `conflicting_prepares`, from 3.3 to 7.0 M steps and by about 50 ms.

Of 499 new respellings, on runs of 100,000 events of these six, `bench/spellings.py` found 498 fine. It lets anything under 1 s pass, so at that size it finds only cliffs.
The other was `invalid`: the ledger's write skew, as a `count` over four loops. The cause was not looked for.

## What each change gains

Steps are in millions, engine + checker.

| change | engine; checker | question | before | after |
| --- | --- | --- | --- | --- |
| bands | `BandScan`; `OrderedRows` | the ledger's q17 | 36 + 81 | 13 + 42 |
| | | `two_leases_one_worker` | 36 + 64 | 15 + 23 |
| | | `stale_read_causal` | 14 + 53 | 8 + 31 |
| bands, then turns | `Turns`; `Handovers` | two holders of a lock | 35 + 96 | 10 + 14 |
| turns | | the ledger's q09, with bugs | 336 + 425 | 0.2 + 0.2 |
| pieces | `PieceFilter`; `FinerRows` | `busy_past_deadline` | 67 + 144 | 37 + 57 |
| a sure member bounds a maximum | both | etcd, silent while down | 301 + 293 | 29 + 62 |
| the nearest member | `ScalarInequality`; `Requirements` | etcd, the longest gap between answers | `incomplete`, 8 s | 0.5 s |
| sorted members | `SortedAggregate`; `RankedMembers` | etcd, a percentile by a self-join | `incomplete`, 13 s | 1.3 s |
| a graph's outline | `Outline`; `TimedEdges` | strict serializability of a million transactions | `incomplete` | confirmed, 20 s |
| a `for`'s bindings by a join | the checker | a long `for` on Tollgate | not confirmed, 16 s | confirmed, 2.2 s |
| a dear test early or late, by counted steps | `OptionalFilter` | Raft's leader completeness, 1.2 million events | `incomplete`, 62 s | confirmed, 308 + 1,567 |

The last row was measured before the last changes to the checker. The fullest inbox, the least headroom of any key, and log matching as "equal at j, and different before" took 0.3 to 2.4 s on payments, and were left alone.

## Where the time is now

The profile is flat. Over the six suites the checker has 47% and the engine 45%. The engine's tables are 7%, setting up a skew 5%, flows 4.5%, and reasons, induction and binding 4% each.
On runs with bugs, reasons and minimising are 19%. So no one change gives 1.6.

## Wrong guesses

- Walking the run's order in place was not the cure for a million transactions. A row that needs two events had become two edges, and most rows are on no cycle.
- A first bound for `not before` was unsound for an event compared with itself. The fuzzer found it.
- Counting the steps of a dear test's first batch counts the building of its tables, and so put it last where it should be first.
- A radix sort in setting up a skew, and sorting small boxes by rank, gained nothing that the noise let one see.

## How it was checked

Each shortcut has a shape in `RandomNestedQueries`, which both opinions answer against brute force. Of 17 bugs planted by hand, those tests catch 15.
They miss two, because no random run of a size that brute force can take was found to reach that code: the engine's `PieceFilter`, and the checker's nearest member.
The second of these bugs makes etcd's longest gap `incomplete`, since the opinions then differ. Both need a test of their own.
`CheckerBugsTest` planted 2,211 bugs in the checker's joins and changed graph classes. One escaped, and its false claim is now kept.

## Next, in order

[Repayment](repayment.md) and [the flat profile](flat-profile.md) say what came of these.

1. Sums for each key. In the stream processor, `sink_ahead_of_sources` (27 s), `group_never_exceeds` (24 s) and `sink_ahead_of_state` (8 s) spend most of that in moving a box across the run, in `TickBox` and `ShrinkingBox`.
   It seems to be once for each key. A sweep for all keys together, with the sums as weights on events, might make it once.
2. Counts of the holders of a key, as in `count(d.map[k] …)`, cost 600 to 1,000 ns a row.
3. Not begun: order by claims and one sweep; laws as weights on events; a flow's certificate checked directly; the engine's join order by counted steps.
4. The fourth disjunct of Raft's leader completeness costs the checker about 700 M steps, as its inner `any` is pulled out.
5. Minimising a witness, and the checker on `scheduler_flooded` and `committed_logs_differ`.
