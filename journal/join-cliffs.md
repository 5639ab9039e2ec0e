# Joins that listed all pairs

Three kinds of question ended `incomplete` on ordinary runs, though each needs little more than a sort. In each, the test that rules out nearly all tuples came
after the tuples had been listed. All figures are counted steps, engine + checker, so they do not depend on the machine, which was busy.

## What each change gains

Each column adds one change to the one before. No change moved a row other than its own.

| question | events | before | early aggregates | running aggregates | partners |
| --- | --- | --- | --- | --- | --- |
| a lost record, spelt `any(r.offset > s.offset …)` | 325,000 | `incomplete` after 1,881 M | **9.3 + 3.2 M** | | |
| the same with `max`, for comparison | 325,000 | 7.2 + 13.8 M | | | |
| no send after a crash until the restart, by `history` | 810,000 | `incomplete` | | **58 + 57 M** | |
| the same, by `events` and names | 810,000 | `incomplete` after 3,323 M | | **58 + 57 M** | |
| the same, by two maxima | 810,000 | `incomplete` after 3,323 M | | **223 + 190 M** | |
| a queue's order | 24,000 | `incomplete` after 1,417 M | | | **0.9 + 7.7 M** |
| a ledger's "not in timestamp order" | 302,000 | 31 + 51 M | | | **5.2 + 11.6 M** |

The crashes are those of etcd's Raft under a simulator. On new seeds with 128 processes, the other 232 questions of payments, the ledger and the three suites of
`bench/systems` take exactly the steps that they took before, in both opinions. Those runs were healthy; so was a run of etcd, on which the Raft suite's steps did not change either. Full-size runs and runs with bugs were not compared.

## Aggregates before the fan-out

`any(not any(… s …) and any(r.offset > s.offset …) for s …)` becomes one join of `s` and `r`. The engine tested aggregates last, so it evaluated the one about `s` for each pair.
The checker always tests a conjunct as soon as its names are bound, and needed no change.

| option | why or why not |
| --- | --- |
| rewrite `any(r.x > s.x)` to a `max` | mends one spelling. Two inequalities, or a `before`, would stay quadratic |
| always test early | in a healthy run the next probe often drops every case by a summary, and the aggregate is then never evaluated |
| **test early once the counts say so** | `EarlyAggregates` begins when more than two tuples have reached the last stage for each case. It passes cases on in slices that double, since one batch of 256 can make millions of tuples |

The order of names halves its estimate after such a test, only so that `s` comes before `r` when all else is equal.

## Aggregates over one process's past

"No restart between the crash and this send" was an inner join for each pair of a crash and a later send. Summaries can't see into an aggregate, so none was dropped.
But it only asks whether the last restart up to the send is after the crash, and that is a value of the sender's state. `RunningAggregates` in the engine and `PrefixFolds`
in the checker rewrite it so. What is left is a band between two inequalities, which zones prune.

Evaluating aggregates on a zone's intervals would be more general. It was not built, because a zone does not tell which members the cut has. Along one process, it has all states before one that it has.

The rewriting comes after the query has been routed, so it sends no question to other rules than before. It leaves out sums other than counts, conditions on maps, and two inequalities with outer values.
A variable that says "down" is still far cheaper: 19,000 steps. Two maxima cost 3.6 times the best of the other spellings; the comparison is split into several joins.

## Partners

"`a` went in before `b`, and `y` came out before `x`" binds `a`, `x`, `b`, `y`. Half of all `b` pass the first test, and the second needs `y`. A table of pairs `(b, y)` would do, but every
operator assumes one member in a row. So a zone of `b` instead gets the bounds of its rows' buckets in the next join (`Lookahead`, `PartnerBounds`), and the existing zone test does the rest.
A row with no partner borrows its neighbour's bounds: any are sound for it, and an empty interval is not one that the operators accept. It looks only one step ahead.

## How they are checked

`RandomNestedQueries` makes these shapes and near misses, for `JoinSolverTest` and `JoinCheckerTest` to compare with brute force. `CostlySpellingsTest` bounds the growth of both opinions' steps.

Eleven bugs were planted by hand. At first the tests missed all three in the engine's slices and partners: with many matches, `any` hides the loss of one. They now mostly ask for the parity of a count, and catch ten.
The last drops the checker's guard for "strictly before state 0". It seems harmless: a `history` brings its own bound first, and `events` has no state 0.
`CheckerBugsTest` found one bug in `PrefixTables` that only a fresh claim showed, and that claim is now kept. Its claims do not reach `PartnerBounds`, so only `JoinCheckerTest` guards that.

## The dearest questions that are left

Steps of both opinions for each event of the run, on the five suites above. The median of 233 questions is 5. The floor here is one step for each event; a floor by the rows that a question reads would be lower, and nothing counts those yet.

| suite | question | engine, M | checker, M | for each event |
| --- | --- | --- | --- | --- |
| etcd | "until", by two maxima | 223 | 190 | 511 |
| a queue | its order | 0.9 | 7.7 | 360 |
| etcd | "until", otherwise | 58 | 57 | 142 |
| message queue | `committed_logs_differ` | 3.0 | 11.6 | 72 |
| ledger | two holders of a lock | 5.3 | 13.7 | 63 |
| ledger | not in timestamp order | 5.2 | 11.6 | 56 |
| quorum store | `hot_key_crowd` | 6.2 | 3.8 | 51 |
| fulfilment | `two_leases_one_worker` | 3.6 | 5.5 | 46 |
| message queue | `processed_out_of_order` | 2.7 | 5.5 | 41 |
| message queue | `p99_latency` | 0.8 | 7.4 | 41 |

Over the five suites the checker takes 348 M steps and the engine 160 M.

## Next

[Bands and turns](bands-and-turns.md) has what followed, and what is left. Running aggregates for each key of a map, and for the states after a given one, are not begun.
