# The checker's time, a second try

**Problem.** After [the first try](checker-speed.md) the checker still took 22% of a payments or Tollgate run on a node. The aims were half its time again, and no more lines.

**Result. Both were missed.** It takes 0.65 to 0.94 of what it did, and 0.36 on a system that it had not met before. These changes added about 490 lines.

## Figures

CPU seconds of the checker's thread for a whole suite, at 2 million events, on one core with a node's flags. Old (88a119a0) and new took turns question by question in one warm
process, on the old engine's proofs and on a seed that nothing was tuned on. The machine had a load of 60 on 32 cores, so use the ratios, which are of each question's best round.
The chunk store was written blind, but I then tuned on another seed of it.

| | old | new | ratio | MB kept at the end |
| --- | --- | --- | --- | --- |
| payments | 1.98, 1.99, 1.93 | 1.90, 1.70, 1.69 | 0.89 | 283 to 241 |
| Tollgate | 3.34, 3.52, 3.74 | 2.69, 3.28, 3.27 | 0.82 | 413 to 352 |
| payments with bugs | 0.86, 0.84, 0.80 | 0.77, 0.75, 0.68 | 0.83 | |
| Tollgate with bugs | 1.85, 2.17, 2.37 | 1.71, 2.08, 2.18 | 0.93 | |
| queue | 4.6, 6.2, 5.1 | 3.3, 4.9, 3.1 | 0.65 | 212 to 192 |
| quorum | 2.9, 2.9, 2.5 | 2.7, 2.6, 2.5 | 0.94 | |
| fulfilment | 6.1, 5.6, 6.6 | 4.6, 4.6, 5.4 | 0.80 | |
| a chunk store | 9.0, 8.4, 11.9 | 3.5, 3.1, 3.8 | 0.36 | |

A `check` saves a little more, since it now evaluates a witness at an end of the run once, and not twice.

## What helped

Steps are in millions, and don't depend on the machine. Times are in ms, from the runs above, so they include the other changes.

| change | question | steps | time |
| --- | --- | --- | --- |
| receipts are followed back for up to six hops, once exact tests have often found an order that way | `commit_past_the_watermark` | 51 to 7 | 495 to 39 |
| | `phantom_record` | 66 to 32 | 345 to 172 |
| | `acked_on_fewer_than_three` | 493 to 179 | |
| a range is halved first where its key is removed for good | the same | 179 to 53 | 5,180 to 679 |
| a short range is cut at all its changes, where halving would get there anyway | `committed_on_quorum` | 56 to 35 | 193 to 125 |
| an induction evaluates an addend once for most events, not three times, and an event inherits the past of the one before | `q35` | 254 to 190 | 979 to 658 |
| a sum of entries does not ask whether the key is there; many locals of one process are added by one sort | `dirty_accounting` | 100 to 41 | 550 to 155 |
| a map's table sorts only the changes that are steps; a variable's tests a column at a time | all of payments and Tollgate | | 747 to 384 |
| a map with long series gets an index by state, as variables have | `committed_logs_differ` | | 459 to 300 |
| a range is not narrowed by those that it has just narrowed | `busy_past_deadline` | | 1,010 to 846 |
| `before` along one process, without branches | `channels_are_fifo` | | 1,596 to 945 |
| a slow witness goes to the join after 10 steps an event, not 40 | `p99_latency` | 82 to 56 | 466 to 93 |
| a witness takes a map's own key by its number | `q53` | | 162 to 55 |

The hops cost `two_writers` 100 to 180 ms, since it learns to take them and gains nothing.

## What did not

| tried | found |
| --- | --- |
| resting the narrowing by chains after a batch in which it moved little | `busy_past_deadline` went from 147 to 376 million steps. One batch says nothing of the next in a halving |
| cutting the ranges of both names of a pair | `processed_out_of_order` 64 to 87: each piece of one meets each of the other. Only one name is cut, and that still costs `committed_logs_differ` a tenth |
| asking for one find in 32 quick tests before hops become usual | `acked_on_fewer_than_three` never learnt, and took 819. Without the hops it makes so many tests that its finds look rare |
| a batch's hops in step, so that their misses overlap | 9% on the four questions that hop most, within the noise, for 55 lines |
| putting first the conjunct that drops most rows for its steps | up to 12% of the steps of a few dear questions, and nothing on payments or Tollgate |
| zones of four parts, not eight | within 6% on each suite, either way |
| asking the chains for a whole batch whether a state is reached | `q44` 16 to 23, and no quicker |

**The wrong guess** was that payments still had work to leave out. Counting the rows at each operator showed that its joins look at each change or message about once, at 15 to 180 ns a row.
No question has over a ninth of its time, and no method over 4%. Labels or clocks from the engine would need a pass with the same cache misses to be believed, so I did not build that.
Nor is a law checked without being written out: an addend takes 2 µs, spread over a dozen methods.

## A false claim that it confirmed

Grounding took the first conjunct `seq(s) <= …` for the end of `history(p)`, since the translator puts that first. Then the normal forms began to merge two opposite bounds into an equation.
With the filter `seq(s) >= seq(p) and seq(s) <= seq(q)`, the first one left was about another process, and a forged `never_held` was confirmed in full. No release had this.
The end is now known by what it says, and not by its place.

I found it by asking of each cast and each "the first" what the normal forms could do to it. Some 40,000 random queries that were aimed at those forms found nothing, and nor did
another 1,000 that were aimed at this very bug.

The join's turn on a witness had been out of reach of the false claims and the planted bugs, because `LoweredThresholds` did not know its constants by their names. Now it does.
Nor did they reach the step `boxes`, or the cuts at all changes. With those, 465 of 7,041 planted bugs are not reached, where 702 were. Look at that list after adding a rule.
