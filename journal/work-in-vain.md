# Work in vain, outside the peaks

**Problem.** Without its hard peaks a suite still takes 15 to 40 s, cold, and a warm night of payments needs 0.9 s less a run. I profiled nine suites by question, by method and by allocation, and timed every rule that gave no answer.

**Result.** These changes save about 1.5 s on Sluice, 5 on the exchange and 6 on the edge cache. Those are estimates, from adding up the questions below. **Payments gains nothing.**
The same run took up to 1.7 times as long from one minute to the next, so trust the steps, and only large differences in seconds.

## Each change by itself

Steps are in millions. Seconds are a profile's samples in the code that was changed, cold, from one profile before and one after.

| change | question | before | after |
| --- | --- | --- | --- |
| a join's short turn has 8 million steps for cases that are split by over six processes | the cache's `acks_overcounted` | 195 | 26 |
| | its `more_copies_than_leases` | 160 | 94 |
| | Sluice with bugs: `escrow_minted_for_a_merchant`; `cache_most_copies` | 114; 83 | 48; 14 |
| the checker's `Handovers` take any number of holders, by one label for all their ends | the cache's `edges_disagree` | 158 | 20 |
| a row without partners offers nothing, where it had borrowed its neighbour's bounds | the exchange's `queue_jumped` | 143 | 50 |
| a witness about pairs of messages is minimized by the join | `slow_order` and `order_burst` | 2.2 s | 0.3 s |
| and is confirmed by it after 2 steps an event, not 10 | the queue's `p99_latency`; the quorum store's `repair_missed` | 56; 16 | 39; **33** |
| the evaluator lists a process's keys once at each cut | minimizing `rush_on_a_symbol`, which now finds its tipping event | 1.4 s | 0.4 s |
| a `for` keeps its bindings in a hash set, and tests them without streams | `each_order_is_worked` | 2.9 s | 1.5 s |
| and both joins drop the cases that one schedule misses, since those hold no bottleneck | the block store's `each_sealed_block_is_whole` | 8.3 s | 7.1 s |
| intervals try the first end against the last start before they sort | `must_keep_traders_busy` | 1.3 s | 0.1 s |
| and ask the timeline before they explore a future | `cutoff_everybody_pauses`; `must_complete` | 7; 28 | 2; 20 |
| the launcher's training run has peaks, windows, `for` and `finally` | classes that a check of Sluice must load or make | 1,610 | 1,052 |

**Why six processes.** Of the joins that took over 8 million steps, none that ended split a case by more than four. Those that failed mostly passed six in their first tenth, and then spent up to 180 million steps more.

## A wrong first version

It left a join 3 million steps in all, once one case was that wide. Statuses, values and confirmations were all as before. Only comparing each question's steps showed that Sluice's `escrow_least_headroom` had gone from 9 million to 1,492,
and that another question had a later witness, and so another key. One wide case says nothing about the narrow ones after it. Now only the wide ones count, and both questions are as they were. **Compare steps and reasons, not only verdicts.**

## What gained too little

| tried | found |
| --- | --- |
| not writing out the keys that read as 0 only while they are absent | 79 to 65 million steps for `rush_on_a_symbol`, and no time that showed |
| the checker's audit of timestamps, and its labels under a skew, a slab of time after another | 0.44 to 0.33 s on Sluice, for 25 lines of trusted code |
| the join in the minimizer, with its usual third of the steps | it ran out, and the loops then started again. It gets two thirds |

The first two are in [`small-gains.patch`](trials/work-in-vain/small-gains.patch), with one allocation less in the evaluator's loops.

## Planted bugs

| bug | caught by |
| --- | --- |
| `Handovers`: the label of all ends is two too low, or their least; one end's label is one too low; a row that is there from the start follows anything | `SkippedPairsTest` |
| `PartnerBounds`: some rows with partners count as alone; `Summary` empties a zone that has partners | the same |
| the timeline orders a start and an end of one tick | `DetectorTest` |
| an earlier state gets the keys of the cut | `CutEvaluatorTest` |
| the engine drops the cases that the schedule passes; wide cases have no limit | `WorkInVainTest` |

`SkippedPairsTest` misses one: `Handovers` taking a test as passed once it has none left. Its runs never need eight tests a row.
Leaving the ticks out of the checker's schedule only makes it slower, and no test sees that.

## Did bounding the free work cost anything?

No. The allowances for warnings and for `distinct` are counted outside the joins' loops. On payments, each question takes the same steps as in 4.0, and three cold runs of each took 20.2, 19.2 and 19.5 s in 4.0, and 20.5, 19.4 and 18.0 after.

## What stands in the way

A warm run of payments as column logs took 1.0 s to read and 4.6 s to answer here, against [a limit of 0.44](suite-floor.md) for the questions. No method has over 2% of that, and no question over 13%.
Its joins read each row about once. About a fifth is building orders, clocks and tables that several questions share, once on each side. It allocates 1.8 GB, with no site over 6%.

| still dear, cold | s | would need |
| --- | --- | --- |
| an aggregate over a key's holders that bounds do not settle, of which Sluice and the block store have several | 0.3 to 7 each | fewer cases. Each costs 20 to 30 ns a step, in misses of the cache and in copying columns |
| the spread of a value over all processes | 2 | a bound on the least value by tick, on both sides |
| a count in a window of time | 0.8 to 2 | prefix sums in a band, on both sides |
| a percentile over pairs | 1 | a join that lists each row once, in the checker |
| the engine's side of "copies disagree" | 0.8 | turns by value, as the checker has |
| the first question under a skew | 0.8 to 1.2 | |
| reading; the quick compiler | 2.6; 2.8 | |
