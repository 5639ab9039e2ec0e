# Questions that nobody had in mind

The join was built on payments and Raft, and passed the questions that it was built on. That says little about a third
system. So someone who had read only the contract, and none of `detect`, `verify`, the cookbook or this journal, invented
two: a partitioned message queue with consumer groups, and a leaderless quorum store with read repair and hinted hand-off.
Fifty questions about each were written in English, then spelt once, and never respelt. They are in `bench/systems`,
each with its simulator.

Each system ran twice at 512 processes and 2 million events: healthy, and with all its bugs switched on. Each question was
asked alone, on one thread, with the default budget. The times are of one run each on a busy machine, with certifying and
without reading.

| | blind, at 863238f | afterwards, at 02d5acb |
| --- | --- | --- |
| can be expressed | 98 of 100 | 98 |
| decided on both runs | 97 | 98 |
| and confirmed in full | 96 | 98 |
| over 10 s | 5 | none |
| contradict one of the 72 known answers | none | none |

**The first column is the honest one.** The second comes after the rules were changed for these very questions, so it
shows only that the gaps could be closed by general rules. The other 124 verdicts have no truth from the simulator, and
rest on the checker.

Linearizability and cycles of any length can't be expressed. The five slow ones, on the healthy run:

| question | blind | afterwards | the gap |
| --- | --- | --- | --- |
| `record_twice_in_a_log` | `incomplete`, 35 s | 1.2 s | keys were found by key only, never by their value |
| `commit_past_the_watermark` | 40 s, not confirmed | 3.6 s | a maximum over a key's holders became a cross product |
| `stale_read_causal` | 59 s | 3.5 s | a hot key was bound before a one-to-one link |
| `stale_read_by_clock` | 45 s | 3.4 s | the same hot key, under a maximum |
| `acked_write_lost` | 20 s | 1.3 s | a key with many changes was taken to have many holders |

## What this does not show

- One person wrote the questions and the logs, so the logs have just the fields that the questions need.
- Only nine questions are `definitely`, and most of those are true at the end of the run, so they try its rules very little.
- No question used a bound on skew.

## A second round: `definitely`, skew, conservation laws and spellings

When both joins had been replaced and induction added, we did it again, aiming at the last two gaps above. Again the writer had read
the contract, and neither the engine, the checker nor any suite. The system is a job scheduler with timed leases, quotas and work
stealing, over warehouses that move stock between them (`bench/systems/fulfilment.py`). Of its 60 questions, 15 are `definitely`,
19 use skew, and 30 do one or both. A dozen are conservation laws: whole, per key, in flight, across watermarks, and for each period of a snapshot.
All were committed before any was tried, except on a tiny run to find the `invalid` ones: two needed `unset`.

The score is that of 82fcb96, the first commit with both new joins, which had no change for these questions. Each run has 512 processes and
2 million events (seed 7). The whole suite was asked in one process, with one thread, a 4 GiB heap and the default budget. Times are of one
run each, old and new side by side on an otherwise idle machine, with reading and certifying.

| 0a21eca → 82fcb96 | healthy | all six bugs | stopped under load |
| --- | --- | --- | --- |
| decided, of 60 | 60 → 59 | 59 → 58 | 60 → 59 |
| confirmed in full | 56 → 56 | 58 → 58 | 56 → 56 |
| contradict a known answer | none of 41 | none of 15 | none of 30 |
| contradict the other version | none | none | none |
| seconds | 176 → 134 | 109 → 74 | 175 → 134 |
| the median question, seconds | 0.36 → 0.37 | 0.36 → 0.36 | 0.35 → 0.32 |

**On a system that it had not met, the new engine was 1.3 to 1.5 times as fast, not twice, and it confirmed no more.** The equal counts
hide four gains and four losses, and the guard had seen none of the losses on the suites that it had. On the healthy run:

| question | its shape | 0a21eca | 82fcb96 |
| --- | --- | --- | --- |
| `stock_per_sku` | a law for each key, with messages in flight | 25 s, not confirmed | 0.8 s |
| `stock_per_sku_skew` | the same with skew | 9.7 s | 0.4 s |
| `revenue_conserved` | a law across watermarks | 7.8 s, not confirmed | 2.4 s |
| `revenue_conserved_skew` | the same with skew | 14 s, not confirmed | 2.1 s |
| `moving_jobs_conserved` | counters against keys that a peer lacks | 5.2 s | 1.2 s |
| `two_leases_one_worker` | two keys of one map with equal values | 24 s, not confirmed | 1.0 s |
| `queued_over_quota` | a count over one process's keys, of their holders elsewhere | 4.5 s | **`incomplete`**, 16 s |
| `expiry_before_stop` | events joined to messages by a key of the previous state, with skew | 1.3 s | **not confirmed**, 12 s |
| `stock_take_adds_up` | a law for each period, which holds only once all have reached it | 8.7 s | **not confirmed**, 10 s |
| `busy_past_deadline` | one process's deadline against another's clock, with skew | 29 s | **not confirmed**, 35 s |
| `surely_two_workers_one_job` | `definitely` of an equality between pairs | 19 s | 25 s |
| `surely_stock_on_the_road`, buggy run | `definitely` of a sum in flight | `incomplete`, 14 s | `incomplete`, 14 s |

Induction carried over to laws that it had never seen. The five slow questions take 98 of the healthy run's 134 seconds, so what
a new system costs is set by its few cliffs, and hardly by the speed of the typical question.

### Spellings

`bench/spellings.toml` has 100 more spellings of 32 costly questions of payments, Tollgate and this system, also written untried.
The bar is that none takes over three times as long as its question's best, or 1 s if that is more. No two decided spellings
disagreed, on healthy or buggy runs.

| of 132 spellings, on healthy runs | 0a21eca | 82fcb96 |
| --- | --- | --- |
| undecided | 6 | 2 |
| not confirmed in full | 8 | 2 |
| confirmed, but over the bar | 5 | 9 |

**So the bar was missed, by 13 spellings of 8 questions.** Spelling 0 is the suite's own.

| question | spelling | at 82fcb96 | the best |
| --- | --- | --- | --- |
| `two_workers_one_job` | 1: for each key, a count of the processes whose variable equals it | `incomplete`, 19 s | 1.8 s |
| | 2: for each process, a count of those that equal it | not confirmed, 11 s | |
| `job_at_two_schedulers` | 2: a key in either of two maps, on both sides | 8.0 s | 1.5 s |
| `in_doubt_time` | 2: `min` over the history, for `any` | 4.5 s | 0.7 s |
| `backpressure` | 4: an inbox named by a message in it | 7.4 s | 1.2 s |
| `q03_account_conserved` | 3: `x if c else 0`, for a filter | not confirmed, 11 s | 1.7 s |
| | 4: `max(abs(…)) > 0`, for `any(… != 0)` | 14 s | |
| `q15_reversed_but_captured` | 2: the loops in the other order | 2.8 s | 0.13 s |
| | 3: `sum(count(…)) > 0`, for `any` | 23 s | |
| `q35_end_to_end` | 1: `all(… <= r)`, for `max(…) <= r` | `incomplete`, 15 s | 9.3 s |
| `q46_good_but_expired` | 0, 1, 3: the gateway's keys first | 11, 10 and 3.4 s | 0.5 s |

Nested against flat loops, `not all`, `count(…) > 0`, filters against conjuncts, terms moved across, and `sent` less `received`
made no difference by themselves. What hurts is an aggregate that stands for a quantifier, and a checker that finds a key's holders
in one order of loops only.

A wrong guess: that one run of each spelling would do on a busy machine. The same work took three times as long from one minute to the
next, which listed 30 faults where there were 13. Use an idle machine, or `--repeats`.

### Afterwards

These figures are of a5ff263, whose rules were changed for these very questions. As before, they show only that the gaps could be
closed. They are of one run each, on a busy machine, so the seconds can't be set against those above.

| | blind, at 82fcb96 | afterwards, at a5ff263 |
| --- | --- | --- |
| healthy: decided, and confirmed in full | 59, 56 | 60, 60, in 55 s |
| buggy: decided, and confirmed in full | 58, 58 | 59, 59, in 61 s |
| contradict a known answer | none | none |
| spellings that miss the bar on healthy runs | 13 | 2 |

All four losses were made good. What was left at that commit:

- `surely_stock_on_the_road` is `incomplete` on the buggy run.
- Spellings 1 and 2 of `two_workers_one_job` are decided, but the checker gives up on them after 16 s.
- On the buggy runs, spelling 2 of `credits_per_shop` and of `in_doubt_time` took 1.8 s, against 0.4 and 0.5 s.
