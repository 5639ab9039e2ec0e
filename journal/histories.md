# Histories of any register, queue or model

**The problem.** `linearizable` took only registers with unique values, and so refused 218 of the 228 histories that Porcupine and Knossos ship. It could not ask about a
deletion or a refused swap, and the register suite passed a compare-and-set that was wrongly refused.

All times are on two cores of a machine whose load was 20 to 60, so use the ratios. `trials/histories` has the generators and the harness for Porcupine (97cd067).

## What was chosen

**Each key goes its own way.** Registers with unique values keep the polynomial method, which is exact over all schedules. There an answered write is an open one and a read
of its value. A key that is unique but for its `differs` goes to both: the old method finds every failure of the rest, in whatever schedule, and the search does the remainder.

**One search for one order and for a partial one.** An operation requires a prefix of the answered ones, and some of the next few. A key passes in some schedule exactly if it has an order
in which no answer is at or before an earlier call: take for the *i*-th cut the past of the first *i* calls. For all schedules it is enough that each call is before each later answer.
Reads of one state need no order among themselves, which matters wherever followers serve them.

**Depth first, and not a frontier.** A frontier pays for all orders of the concurrent operations even when the history is sound. The checker has the frontier, since it only has to confirm
failures, and is given a small one: what follows an *anchor*, an operation after which the state is certain. So the two share no method.

**Operations without an answer** are searched three ways: greedily, with no account of which ones a failed prefix had spent; as if they could be repeated, which is small and can only refute;
and exactly, where a prefix is given up if one that had spent less was.

**A model travels in the query's text,** after `where`. The other way was a key of its own in the verdict, which every reader of `expanded` would have had to pass on: the checker, the proof's digest, the page.

**`ensure` is not in the contract.** The register suite's answer to a compare-and-set is what the key then holds. Once values repeat, its own value may mean that it swapped, or that it found that value.
A `swap` raises false alarms, and an open swap with a read passes one that is applied late. A model could say it, but has one type for its value.

## What made the search end

Seconds for `check`, on the imported history. Porcupine had no answer on any of the registers within 10 s.

| history | Lowe's search, with anchors | and hidden writes, twins and starved values |
| --- | --- | --- |
| five values, 76,000 on one key, 10 clients, a tenth unknown, a stale read | 1.2 | 1.6 |
| 74,000, 20 clients, 2% unknown, a stale read | 9.7 | 1.6 |
| 74,000, 30 clients, sound | `incomplete` after 25 | 2.0 |

The three were added together, and not measured apart.

| 100,000 operations on a queue, 10 clients | the guide, and excerpts around the stall | and the overtaken pair, and no scan of spent operations |
| --- | --- | --- |
| up to 20,000 items long, sound | 1.7 | |
| the same, 2% unknown | 1.7 | 1.4 |
| often empty, 2% unknown, sound | `incomplete` after 15 | 2.5 |
| long, one item overtakes all | `incomplete` after 16 | 1.4 |
| long, one item lost | `incomplete` after 18 | 1.7 |
| often empty, one item twice | 5.6 | 2.1 |

Wrong guesses: that the operations around a stall would show a queue's failure, where the dequeue that does is 20,000 answers later; and that an item which nobody finds
should be enqueued as late as possible, which can rule out a dequeue that finds the queue empty. The second went out with the last column's change.



## Where we differ from upstream

Of the public histories whose workloads we have, all agree but three, which upstream passes though they read a value that nobody in them wrote: `rw-register.edn`,
`rw-register-keys-wfr-valid.json` and `cyclic-versions.edn`. They fail here with `garbage-read`. Those that Elle calls `unknown` have no edge: we refuse the empty ones, and pass the others.

Three choices were needed to agree:

- Porcupine takes each failed compare-and-set for a mismatch, and Knossos takes none. The default is Knossos's, unless the error says so. All 102 of etcd get Porcupine's answer even so.
- Knossos lets a read of nil match anything. We do only where the register can never hold nil, and say so. **That would pass a store that loses a key and answers nil**, if `--initial` is given.
- A counter that is never read passes, with a warning.

We infer more than Elle does by default: that a write follows what its transaction read, and at the strong levels that a register's versions keep real time. Both follow from the level.
`RandomTransactionsTest` holds all that against a search of the orders.

## Next

- The bars above. The profile is flat, so the way is one pass that lists all the generators over `events` together, columns in the checker in the place of an object for each operation,
  and the checker's listing beside the engine's search. Keys are searched on one thread, since that is under a tenth of the time.
- The importer holds the whole history as objects, and writes JSON. It should stream, and write column logs.
- The checker has none of the engine's three shortcuts, so a failure among 30 or more concurrent operations can be found and not confirmed. It is then `incomplete`.
- A model has no anchors, and so its failure costs all the orders before it.
- Queues that are not first in, first out; `set-full`; Elle's other models; G-single in a large history.
