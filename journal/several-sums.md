# Several sums at once

**Problem.** "At least 290 are busy, and 51,577 credits are in flight" is NP-hard in general. Of ten such queries on a yardstick run, each at
its true maximum or one above, 1.0 decided two. It tried eight fixed blends of the sums, each over the whole run.

## Options

The design's trials, in seconds to `never_held`, with the queries encoded by hand:

| | cutting planes | CP-SAT | Sat4j |
| --- | --- | --- | --- |
| two sums | 0.63 | 1.3 for each of 251 windows | open |
| four sums | 0.58 | 9.8 | open |
| three of four | 1.4 | 51 | open |
| a product; a count over pairs | 0.61; 0.96 | open | not tried |

Cutting planes won, need no library, and leave flows as their proof. The trial took only rising functions. Here the formula is evaluated by interval
arithmetic on the sums, so any function will do, and that search over the sums is itself part of the derivation.

## Where to split

When the cuts seen so far surround the target, a box is split on an event. I copied the trial's choice: an event that half of the blend has, with
many arcs. It failed on three of the eight queries then tried; one window was split 100 deep. The trial had contracted its graph first, and without
that most disputed events trade nothing. Choosing the middle of the heaviest chain of disputed events closed the same window 15 deep, with 533 flows.

## Which mix first

Millions of steps to `never_held`:

| | two sums | four sums | three of four | product | count over pairs |
| --- | --- | --- | --- | --- | --- |
| a moving average of earlier mixes | 70 | 100 | 773 | 56 | 542 |
| the mixes that closed the last window (chosen) | 70 | 104 | 497 | 52 | 454 |

A count over pairs is first factored into products of counts. It is convex, so one mix can't close a window unless each sum also has a bound of its
own. Finding those once for the whole run, as soon as windows prove hard, took it from 790 to 461.

Splitting "three of four" into its conjunctions was cheaper, at 383, but the checker writes that formula with other cases and could not follow. So a
formula that repeats its sums is taken whole.

## What it costs

Each query alone, on one core of an idle machine, with start-up, reading and certifying, once (`bench/each-query.py`, 5b4108f). All ten are right and
confirmed in full. The figures are multiples of `zstd -t`, which took 0.2 s; the bar was 15, and nine of the ten miss it.

| | two sums | four sums | three of four | product | count over pairs |
| --- | --- | --- | --- | --- | --- |
| `held`, at the maximum | 16 | 17 | 27 | 15 | 35 |
| `never_held`, one above | 27 | 21 | 43 | 26 | 48 |

The product's witness is in an early window, so its 15 is nearly all start-up, reading and compiling. Beyond that, each flow contracts its window
afresh, where the trial did so once for all mixes, and the checker reads every window again.

On a ring and a pipeline (`bench/topologies.py`, 500,000 events) news travels badly, so windows are large. Two sums at six
thresholds each, from 80% to 103% of one sum's maximum, were all decided and confirmed in full, in 1 to 6 s on a busy machine. Those thresholds were not at the exact edge.

## Second round

The ten had become slower, and cutting planes were not to blame. `three_of_four` is 0 at the three cuts that are sampled, so it looked like a
[conservation law](conservation.md), and the induction spent 7 s on each of its two thresholds before it gave up. An addend now has an allowance for each of its events.
Flows also [cost only their window](sums.md#second-round-one-network-and-no-array-of-weights) now.

The bounds on each sum over the whole run are gone (15852d70), for their 55 lines. That doubles the time of the count over pairs, from 2.6 to 4.9 s warm, and it
takes half of the steps that the rule may. The other eight were not affected beyond noise.

All ten in one process, certified, with the quick compiler, took 43 s of CPU before and 26 s after. That is one try each, on a busy machine. In the guard they take 30 s, against 27 for `0a21eca`: the two questions about the count over pairs are two to three times as slow as they were there.
