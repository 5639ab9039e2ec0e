# Checking joins

**Problem.** Most payments questions are `never_held` by the engine's join rule. Its proof can't list the cases: log matching alone
has millions. So the checker joins again, from the query's text, with code whose authors have not read the engine's. That was 4.7 of a
payments run's 13 s when warm, and the profile was flat: each case cost a few virtual calls and binary searches, and there were millions.

**Decision.** Keep the second opinion, and make it work on a batch of cases at a time. The proof gives the order of the names and the
groups for vector clocks, and the checker has no planner. [docs/proofs.md](../docs/proofs.md#the-join-rule) has the argument. Witnesses have
an evaluator of their own.

Three designs were tried before that, on a cold payments run: both sides join a tuple at a time, 24 to 25 s; only the checker joins, 18 to 19 s;
one kernel that works a set at a time, 10 s. Most of the gain comes from the sets, not from dropping an opinion. And fuzzing on small runs
missed planted bugs that could give a wrong answer in each of three trials, so one opinion is not enough.

## Figures

`bench/CheckerCosts.java` on one core of a quiet machine, with the serial collector and no other tuning: all 49 verdicts of a payments run of 512 processes
and 2 million events, on a new seed. CPU seconds of the checker's thread, in three runs each, in turn.

| | first round | fourth round | `committed_on_quorum` | `log_matching` | `atomicity` | `bank_total` |
| --- | --- | --- | --- | --- | --- | --- |
| 0a21eca | 8.4, 7.9, 8.3 | 4.1, 4.2, 4.8 | 0.53 to 0.62 | 0.35 to 0.41 | 0.25 | 0.30 to 0.36 |
| 4e3f287 | 6.9, 6.5, 6.9 | 2.8, 2.6, 2.8 | 0.32 to 0.36 | 0.23 to 0.25 | 0.06 to 0.07 | 0.41 to 0.42 |

That is 1.5 times as fast when warm, where the trial's kernel suggested three. That kernel was planned for these questions: it cut ranges at every
change at once, where this one halves them, and it needed no hints for halving.
`leader_completeness` is slower (0.11 to 0.17 s), since it pays for the second half of the clocks, and `bank_total` is now an induction.

The checker did not get smaller. It has 19,200 lines, against 17,400 before and an aim of 12,900. The new join is 5,500 lines with its columns,
against 5,800 and its box of cuts; operators on batches take more words than a tree of nodes does. Sweeps of pairs, bisection of boxes, two
shortcuts of grounding and three steps went, some 800 lines. The witness evaluator and induction added 2,600.

## The design

- **One join operator.** The trial had separate steps to summarise and to pair. Here a bucket's summary is the root of a tree of zones, and the
  tree is only built once large buckets have cost as much as sorting them would. So the plan need not choose, and a wrong choice can't be quadratic.
- **A test is a table.** `p.txn[k] == "aborted"` becomes a step function of its own, in one pass. It is exact over a range of states, where the
  least and greatest code of a string are not, and its few series are just the processes and keys that can match.
- **Holders, and the others.** Whether a process that lacks a key can match may depend on the case (`p.version[m.key] >= m.version`). So those
  processes are a second table in which the entry is 0. Its summary closes nearly every case in one test, and no rule has to prove anything.
- **The cut is more columns.** A message in flight is two ranges, a past state one. Halving on a process that only an inner aggregate reads adds
  another. That made the exact last step one more operator on batches, and not the old join behind a fast one.
- **A first look without order.** An inner aggregate is first bounded with no clocks, taking whole zones as "perhaps in the cut". That replaced
  the analysis of predicates that stay true.
- **Overflow gives the widest interval.** Failing on it lost a whole report, for a product of a process with itself that `pairs` rules out.

## What was tried

Times are warm, on a machine with three times as many threads as cores, so only large ratios mean much. Steps don't depend on the machine.

| change | before | after |
| --- | --- | --- |
| a rank over a bit for each state, for a variable's step, in place of galloping. `clock_sanity` | 263 ms | 90 |
| messages of one kind from an index. `commit_abort_on_wire` | 87 ms | under 25 |
| a table for a partner's last state, in place of galloping; it doubles the clocks' memory. `committed_on_quorum` | 502 ms | 283 |
| a pass along the causal order from a list with two predecessors for each event, which has no branches | 46 ms | 10 |
| the plan's order, against the names as written. `stale_read_causal` | over 1,186 million steps | 61 |
| following a key into another map. Tollgate's `q46` | 708 million | 13 |
| the join for a sweep of pairs. `busy_past_deadline`, 302 by 16 processes under skew | over 536 million | 155 |
| the same, for the yardstick's `lag_spelled_out` | 8 ms | 128 |
| trying each case of `backpressure` by its direct messages, without the run's longest chain first (undone) | 71 million | 110 |
| rows for stretches in an inner aggregate, which made `q44` lose its quick bound; then the sum of all members as a bound | 16 million | under 1 |
| many small hash maps, by the sum of a tuple, in place of one. `in_doubt_time` | 191, 206 ms | 169, 158 |

**Wrong guesses.**
- That the plan must name equalities, access paths and pruning. All follow from the order by fixed rules, so they were cut from the proof.
- That those rules were then complete. With the engine's real plans `q46` took 15 s, since its key came from one map and was looked up in another.
  And a question written blind cut each key's states at 5,000 labels before it looked at the key's entry.
- That the passes along the order were slow for their cache misses. It was the branch on "does this event receive?".
- That pairs could all go to the join with nothing lost. `p.queue * q.queue == 397` needs the sets of values, which the guard showed.
- That a larger budget should simply go to the checker. It then repeated a search of two billion cuts for minutes on one thread. So it measures its
  pace, an estimate that stayed within a factor of two all through such a search. A fixed limit in its place (`f5bbb11e`) saved 70 lines, and the next audit's
  long jobs finished too late. The estimate is back.

Five bugs were planted in the new join by hand, in its zones, trimming and folding. Each failed `JoinCheckerTest` or `LargeBucketsTest`.

**Not done.** A symmetric pair is looked at in both orders, as the summary closes both at once. Buckets are sorted by time only, so two inequalities
on values that have nothing to do with time get little from zones. `count(…) >= 2` is not turned into two names. The pair of ranges is halved, where
cutting it into more parts might save a third of the cases. Grounding still has an index of maps of its own.

## A second pass, for speed and size

The aims were half the time and 1,300 fewer lines. **Both were missed.** The join and the order became about 1.5 times as fast on payments, and
these changes, with some in `sums` and `rules`, took out 530 lines net.

These are CPU milliseconds of the checker's thread, without witnesses. Old (2da0e4fb) and new (f5bbb11e) ran at the same time on one core of a busy machine,
so trust the ratios. All but the first row include the new grounding and induction.

| | old | new | MB allocated |
| --- | --- | --- | --- |
| payments, its joins, warm | 1,681 | 1,129 | 720 to 494 |
| payments, all, warm | 2,312 | 1,766 | 1,409 to 1,072 |
| payments, all, first run with the quick compiler | 5,204 | 4,004 | 1,472 to 1,108 |
| yardstick, all, second run with the quick compiler | 1,183 | 916 | 727 to 689 |
| Tollgate, all, second run | 4,438 | 3,924 | 2,804 to 2,170 |

The profile was flat before and after. No method has over 8%, and the work waits for memory. Only fewer passes over the rows helped.

| what helped | ms |
| --- | --- |
| a join or a message's range changes its batch in place; names of processes are compared by number. `msg_term_le_sender` | 133 to 74 |
| a read finds all its steps in one short loop, and loads their values in the next. `clock_sanity` | 58 to 34 |
| a scan gives the stretches in which its conjunct is true, which is then not read again. `log_matching` | 171 to 133 |
| a test's table is built straight from the run. `atomicity` | the same, with half the garbage |

| what did not, and was undone or never kept | |
| --- | --- |
| batches of 128 or 2,048 rows | within 4% |
| an index from a chain's labels to states (e98bdefe; removed in da266c09) | no better than a plain binary search |
| binary searches of a batch in step, so that their misses overlap | no gain |
| grouping messages by counting (2bd8d1e9; removed in 45066443) | less garbage, and the same time |
| thinned windows first, for a bound on a sum | enough for four sums of six; not built, since it would save only a few small arrays |
| two sweeps for a chain under skew (782908c4) | `q10` 412 to 164 ms; removed again for its 40 lines, since Tollgate has time to spare |

**What went.** The checker's own grouping of processes. The second order for schedules: a schedule is now a tick after each event. The second kind of box, and
one of three kinds of windows. Labels for a process that cost many walks. The chain among a term's own events, and cutting a search into windows.
The price: `verify` on a report *without proofs* no longer confirms `committed_on_quorum`,
and Tollgate's `q44` takes 300 ms more.

**What could not go.** Eight mechanisms were switched off together for one run of the guard. What it lost points to these two:

| without | |
| --- | --- |
| the check of a schedule on ground terms, leaving it to the join | five questions of the corpus run out of steps |
| trying an equation on all combinations of values | `queue_product_of_two` takes 52 s, and a product over all pairs runs out |

Rows for stretches in an inner aggregate changed nothing on the guard, and stay: without them each case meets every process.
Having the plan name access paths would not have saved lines, since the checker must then test what it now chooses.

**A bug that confirmed a false claim.** For half an hour, from 2bd8d1e9 to 619ebbf8, a count over a known process's keys met a key once for each time
that it came back. That scan binds only the key, so a row for each stretch is one too many. The default 150 runs of `JoinCheckerTest` passed, and so did the guard
and 12 rounds of the oracle. Run 195 failed. After a change to the join, run it with `-Druns=1200`.

**Not done.** A name that shares no conjunct with the others, as `not ended` gives, multiplies the cases by its domain. Trying the block without it first would
mend that. Narrowing by chains is half of the two slowest joins of the other systems, `busy_past_deadline` and `acked_but_not_stored`, at 1 to 2 s each.

## The first join

It took a tuple at a time, and chose its own order of names (last in 0a21eca). These lessons carried over. Steps are in millions, and "star" is a
run of 420 nodes that talk only through 40 routers.

| change | before | after |
| --- | --- | --- |
| groups for vector clocks from the query (equal `shard`), then from the traffic. Star, a quorum | over 600 | 120 |
| a key's holders, where a conjunct is false without the key. Star, acknowledged writes | over 600 | 58 |
| inequalities in the last step. A three-way join for stale reads | over 400 | 46 |
| an index from values to keys. A record twice in a log | over 600 | 24 |

A group's order often passes through a process that the query never names. And random tests found two bugs in it: a key that was tested against a list
of both strings and integers in one way only, and a remembered split point that made one case split for ever. The second showed only with the thresholds
set to zero, which is why the tests now lower the sizes of batches and zones.
