# What the shipped suites presume, and how they ask it

Three suites inferred facts that a log could have stated: that a `skew` was given, that a lock was exclusive, that a write had failed. Each inference had a false
pass and a false alarm. Figures are the engine's steps, which don't depend on the machine, on generated runs with skewed keys. All verdicts were confirmed in full.

## Locks

| format | verdict |
| --- | --- |
| demand that each release is an event | fails every server that releases and grants in one step |
| three maps from a grant's id, to its lock, holder and mode | every server must rewrite its logging. And in a quiet run the unlogged `waits` has strings, which can't be compared with numbered locks |
| `holder` as before, `mode` by lock, and `shares` for shared grants only | chosen. A server with exclusive locks adds one map. A key of `mode` can be compared with integers and strings alike |

Edges through a node for the lock would make one that upgrades wait for itself, so a waiter has an edge to each sharer. On 231,000 events `deadlock` takes 4.5 million
steps as before, or 13.5 million if 60% of grants are shared. The premise fell from 176 million to 0.7.

The detector's suite does without modes if nobody is aborted or left waiting, since no answer then depends on an edge.

## Isolation

On 100,000 transactions, 300,000 events, in millions of steps of the engine and of the checker:

| run | `serializability` | `strict_clients_are_ordered`, without `skew` |
| --- | --- | --- |
| plain, with the suite of 3.1 | 69, 90 | 792, 421 |
| plain | 82, 103 | 243, 222 |
| 1% of outcomes unknown | 266, 397 | |
| 50,000 transactions that log each read, and read their own writes | 121, 147 | |

What was tried first:

- **One graph for all runs**, with the generators for unknown outcomes and replaced reads: 209 million on the plain run. So the plain graph is asked first, and the full one only of a run that needs it.
- **Asking in each edge's filter whether its transactions took effect.** The join lists rows for all cuts, and applies such an aggregate after pairing: 32 million steps for one generator on 20,000 transactions.
  Now a transaction of unknown outcome has one node for the edges that come in and one for those that go out, and a single edge joins them if it took effect.
- **Edges from all earlier versions only into a writer that skips one.** For the same reason this had no answer in 15 s on 20,000 transactions, with `ended` in the filter or without.
  A version in doubt is found by its label instead, which needs no aggregate. Its cost still grows with the timeouts of a key times its versions.

Snapshot isolation now has each dependency once, and one edge from a transaction's first layer to its second. It takes 85 million steps on the plain run, where it took 99.

## Spellings that mattered

The planner pairs two `any` that an `and` joins. So `iso_database_is_unlogged` and `tpc_requests_are_known` have doubled counts: with `any`, the checker's steps ran out.
A filter that a healthy run may never pass is written `a if c else false`, since a condition on an `unset` name excuses only its own conjunct from the warning.

## Heartbeats

A transaction that spanned a round trip of heartbeats counted as answered. Three of them hid a stale read: each dependency had its message, but the chain as a whole had none (`fixtures/txns-chain-with-heartbeats`, and the simulator's `HIDES_BEHIND_HEARTBEATS`).

| option | result |
| --- | --- |
| demand that the commit's own event has the answer, or that a process without transactions sends it | a monitor that answers heartbeats does both. And sound runs fail whose client logs the receipt apart, or whose nodes are clients too |
| name the database's processes | no default is both safe and right |
| an edge from each commit to each beginning that is `not before` it | no answer in 39 s on 20,000 transactions |
| an edge to each process's first such state, found by a `count` | 3 s. But by reasoning two independent shards then make a cycle of two such edges, which no schedule has together |
| `any(cycle(…) for q in procs)` | no answer in 25 s |
| **one layer of the graph for each process** | chosen. Two such edges into one process shorten to one, so a cycle is exact |

On 100,000 transactions of 8 clients and a logged database, `strict_clients_are_ordered` goes from 219 to 536 million steps, and its checker from 233 to 661: from 5 s to 22 s, timed once. `iso_database_is_logged` leaves that out, and so does a skew. [A guard](timed-histories.md#the-shipped-suites) now spares most runs.
At first a chain had no edge for a read that had left its map, and so `fixtures/txns-chain-by-forgotten-read` passed.

## Queues

A waiter has an edge to every holder but itself, and whoever is ahead of it waits for the same holders. So a queue adds a cycle only if the waiter shares the lock itself: a reader upgrades, or reads again, behind a writer.
Some servers let it go ahead, so an edge to every other waiter would fail sound runs. The log states it in `behind`. Without that map, a run is refused only if such a request is never granted. `LockQueueSimulator` has all three servers.

Finding the later grant ran the checker out of steps on 126,000 events with 3,000 upgrades. With a look at the event that ends the wait first, it took 157 million.

## Left open

- With timeouts or skipped versions, the chains compare all pairs of a key's versions, so a large run without a skew may need `iso_database_is_logged`.
