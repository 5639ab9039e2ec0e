# The checker's time

**Problem.** The checker took a third of a payments run and half of a Tollgate run, about ten times its floor. At 20 million events it left verdicts unconfirmed.
The aims were a quarter of its time, and no more than 12 times as much for ten times the events.

**Result. The quarter was missed:** it takes 0.4 to 0.7 of what it did. Long runs are confirmed in full, in about linear time.

## Figures

CPU seconds of the checker's thread for a whole suite, at 512 processes and 2 million events, on one core with a node's flags. Old (22d54e97) and new (2a24813c) took turns
question by question in one warm process, for three rounds. The machine had a load of 30 to 60 on 32 cores, and the same code varied by up to two times, so use the ratios.
Those are of each question's best round. Payments and Tollgate had a seed that was not tuned on; the other three did not.

| | old | with its own lookups | new | ratio | MB allocated |
| --- | --- | --- | --- | --- | --- |
| payments | 2.18, 2.25, 2.17 | 1.50, 1.57, 1.76 | 1.41, 1.44, 1.47 | 0.63 | 1,152 to 1,054 |
| Tollgate | 6.61, 6.52, 7.03 | 4.11, 3.90, 4.61 | 2.78, 2.64, 3.17 | 0.41 | 3,163 to 1,667 |
| queue | 10.9, 4.6, 6.4 | | 8.2, 3.2, 4.4 | 0.68 | 1,610 to 1,413 |
| quorum | 5.7, 4.9, 4.9 | | 2.9, 2.3, 2.5 | 0.46 | 1,020 to 875 |
| fulfilment | 9.8, 8.8, 8.9 | | 4.7, 4.7, 4.8 | 0.52 | 3,507 to 2,550 |

## Its own lookups

A third of the time went into [auditing the trace's searches](bugs/checker-shares-engines-indexes.md), by trying each on both sides of every change. But the join never used them: it
sorts the columns itself. Only witnesses did, and they read little. The checker now has its own search for each thing, and `ArchitectureTest` keeps it from calling the engine's.
So the two opinions share less than before. `verify` holds these very lookups against the raw logs.

The order of events and of timestamps is still shared and audited, in about 50 ms. Sorting again would take twice that or more.

Four of `FaultyIndexesTest`'s slips now leave every answer true, where the audit used to fail a question. So that they stay real slips, the test asks that each spoils its lookup.

## What else helped

Times are in ms, on the question that shows the change best. Each pair is from one process, but several changes were made between the two sides.

| change | question | before | after |
| --- | --- | --- | --- |
| a case is narrowed by the last eight messages that its process received. A chain's labels know least of the recent past, so the join had halved and walked for it | `acked_but_not_stored` | 1,432 | 199 |
| | `q14` | 405 | 123 |
| a chain under skew is labelled by sweeps and one table by tick, not by moving a cut | `more_busy_than_leases` | 601 | 86 |
| a cut that moves far takes a chain's labels along, and follows no messages there | `scheduler_flooded` | 762 | 414 |
| ticks pass over the processes that they don't move | the same | 434 | 287 |
| changes that come in order need no array of all events, and a counter no sliding maximum | `q34` | 458 | 194 |
| an index from labels to states, searches without branches, and only the finer of two chains | `busy_past_deadline` | 1,413 | 972 |
| a bit for each step at which a value falls, in place of a flag for each series | `q44` | 292 | 189 |
| `k in p.map` is not read where a test of `p.map[k]` implies it | `q35`; `bank_total` | 1,084; 199 | 944; 176 |

## What did not

| tried | found |
| --- | --- |
| a batch's binary searches in step, a round at a time (last in 90dde593) | the bookkeeping cost as much as the misses that it hid. [The second time](checking-joins.md) that this failed |
| vector clocks without branches, with both directions side by side | 160 to 151 ms on `leader_completeness`. They are about 100 MB to write either way |
| a map's tables from one shared sort, without branches; one search for an entry | 184 to 181 on `log_matching`. Kept, since witnesses need that sort |
| grouping messages by counting | 155 to 148 on `backpressure` |
| smaller batches on small runs | not measured by itself. Before it the checker took 24 ms for 49 questions on 20,000 events, where a hundredth of a full run was 16, and 2.3 ms for a suite on 1,000 |
| the JVM's own limits on inlining | warm questions 3,500 to 3,150 ms, in one trial, but the compiler works twice as long. After 11 runs the two had only drawn level, so nothing was changed |

**The wrong guess** was that branches and cache misses in a few loops were the cost. On payments, rewriting those loops gave 6% in all. Every large gain came from having fewer cases.
Its profile is flat: some 550 million steps at 2.3 ns, and no method over 5%. A member of an inner aggregate passes about fifteen short loops, for 80 ns, where a loop written by
hand would take 5. Closing that gap means compiling a join into one loop, which would be far harder to believe than these operators are.

**Not done.** Induction is now a third of Tollgate, at about 3 µs an addend, half to write it out and half to expand it. An inner aggregate reads what depends only on its outer names
once for each member. The witness of a `definitely` is still evaluated twice, where it was three times.

## Long runs

Fixed limits were the cliffs: groups lost their vector clocks, and terms grew too large. The limits on clocks, cached columns, tables, terms and products now grow with the events.
The caches then piled up to gigabytes, so the collector may drop them. A use is charged the same either way.

On payments the checker takes 13.0 s at 20 million events against 1.7 at 2 million, which is 7.7 times. That run has only 3.4 times the transactions; `committed_on_quorum` alone took 18 times as long.

On Tollgate `q60` is `avoidable` at that size. Its schedule went to the join, which met every message again in each stretch: 320 s. A predicate whose aggregates are single loops is now
written out instead, in 3.5 s.
