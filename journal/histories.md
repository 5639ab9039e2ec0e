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

## Against Porcupine, at first

Seconds from start to exit, three times in turn. Ours is `check` of the imported run, with reading and confirming; Porcupine reads rows of integers, and confirms nothing.

| history | Porcupine | cutcheck | its import | the bar |
| --- | --- | --- | --- | --- |
| the 102 of etcd, in one command | 0.30 to 0.31 | 2.4 to 2.5 | | half of Porcupine's: missed |
| a million operations, unique values, 1,000 keys | 1.9 to 2.1 | 6.3 to 6.8 | 7.4 | the same: missed |
| 736,000, five values, 1,000 keys | 1.4 to 1.5 | 4.1 to 4.3 | 5.9 | the same: missed |
| the same on one key, once | out of memory at 7 GB | 4.4 | 5.8 | |
| 76,000, a tenth unknown, a stale read | no answer in 10 | 1.4 to 1.5 | 1.6 | 5: met |
| list-append, a million transactions, strictly serializable | | 8.9 to 10.0 | 22.5 | 5: missed |

The searches are not what costs. For the five values, starting and reading alone take 0.7 s, which is the bar. Of a profile's samples in the question, the two listings by join have 46%,
the two orders of events 28%, the engine's search 9% and the checker's replay 11%. Column logs save 0.15 s. The 102 small runs are all cold code, at about 20 ms each.

**etcd's Raft,** 100 seeds each, with values that repeat (`trials/histories/etcd.toml`). No sound run fails, and every verdict is confirmed in full.

| bug | registers, by the timestamps | registers, in every schedule | a model, in every schedule | Porcupine, from an earlier trial |
| --- | --- | --- | --- | --- |
| a lost deletion | 32 | 37 | 64 | 64 |
| a stale read | 16 | 57 | 57 | 27, with unique values |

A lost deletion shows in its own answer, which has the value that is still there. As a write and a read, the read may come first; a model's step has both at once.

**The register suite takes twice as long,** by one run each: 14.8 s against 7.2 on 200,000 operations of clients alone, and 11.7 against 5.6 on 400,000 events with servers. Each generator now
asks whether a request is a retry, and there are seven for four.

## Where we differ from upstream

Of the public histories whose workloads we have, all agree but three, which upstream passes though they read a value that nobody in them wrote: `rw-register.edn`,
`rw-register-keys-wfr-valid.json` and `cyclic-versions.edn`. They fail here with `garbage-read`. Those that Elle calls `unknown` have no edge: we refuse the empty ones, and pass the others.

Three choices were needed to agree:

- Porcupine takes each failed compare-and-set for a mismatch, and Knossos takes none. The default is Knossos's, unless the error says so. All 102 of etcd get Porcupine's answer even so.
- Knossos lets a read of nil match anything, and 89 of its valid histories have such a read though its model starts at 0. At first we ignored those reads where the register could never hold nil, which passed a store
  that loses a key. But in all 120 of its register histories, each such read begins before any answer has shown another value: the key had not been created. So such a key starts as nil, and every read counts.
  Taking `--initial` as a write that may come at any time was the other rule; it would pass a stale read of that value. That excuse was too wide, and [is now gone](bugs/lost-first-value-passes.md).
- A counter that is never read passes, with a warning.

We infer more than Elle does by default: that a write follows what its transaction read, and at the strong levels that a register's versions keep real time. Both follow from the level.
`RandomTransactionsTest` holds all that against a search of the orders.

## What the planted bugs showed

The checker took any `invalid` on trust if the model calculates, since it can't rule out an overflow. A bug planted in the engine's test of a call against its answer got through that way.
It now trusts only the error that says so. Of 569 bugs planted in the checker's new and changed classes, none escaped.

The speed work that followed, and what is next, is in [timed-histories](timed-histories.md).
