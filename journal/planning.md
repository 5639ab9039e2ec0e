# Planning: write the query out, then look at what is left

**Problem.** Engineers spell one question in many ways: `count(...) >= 2`, `pairs`, nested `any` with `name(p) != name(q)`,
`not all(...)`, `sum(1 ... if ...)`, `not in [0, 1]`. A run has far too many cuts for a search to rescue a spelling that the
planner misses: the table below has the plain search giving up on a barrier and on a quiet channel. The design's trial of
a general solver says the same: Z3 4.8 took 0.9 s for a conjunction at 64 x 20,000 events, and gave no answer in 100 s at 200,000.

## Options

1. **Match patterns on the syntax tree.** Cheap at run time, but each new spelling is a new rule, and the run's constants
   (`p.role == "replica"`) hide the shape. Not built.
2. **Write every aggregate out for the run, fold, and recognise what remains.** Chosen. All that is about one process becomes
   one step function; messages are grouped by the attributes that the body reads, so a body is bound once a group and
   not once a message. Spellings then meet by themselves: `pairs`, nested `any` and `max - min` all end as one disjunction of
   two-process cases, and the pair method finds their structure again by interning the sides.

The price of 2 is 262,000 cases for `pairs` at 512 processes. I expected to need a lazy form. With local results remembered by
identity, and the inner loop skipped when the body never looked at `q`, a pair query binds in 10 to 50 ms, so there is none.
A query that would take more than 256 MiB to write out (three nested loops over 512 processes; a million messages against
each other with no `==` between them) is `incomplete`, and says why.

## The order of attempts

`possibly`: weaker formulas, if it counts conditions on several processes; then each disjunct. Lone intervals go together, and
so do all two-sided cases. A conjunction gets elimination, then each irregular part alone, then the slice, then a split on its
smallest `or`, then a blend of its sums. What is still open gets a few schedules and **one** search, so that any machine can
rebuild the same search from the query alone.

`definitely`: either end; the local conjuncts; a single interval; an intermediate value; never possible; a steered schedule;
a stronger conjunction of locals (every process at its best, or as good as at a witness); [four more](beyond-the-classes.md); the search.

## What failed, and wrong guesses

I wrote 98 questions that an engineer might ask of a yardstick run, few of them in its suite. The first planner left 6
incomplete and took over 10 s on two more.

| question | before | cause | now |
| --- | --- | --- | --- |
| `count(holds) not in [0, 1]` | 19.8 s | split the first `or` (128 ways), not the smallest (2) | 0.8 s |
| two holders in one zone, as a count for each `p` | 11.7 s | 512 cases, of which 4 differ | 0.3 s |
| two holders in one term, as a count for each `p` | 4.9 s, by search | a sum of two-process conditions | 0.7 s, by a weaker formula |
| credits `== 57000`, near their peak | incomplete | one path crosses the value once, in steps of up to 100 | 1.2 s, by a seeded stroll |
| credits `> 40000` and 300 busy | incomplete | two sums | 1.0 s, by a blend |
| `definitely count(paused) == 64` | incomplete | only the two ends were used for intermediate values | 0.8 s |
| `p.queue * q.queue == 23` for any pair | incomplete, 81 s | the test by values alone was capped too low | 10 s |
| `definitely count(p.committed == 7) > 64` | incomplete | NP-hard in general | the planner leaves it to the search |
| `definitely min(p.committed) == 7` | incomplete | replicas skip batches, so steps are not 1 | the planner leaves it to the search |

These are single cold runs on a busy machine. I also planned to simplify formulas on a slice. It was never needed: elimination,
intervals and flows each see from the order which states are possible.

## Time for each class

`bench/Classes.java`, seed 41: milliseconds, warm, best of seven, for processes x events. Each query starts from a fresh
detector, so pairs and sums each pay for the timeline that a suite builds once (about 70 ms at full size). "search" is the
bounded search with the default budget and no planner, timed once. Every answer is compared with the planted truth.

| query | method | 512 x 125k | search | 512 x 250k | 512 x 500k | 512 x 1000k | 512 x 2000k | search | 256 x 2000k | 128 x 2000k | 64 x 2000k |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| overdraft | bounds | 1.8 | 72 | 0.7 | 1.2 | 2.2 | 4.2 | 15 | 4.3 | 4.8 | 4.8 |
| everyone_backed_up | linear | 1.5 | 8 | 0.8 | 1.2 | 2.2 | 7.1 | 3444 | 6.8 | 6.4 | 7.1 |
| paused_and_quiet | linear | 8.8 | gave up at 8561 | 4.1 | 7.8 | 15.5 | 33.7 | gave up at 10234 | 31.6 | 30.4 | 30.3 |
| inbox_flood | linear | 0.8 | 2 | 0.8 | 1.2 | 2.4 | 4.8 | 17 | 4.6 | 22.5 | 21.9 |
| two_leases | chain | 2.7 | 45 | 1.1 | 2.0 | 3.5 | 8.0 | 1679 | 7.0 | 7.2 | 4.4 |
| two_leases_one_term | pair | 12.2 | 158 | 17.2 | 15.0 | 52.2 | 132.9 | 3548 | 83.4 | 86.2 | 80.1 |
| stale_holder | pair | 9.6 | 72 | 13.2 | 23.8 | 42.6 | 117.9 | 3098 | 78.0 | 79.1 | 70.7 |
| lag_spelled_out | pair | 68.6 | 914 | 49.0 | 46.8 | 62.5 | 116.0 | 1821 | 82.3 | 75.6 | 68.5 |
| credits_over_limit | sum | 12.4 | 403 | 19.3 | 31.7 | 63.7 | 142.0 | 848 | 136.7 | 144.4 | 138.2 |
| mostly_busy | sum | 6.6 | 6409 | 10.8 | 22.4 | 40.4 | 94.9 | 3044 | 85.6 | 96.0 | 84.7 |
| paused_product | pair | 1.2 | 52 | 1.4 | 1.9 | 3.8 | 8.4 | 1259 | 5.8 | 5.7 | 3.1 |
| barrier | interval | 4.4 | gave up at 5308 | 3.5 | 6.1 | 4.4 | 7.7 | gave up at 14224 | 6.6 | 5.5 | 2.9 |
| pair_busy | interval | 0.2 | 4 | 0.4 | 0.9 | 2.3 | 5.1 | 70 | 5.0 | 4.8 | 2.6 |

Time is linear in events and nearly independent of processes, but for pair queries, whose cases grow with the square.
