# Cycles, linearizability and replay

Five of forty questions about a transactional ledger could not be asked: deadlock, serializability, linearizability, "for every key, definitely",
and a schedule to replay. Elle and Porcupine judge the one order that happened. We wanted every order that the messages allow, with a second opinion.

## The forms

They are one branch of the syntax tree, `Tabular`. A generator is kept as the `any` of its row, so names, types, overflow and warnings needed almost no new code.
Engine and checker each take the forms out in one package, `graph`, and hand what is left to the rules that they had. The joins list the rows: each got one class that
halves a case until its values are single, and then emits it instead of stopping.

## Cycles

An edge is there at the cuts that have one event and lack another; a row that depends on more is a chain of such edges. Edges share a cut exactly if no end among them is in
the past of a start, so sharing is decided pair by pair. Finding a cycle is still NP-complete, with no messages at all: a process for each variable of a formula, and three parallel
edges of one ring for each clause.

| step | rules out | in a prototype, on 2 million events, it left |
| --- | --- | --- |
| components of all edges that ever exist | edges on no cycle at all. This decides serializability | 28 to 100% of a lock service's edges |
| components of the pairs of edges that follow each other and share a cut | whatever a rule about neighbours forbids, such as an order of keys or of ages, without being told the rule | none; 100 edges of 408,495 for philosophers with a footman |
| depth-first search | the rest | |

**The proof has no ranks.** The prototype sent a rank for each node and edge, but it shared its list of edges with its checker. Two independent joins cut a row's interval in different
places, so the ranks would have had no common names, and a proof would have had a number for each edge. The checker finds its own in linear time, by another algorithm, and tests that no arc
goes down. The proof only says which graphs to try.

**Mixtures.** Bounds for a graph in the boxes of the search would have touched three evaluators on each side. Instead a graph that is never true becomes `false`, the rules are asked about a
weaker and a stronger predicate, and what is left is walked cut by cut. That is exact everywhere, and slow for a `definitely` of a cycle that comes and goes.

## Linearizability

It is no condition on one cut: a stale read needs two moments of a schedule. So it is a whole query. Values are unique, and an acknowledgement is a read of the written value, which makes a timeout
just a write with no such read. Swaps chain values into blocks, and an order of blocks gives each operation a level. That order is a linearization exactly if no answer comes at or before a call of a
lower level, since each operation can take effect at the latest of its own call and all those.

- *Some schedule fails* exactly if a pair is out of order within a block or against the zero's, or two blocks can each have an answer no later than a call of the other (Gibbons and Korach). Ordering the
  blocks depth first by "may have to precede" leaves few such pairs to try.
- *Every schedule fails* exactly if "must precede" has a cycle. It is asked key by key: one schedule for all keys would include sequential consistency, which is NP-complete.

Here the order is hard to find and easy to test, so the proof has it, as hashes of the values.

## For each

One join at the full cut lists the bindings that are false there. A second lists, for all bindings at once, the cuts at which the predicate is true; every schedule passes those if each event that they
need is before each that they lack (Garg and Waldecker). Each binding that is left is written out with literals, and is a question for the usual rules.

## A victim on no cycle

`any(not reaches(…) for …)` was at first left to the walk, which made the cookbook's phantom victim useless beyond a few dozen events. A path at the least cut of a binding is there until one of its edges
ends, so only the cuts with such an end need another path. That is exact, and for a true deadlock it is one search.

## First measurements

`bench/graphs.py --seed 47`: 512 processes, one core of a busy machine, a fresh process, one run each. Times are seconds, and "decide" includes the checker. All verdicts were confirmed in full.

| run and question | events | read | decide | ratio | decide, on a tenth of the events |
| --- | --- | --- | --- | --- | --- |
| `ordered`, no deadlock | 2 million | 1.4 | 4.7 | 3.2 | 0.6 |
| the same with a skew | 2 million | 1.7 | 6.3 | 3.8 | 0.7 |
| `wait_die`, no deadlock | 2 million | 1.5 | 3.7 | 2.4 | |
| `ordered --needle`, one deadlock | 2 million | 1.4 | 2.7 | 1.9 | |
| `primary`, linearizable | 2 million | 1.6 | 7.9 | 4.8 | 0.8 |
| the same with a skew | 2 million | 1.4 | 12.7 | 8.9 | 1.1 |
| `primary --keys 1000`, linearizable | 3 million | 1.9 | 12.7 | 6.9 | |
| `transactions`, serializable | 2 million | 4.7 | 31.4 | 6.7 | 3.3 |
| `transactions --needle`, read committed | 2 million | 1.4 | 22.4 | 15.7 | |

The aim was three times the reading. Deadlock is near it; linearizability and isolation miss it. Ten times the events took eight to twelve times as long, but the small runs include the JVM's warming up.
Porcupine takes 3 seconds on two cores for one order of a million operations on 1,000 keys, so all orders with a second opinion cost more than its one, and not half, as we had hoped.

Two questions without a skew ended `incomplete`, since the concurrent pairs of a call and an answer exceeded `EngineLimits.CONCURRENT_WORDS`: `primary --keys 1` at 3 million events, and `clients_only` at 2 million.
With a skew both are decided.

## Review

No wrong verdict turned up in 12,600 from a wider grammar than the tests' (integer keys as texts, shadowed names, states 0, string values), held against brute force. One forgery passed: `verify` never read the `bindings`
of an avoidable `for`, so a report that blamed another key was confirmed in full. It now must name the binding that the schedule avoids.

A tuple under `witness.key` is a JSON list. A reader in Python must make a tuple of it before looking it up; no JSON value would spare it that.

## Second round

Gains of single changes are seconds in a profile, before and after, on a machine whose speed varied by a third.

| problem | change | by itself |
| --- | --- | --- |
| on one key, each answer listed all 448 requests in flight as missing from its past | calls are numbered as late as a schedule can have them, so those requests come after the answer and need no list | a million operations: `incomplete` at 1.5 GB, to decided at 0.75 GB |
| each process looked at each call of a key again | an answer starts from the latest one whose past it has, of any process | engine 0.44 to about 0.25; checker 0.8 to about 0.5 |
| merging clocks, which the quick compiler does not vectorize | a message whose sender knows all that the receiver has heard is copied. The checker has columns only for processes that end edges | the checker's merges for deadlock, 0.9 to 0.15. Half of the merges go for registers, which the noise hid |
| under a skew the engine merged a clock for each tick | one number an event for the ticks, as the checker had | not measured alone; 3 of 10 s with the two rows above |
| the checker kept lists of lists at each node | flat triples | 1.15 to 0.27 |
| a string, and in the checker a record, for each node | numbers only | engine 1.4 to 1.2, checker 1.1 to 0.8: the hash table's cache misses stay |
| three arrays a node in Tarjan's algorithm; linked lists in Kosaraju's | one array; packed neighbours | 2.5 to 0.9; 2.5 to 1.6 |
| strict serializability listed every pair of a commit and a later begin | such edges are paths through a copy of the run's order | `incomplete` at 200,000 events, to 3.8 s there and 35 s at 2 million |

Together, with the checker's cheaper audit of maps (2 s of serializability, 0.5 of deadlock): seconds to decide and confirm, old and new in turn, seed 60447, under a load of 30 to 60 on 32 cores.

| question | old | new | new, on a tenth of the events | resident MB, old and new |
| --- | --- | --- | --- | --- |
| deadlock | 4.3, 7.0, 7.9 | 2.4, 3.6, 5.6 | 1.1, 0.6, 0.5 | 537, 537 |
| serializability | 48.7, 38.7, 59.2 | 34.9, 28.1, 30.5 | 6.4, 5.7, 4.4 | 2,786, 2,606 |
| linearizability | 9.5, 9.6, 11.5 | 5.7, 7.5, 5.6 | 3.2, 1.4, 1.6 | 711, 575 |
| the same with a skew | 9.7, 16.9, 11.7 | 7.1, 7.1, 7.5 | | 815, 729 |
| a million operations on 1,000 keys | 18.3, 18.0, 14.0 | 14.4, 14.2, 9.3 | | 899, 829 |

[performance.md](../docs/performance.md#deadlock-isolation-and-registers) has the ratios to reading. **Only deadlock without a skew is safely within three.** Of serializability's 24 s in a profile, the two joins took 13, looking for a filter that never
selects took 8, and the graph algorithms 2.5. The joins alone are twice what the aim allows. For registers no part is large any more: the joins take a third, the two sweeps a third, and sorting and ordering the rest.

Not done, and why:

- **The run's arcs written in the recipe.** `(prev(e), e)` and `(sender(m), receiver(m))` as edges need no new code, but they ignore `skew`, so the clients' logs alone would always pass.
- **Four 16-bit counters to a word.** In a loop of its own, 670,000 merges took 0.13 s instead of 0.42. That is a tenth of a question, for a second layout of clocks on each side.
- **An order of values by one number each**, with no lists of missing calls. Pasts in a quorum are not nested, so we expected many inversions, each of which both sides must search. Not built.
- **A table of what is in the past**, for clients with no order. They stay `incomplete`, after 15 s.

The packages grew, from 3,664 and 2,112 lines to 3,969 and 2,419, mostly by the rule for `before` on each side and the check of `bindings`.

**Memory.** By `bench/CheckMemory.java`, sampled four times a second, the live heap with the trace was 330 MiB for deadlock, 344 for registers, 534 for clients with no order, 590 for serializability and 810 for all four isolation levels, where a node reserved 498 to 556.
A suite with generators now gets 200 more bytes an event. A node with one core and a heap of 2.4 GiB, sent five such runs at once, answered all 14 questions in 150 s.

## Third round

Shares of deciding and confirming serializability, in one profile before and one after. Whole runs differed by more than this from one to the next.

| change | engine | checker |
| --- | --- | --- |
| nodes with small integers are found in an array (`HybridTable`) | 8.1% to 4.5 | 3.3% to 1.9 |
| sources are taken away before any search for components, which leaves nothing of a healthy graph | 4.5% to 3.3 | 8.2% to 4.8 |

Finding a register's values in one such array, and not by key, changed nothing, and is not kept. The aim of three times the reading stays missed.

## Left out

Repeated values, deletes, queues and models of the user's own, for which one schedule is NP-complete already; isolation without versions, which needs a solver; and nested temporal operators.
