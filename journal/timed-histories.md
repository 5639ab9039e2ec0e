# Timed histories, wide failures, and the suites' cost

**The problem.** `check` of an imported history took 3 to 8 times as long as Porcupine, a failure among 50 clients got no answer, and two shipped suites had become 2 and 5 times slower than in 3.1.
All times are on two cores of a machine whose load was 25 to 55, so use the ratios. The generators are in `trials/histories`.

## Where the time went

A million operations with unique values, from column logs; seconds, from a sampling profile.

| phase | before | after |
| --- | --- | --- |
| the launcher, the JVM, the options and the suite | 0.5 | 0.5 |
| reading | 0.3 | 0.3 |
| the engine's listing | 0.7, by six joins | 0.15, in one pass |
| the skew's ticks, and the engine's orders of events and search | 1.8 | 0.3, keys side by side |
| the checker's listing | 0.9 | beside the engine |
| the checker's ticks, clocks and levels | 1.4 | 0.15, a replay |

**The limit.** A question that needs no work takes 0.86 to 0.90 s on that run, and 0.51 to 0.56 s on one of five events. Half of Porcupine's time is 0.8 to 0.9 s, 0.6 to 0.7 s for five values, and 0.12 s for etcd's histories.
So no search meets those three bars from a cold JVM.

## What was chosen

**One schedule first.** If no log and no message goes back in time, sorting by timestamp gives a schedule that every skew allows, and a pass in it settles `definitely not`. At a skew of 0, it settles `possibly not` too if the
timestamps put each call before all later answers. That needs no ticks. It only ever passes; the keys that it leaves go to the older methods, alone if they are few, since a failure among them spares the rest.
So nothing could be deleted but the engine's second way of ordering one schedule: the other methods are still needed for every failure, and wherever messages give the order.

**One pass for generators about single events,** a block of 512 events and a column at a time, written once in the engine and once in the checker. The first look at a graph, which needs only the ends of its edges, uses it too.

| change | five values | unique values | a million list-appends |
| --- | --- | --- | --- |
| before | 3.5 | 6.2 | 8.9 to 10.0 |
| one pass, one schedule, keys side by side, and the checker's listing beside the engine; not measured apart | 1.15 | 1.45 | |
| the replay fetches 256 operations at a time, where each had missed the cache by itself; these classes are in the start-up cache; the page's mapper is made only for `--html` | 0.95 | 1.1 | |
| one pass for graphs, nodes that are small positive numbers, and no skew in that suite; not measured apart | | | 2.9 |

On new seeds, three times in turn, from the JSON that the importer writes:

| history | Porcupine | before | now | from column logs | the bar |
| --- | --- | --- | --- | --- | --- |
| the 102 of etcd | 0.24 to 0.28 | 1.8 to 2.1 | 1.4 to 1.6 | | missed |
| a million, unique values | 1.6 to 1.8 | 5.2 to 5.6 | 1.4 to 1.6 | 1.3 to 1.5 | missed |
| 735,000, five values | 1.2 to 1.4 | 3.5 to 3.7 | 1.2 to 1.3 | 1.1 to 1.2 | missed |
| 76,000, a tenth unknown, a stale read | | | 0.9 to 1.1 | | 5: met |
| a million list-appends | | | 3.0 to 3.4 | | 5: met |

Column logs gain 0.1 s, so the importer still writes JSON, which people can read.

**The importer** went from 7.0 to 5.6 s on the million, and from 5.0 to 3.8 s on the five values, once each. It parses pieces on all cores, but the library's parser alone takes 3.5 s of CPU, half of it for keywords.
It does not stream: whether the values are keyed, and whether they are integers, is known only at the end. Another collector or a larger young generation gained under 10%.

## Failures among many clients

The guess was that the checker needed the engine's three shortcuts. Neither side does: with many clients and few values, a failure that can be seen at all is nearly always a value that nothing could have stored in time.
That survives letting every open operation take effect any number of times, and then sets of states are enough.

| seconds for the question | before | the checker's sweep | and the engine's | and a scan for where to start |
| --- | --- | --- | --- | --- |
| 30 clients | 24 | 2.3 | 0.3 | |
| 50 clients | no answer | no answer in 25 | 0.3 | |
| 100 clients | | | 0.7 to 0.9 | |
| 50 clients, 200 values | | | no answer in 14 | 0.5 |

In the last row the search stalls on a sound part, and a sweep from there costs 200,000 steps an answer. Such a failure's reason has no longest order. A sound history of that kind is still hard.

## A model's overflow

The search stops at the first order that works, so it noticed an overflow only by luck. Bounds alone, as for a query's own arithmetic, would refuse a model that doubles a value under a condition.
So bounds clear most models at once, and for the rest all starts of an order are tried, for up to 50 million steps. The checker still takes that `invalid` on trust, and it [once was wrong](bugs/model-overflows-in-an-impossible-order.md).

## The shipped suites

Seconds for the whole suite. 3.1 and now are three times in turn on a quiet machine; before is one run on a busy one, on four cores for isolation.

| run | 3.1 | before | now |
| --- | --- | --- | --- |
| registers, 200,000 operations of clients alone, with a skew | 3.0 to 3.1 | 6.0 | 3.1 to 3.2 |
| registers, 400,000 events with servers | 6.1 to 7.2 | 8.3 | 4.6 to 4.7 |
| isolation, 100,000 transactions and a logged database | 4.7 to 5.0 | 27 | 6.0 to 6.1, which misses the bar of a tenth |

Both suites have more questions than in 3.1. For registers, a third of each question went to warnings, which tried every message against filters on kinds that the run lacks; each acknowledged write was listed three times; and the premise was
evaluated though a skew made it moot. A filter that finds nothing in a sound run earns a warning unless it has an aggregate, hence `reg_is_contradicted`.

For isolation, one layer for all processes still took 8.6 s. What is cheap is a potential: if each transaction's last answer is sent after those of the transactions that it depends on, no chain is unordered.
The planner pairs the operands of an `and`, so a guard in front of alternatives is now asked by itself. A run with timeouts, replaced reads or skipped versions still pays for the layers.

Two planted bugs had one fingerprint there. A second cycle in the `cause` told them apart, but was too much work on a large run; a join for a stale read is not, now that a cause's closed conditions get the join's turn.

## Next

- The three bars need a start that is not a cold JVM's.
- The register suite's three questions on linearizability each list the same generators, for 0.8 s. Sharing that would bring it below 3.1.
- Each question of the isolation suite finds out for itself whether the run has timeouts or replaced reads. That is probably most of what it has lost against 3.1.
- The importer, by a parser that does not intern each keyword.
- A model has no anchors, and so its failure costs all the orders before it.
- Queues that are not first in, first out; `set-full`; Elle's other models; G-single in a large history.
