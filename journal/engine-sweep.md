# The engine sweeps a count, in place of its windows

## The problem

Windows were about half of the time of `bench/systems`. The solver proper was a small part of that. Samples of 10 ms, engine only, on one busy core, with the compiler of a cold check:

| run | writing out and compiling | restricting, boxes, dominance | encoding, order, cases | probes | cliques | clause learning |
| --- | --- | --- | --- | --- | --- | --- |
| exchange | 50 | 469 | 684 | 484 | 331 | 194 |
| edge cache | 612 | 1,317 | 753 | 384 | 259 | 185 |
| stream processor | 42 | 930 | 2,001 | 1,870 | 2,261 | 684 |

No part has a third, so flat arrays in any of them could not give much, and they were not built. Each event was restricted about five times, and encoded and probed about three times.

## What is built

A member of a count is true in a few **cases**, each a conjunction of "has this event" and "lacks that one". Two cases exclude each other if they are of one member, or if one has an event that needs one which the other lacks.
Cases of which no two exclude each other have a cut in common. So a count's peak is a largest independent set, and any cover by cliques bounds it. That takes no clauses.

| class | does |
| --- | --- |
| `CaseLister`, `CaseStack` | the disjunctive normal form of a member over the whole run, joining only cases that share a tick |
| `CaseTableBuilder`, `CaseTable` | takes out the ticks at which a member is sure, and sorts the cases by tick. This alone bounds each tick |
| `LiveCases`, `CausalNodes` | the exclusions of 64 entering cases with all live ones, by one pass each way over a tick's events |
| `MovingCover` | one cover, from which cases leave and which others join, by the conflict optimiser |
| `SweepRunner` | a turn: sweeps 8,192 cases, looks for better cuts, and leaves what stays open to a second sweep and then to the windows |
| `CaseTiling` | the checker's windows |

The surprise was how few cases are live at a tick: 130 to 540 on average for most peaks, of 100,000 to 300,000 in the run. The windows stay, for what is no count and for the 0 to 5 places of a run that two sweeps leave open.
Turns, checkpoints and budgets are as they were.

## What each change gains by itself

The engine's steps in millions, and in brackets the seconds of the whole question without its check, each once, at a load of about 25. Seconds vary by a third.

| question | before | the sweep | and the rest below |
| --- | --- | --- | --- |
| `most_symbols_traded` | 1,285 (14.9) | 90 (3.7) | 91 (3.0) |
| `most_symbols_open` | 333 (7.3) | 78 (3.5) | 78 (3.1) |
| `most_marketable` | 439 (5.5) | 63 (1.7) | 63 (2.2) |
| `most_objects_awaited` | 900 (11.1) | 212 (3.1) | 184 (2.8) |
| `most_stale_copies` | 499 (11.9) | 52 (3.0) | 52 (2.7) |
| `most_blocked_readers` | 976 (21.3) | 178 (9.2) | 100 (3.0) |
| `most_groups_in_flight` | 5,602 (58.2) | 2,008 (21.3) | 1,676 (17.5) |
| `most_groups_buffered` | 1,199 (12.2) | 267 (4.9) | 272 (4.2) |
| `most_blocks_really_short` | 766 (16.5) | 152 (6.5) | 152 (6.3) |

- **A map read at a changing key** (`ChangingKey`). Each node of its tree of choices scanned all steps of the key, and each holder was asked for every value. With both mended, `most_blocked_readers` is written out whole: 9.2 s became 3.3.
- **A new case that fits no clique** takes the first that costs 1: groups in flight 2,008 to 1,522. Part of that is luck, since the order of the cases alone moves it by a tenth.
- **"No mail"** says that the receive is lacked too, which leaves a case for each state of the receiver, and not one for each subset of its mail. Busy workers without mail, a new question: 2,670 (31 s) to 401 (9 s).
- **A disjunction of addends** is listed in one pass, not by halves. The halves were a tenth of the exchange's samples in the windows.
- A new weighted count on the exchange, open orders of traders with mail, was `incomplete` after 114 s and is decided in 42.

**The floor** was estimated at 0.5 s a peak. The exchange's four swept peaks now spend 0.8 s each in the windows, with writing out and the timeline, and no method has over an eighth of that. The rest of their seconds is in the rules that go first.

## Trials and wrong guesses

| trial | result, as the steps of 25 peaks unless it says otherwise |
| --- | --- |
| one sweep of much effort; a light one and then a hard one | 4,754 and 4,646. The second is better on all but the densest, since the first turns have a poor best value |
| a first sweep with a sixth of today's effort | 8,088: nearly all of the densest peak is swept twice |
| a new case takes an empty clique first; or a random one that fits | 4,656 and 4,697, against 4,646 |
| twice the first effort; searches four times as often or as seldom; turns half as long | within a sixth either way, on three peaks |
| a test of exclusion without branches (`trials/engine-sweep`) | 18.0 and 18.5 s against 18.7 and 19.1. Mispredictions are not the cost |
| compiling small local values without a look-up | no gain that I could measure |
| giving up on a table as soon as its first members have too many live cases | saved 1 s on one peak and lost 40 on another, whose busiest key comes first |

**The checker's windows** used to be those that the engine's solver had closed. Now they are a guess. With the checker of 4.0:

| a window adds | the checker's steps |
| --- | --- |
| as the engine's solver found (before) | 9,557 |
| as many cases as are live | 10,865 |
| four times as many, and fewer where the sweep was hard | `most_blocked_readers` did not end in minutes |
| 70% of them, or what the count has room for (chosen) | about 8,500 |

So a long window near the peak can stop a solver that the sweep has no trouble with.

## Tests

`SweepTest` holds the table against each cut of small runs, each tick's bound against brute force, and on longer runs the exclusions and cliques against least cuts. `WindowsTest` runs the whole, with skew. `ChangingKeyTest` covers the map's tree.

I planted 41 bugs, one at a time, and saw 39 caught:

| where | bugs that were caught |
| --- | --- |
| `CaseStack` | each end of the sure and of the unsure ticks off by one; a join that misses touching ranges; two wrong ways to merge one process's literals; literals not moved with their case |
| `CaseLister` | a negated comparison, a rounding, a quotient, the first and the last step, and two limits of a sum off by one; a missing case of "not in flight" |
| `CaseTableBuilder`, `CaseTable` | a tick lost after a sure range; a bound that starts late; a weight of 1; a guarded constant left out; a test off by one |
| `CausalNodes` | a lacked event that shares a node; a lost edge; two ways to leave bits behind |
| `LiveCases` | members and impossible cases kept from the last load; two ways to drop a case a tick early; the wrong triangle of the matrix |
| `MovingCover` | waiting cases counted by half; a missed eviction; a clique not renumbered |
| `SweepRunner` | a bound too low by one; an open tick skipped; a cut that is not closed; a part with its first tick's bound, which needed a third test |
| `ChangingKey`, `MapReads` | the last holder left out; the last value left out of a route |

One that survived only makes the sweep close less. The other was in a branch that no query reached, which is gone.

## What stands in the way

- **Too many cases.** "This one, and none of those others" has exponentially many (`most_tenants_writing`). "Busy, and with mail" has a product that passes 8,192 live cases on the stream processor. Sinks that are never heard keep their cases live.
  These go to the windows as before, after up to 0.7 s in vain.
- **Weights** above 8, and the greatest of several counts, are not swept.
- **Dense peaks.** With 1,500 live cases in 218 cliques, a case costs about 750 tests of exclusion at 15 ns. A symmetric matrix would allow tests by words, for perhaps half of that time (estimate).
- **The rules before the windows.** `possibly distinct(…) > 70` on the exchange spent 10 of its 12 s in boxes before a sweep of 1 s. A `lowest` of two counts spent over 20 s in the rules.
