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

## Measurements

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

Two questions without a skew end `incomplete`, since the concurrent pairs of a call and an answer exceed `EngineLimits.CONCURRENT_WORDS`: `primary --keys 1` at 3 million events, and `clients_only` at 2 million.
With a skew both are decided.

## Left out

Repeated values, deletes, queues and models of the user's own, for which one schedule is NP-complete already; isolation without versions, which needs a solver; and nested temporal operators.
