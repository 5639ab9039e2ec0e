# Derived variables, statistics, rows and holds

## The problem

On etcd's Raft, "no send between a crash and its restart" was `incomplete` in three spellings, and a p99 needed a quadratic query that was `incomplete` at 4,900 operations.
A verdict showed one stuck payment of three. A witness's schedule had 2,374 turns that no simulator could follow.

## What was chosen

| form | how | what it rules out |
| --- | --- | --- |
| `[derive]` | engine and checker each compute the columns. They are compared change by change, and become a `Trace` like any other, with a `Checker` of its own | no rule knows of them, so all rules work on them |
| a question's derivations | follow its expanded query as text, as a model does | reports, helpers of a search, proofs' digests and the gate's wording all go by that text already, and needed no change |
| `sends`, `receives` | parsed as `sent` or `received` with `sender(m) == s` | a new domain would have touched some 25 files. The two evaluators of a single cut recognise the pattern, and go straight to the event's messages |
| `distinct` over many cuts | a count over the keys of an added map that has the column's values | see below |
| `percentile` over many cuts | compared with c, it is the sign of a sum with a weight for each member | flows decide it |
| `finally`, `select` | compiled loops with a hash join, and for `finally` the join engine if those are slow | the join's own listing may repeat a row, and a percentile needs each exactly once |

Not built, and so not measured:

- `distinct` as "count the bindings that no earlier one equals". It needs an order on messages and processes that the language lacks, and is quadratic in a hot value.
- `percentile` as a `min` of the values that enough others do not exceed. That is the quadratic query that users wrote.
- One extended trace for a whole suite. Codes of new strings would then depend on which questions are asked, and `verify`, which has one verdict, could number them otherwise.
  The price is that a variable is computed again for each different set that reads it, and that a checker keeps only two such sets.

## Measurements

Milliseconds for one question, with its confirmation and without reading, on two cores of a machine whose load was about 50 on 32 cores. They are single runs, and good to a factor of two.
The recipes are on `examples/machines/simulate.py --clients 400 --calls 1630`, which is 2 million events. "Warm" is the fourth round in one JVM, with a new `Checker` for each question.

| recipe | in one `check` | warm: deriving twice | warm: deciding and confirming |
| --- | --- | --- | --- |
| never after Y until Z | 1,450 | 259 | 278 |
| A leads to B within T | 1,867 | 656 | 267 |
| a state machine | 401 | 191 | 54 |
| a sliding window | 1,229 | 852 | 92 |
| a percentile | 1,585 | 1,198 | 347 |

Deriving twice is 70 to 90% of that, and the two computations share nothing. So where `check` has several threads, the checker's now runs beside the engine's. A node's job has one core, and does as before.
These are of seed 7, on four cores at a load of 30 to 50. "Cold" is `check --only`, three times in turns, and "warm" the third to fifth round in one JVM.

| recipe | cold, before | cold, side by side | warm, one thread | warm, side by side |
| --- | --- | --- | --- | --- |
| never after Y until Z | 923 to 1,057 | 625 to 766 | 364 to 396 | 298 to 321 |
| A leads to B within T | 1,612 to 1,919 | 972 to 1,370 | 669 to 692 | 504 to 542 |
| a state machine | 585 to 719 | 322 to 379 | 167 to 199 | 136 to 142 |
| a sliding window | 1,674 to 1,962 | 948 to 1,155 | 635 to 746 | 382 to 407 |
| a percentile | 2,044 to 2,287 | 1,323 to 1,461 | 1,017 to 1,187 | 678 to 718 |
| its limit | 2,214 to 2,341 | 1,467 to 1,713 | 978 to 1,091 | 614 to 673 |

"Before" ran without the launcher's cache of classes, and an earlier single run with it took 723, 1,329, 393, 1,460, 1,741 and 1,926. So the warm columns are the fairer measure of the change.

The aim of a second is met warm with two threads. Cold, two recipes meet it, two are at it, and the percentile misses it. On one thread the percentile misses it warm too.
A single run is checked by the quick compiler, which inlines no closure, and an event passes some fifteen on each side. The optimising compiler gave no gain, since the run ends before it has paid.
Of the percentile's cold time, deriving is 48%, building and auditing the columns 12%, the engine's value 11%, and the checker's 26%. Of that, 10 go to searching for each state's value, and 6 to auditing the order a second time.

On a payments run of 2 million events:

| query | ms | method |
| --- | --- | --- |
| `finally percentile(99, …)` of a request joined to its answer; of every message's transit | 642; 523 | loops |
| `finally distinct(m.txn for m in sent)`; of `(src(m), dst(m))` | 225; 387 | loops |
| `highest percentile(90, (p.locks …))` | 752 | sum |
| `possibly any(… for e in events for m in sends(e))` | 327 | join |
| `highest max(count(true for m in sends(p)) for p in procs)` | 9,222 | join |
| `highest distinct(m.txn for m in inflight if m.kind == "commit")`, skew 50 | 34,394 | windows |
| `highest distinct(k …)` of the prepared transactions, skew 50 | 41,054 | windows |

A tester found `distinct((p.g, p.x // 2) …)` left to a visit of every cut. Maps of values now follow arithmetic with literals. Any other expression still is left so.

## Holds on etcd

Of 100 runs with `stale_read`, 57 are not linearizable in some schedule, and 30 of those are linearizable in their own. Each of the 30 got one hold, and one got two: a client's call, by 111 to 744 ms.
The simulator was given an option to delay a client's call, and the new runs were checked with `definitely not linearizable` and `skew = 0`.

| delay | runs of 30 that then fail for real |
| --- | --- |
| the holds | 10 |
| the holds and 10 ms | 8 |
| 0 ms at the same calls | 1 |

That proves less than it seems to. The simulator draws all its random numbers from one stream, so a delay changes the rest of the run, and 27 runs in 100 fail anyway. The reason names the held call in only 1 of those 10, and in 4 of those 8.

So it was repeated with [each throw drawn from a hash](trials/holds-on-etcd) of what it is for: a message, an operation, a fault or a timeout. Those are other runs: of 100, 22 fail, and 37 more only in another schedule.
They got one hold each, and three got two, of 18 to 514 ms.

| delay | runs of 37 that then fail for real | with the held call in the reason |
| --- | --- | --- |
| 0 ms at the same calls | 0 | 0 |
| half of each hold | 6 | 1 |
| the holds | 31 | 29 |
| the holds and 10 ms | 31 | 29 |

The other six were not looked into. A hold says when the call must come, and the stale leader may have stepped down by then.
All of these hold a client's call. Holding a message in the network was not tried on this system.

## A hold's id

A `Trace` keeps no ids, which would cost every reading for the sake of a few failures. So `MessageIds` reads the receiving line again: for the four holds of a sentence, and with `--proofs` for all.

## What the checker no longer trusts

At first both sides' changes went through one builder, which also compared them, and both took the parser's rewriting of `sends` and `receives` on trust. One slip there would have misled both alike.

| option | why not, or why |
| --- | --- |
| a second builder, and a `Run` that reads columns of its own | every reader of `Variable` in the checker would need an interface, in its hottest loops |
| the checker keeps plain lists, and holds the finished run against them (`ColumnAudit`) | chosen: it is how the reader of logs is trusted too |
| a domain of its own for `sends`, in both sides' joins and groundings | two more cases in each, for what a filter already says |
| hold each rewritten clause against the query's text, and see that its state is in every cut (`MailAudit`) | chosen |

`FaultyAdditionsTest` plants 17 slips in the shared code. Each fails a question, and none gives a false verdict. The recipes took 3.1 to 3.8 s in all, against 3.2 to 3.9 s before (warm, three tries each, in turns).

## Next

- Share a derived column between the sets that read it, where it has no new string. Give the checker a cheaper test of a finished column than computing it again.
- Make `count(… for m in sends(p))` a column of the process, which would mend the 9 s above.
- Holds for histories with repeated values.
- For the cold second: a cursor for the checker's values, the order's audit kept for an extended run, and rules evaluated a column at a time in place of closures.
- A suite's names in the page's query box.
