# Lockstep, and lookups by value: what five more systems showed

**Problem.** After [boxes](boxes.md), about one hard new question in six was still `incomplete`, unconfirmed or far too slow. I wrote small simulators of five systems that are unlike ours: a lock service, sagas,
gossip with a counter CRDT, chain replication, and rate limits. Then I wrote 267 questions in three rounds, each round before trying it, and mended between rounds.

Unless it says otherwise, a figure is of one healthy run of 600,000 events and 48 to 256 processes. The machine was overloaded and each JVM was cold, so costs are steps, in millions, as engine + checker.

| round | questions | `incomplete`, or cancelled after 5 or 6 s of CPU | the same at f3776f47, after mending for them |
| --- | --- | --- | --- |
| any shape | 160 | 35 | 21 |
| invariants that hold by design | 77 | 18 | 10 |
| mostly neighbours of what had been mended | 30 | 4 | 3 |

**So the rate did not fall from the first round to the second: each round finds new families.** The third says only that the cures carry over to similar questions.
A cold JVM alone takes a few past that limit: three of those ten need 120 to 320 million steps.

## Quiet moments

"When nothing is in flight, these agree" was the commonest failure, for the whole run, a key, a channel or a process. "Replicas that have applied as much have the same map" is the same question.

| option | why not, or why |
| --- | --- |
| a slice for each case | that is what it did: ten passes a case, and then cutting planes for a comparison of two processes |
| boxes | each split costs the events around it, and a quiet conjunct needs one for each message |
| run the join on the slice | its clocks and timeline assume an order with no cycles. Not tried |
| tie events into groups, and read the values that change in the same groups from one process | **chosen**: the cost is the case's own changes, and the usual constant folding does the rest |

The rule only drops disjuncts, and never hands the moved functions on. The two sides may pick different processes to read from, and the later steps of a proof name their sums by events.
It decides nothing where replicas converge by different steps, as when the last writer wins.

## What each change gained

| change | question | before | after |
| --- | --- | --- | --- |
| lockstep on the slice | no update in flight, and two replicas differ | over 10 s, and left for the search | 45 + 41 |
| | all are idle, and a request is in flight | over 5 s, in the checker | 12 + 17 |
| lockstep for each case | a channel is empty, and its two ends differ | over 5 s | 9 + 7 |
| | a key is behind, and no update of it is in flight | 117 + 117 | 22 + 16 |
| sums that cancel within each group | no tokens in flight, and the totals differ | 245 + 83 | 12 + 4 |
| | the same for each backend's load | 623 + 673 | 41 + 72 |
| equal counters as ties | the same index, and different maps | `incomplete` | 177 + 45 |
| boxes before the join's full turn | an open saga with no message | 728 + 55 | 78 + 23, with lockstep |
| relays cancel in any linear sum | a lock is at one client or in one message | over 5 s | 39 + 27 |
| keys are looked up by their value | requests of one tenant | 603 + 433 | 24 + 44 |
| so are processes, and a variable's steps | clients that want one lock | 595 + 0 | 11 + 0 |
| the checker looks up by process and value | one edge's requests at one backend, 2 million events | 95 + 1,269 | 95 + 97 |
| a count of two is a pair | two holders of one lock | over 5 s | 27 + 66 |
| a case for each value | most edges serve one tenant | over 5 s, in the search | 30 + 31 |
| a rare condition skips a busy one's steps | busy clients on one key, 2 million events | 1,075 + 1,028 | 111 + 111 |
| a key's age is a clock against a deadline | a count of sagas older than 30 ms | `incomplete` | 11 + 25 |
| zones confirm order under `not before` | two concurrent grants of a lock | `incomplete` | 32 + 90 |
| the checker cuts no lasting key by a busy flag | a clean head differs from its tail | 21 + 1,191 | 21 + 90 |
| it tries elimination on a sum for each process | a replica's counter is above the total | not confirmed | 71 + 166 |
| it reads a full count as a conjunction | the peak of nodes that are behind | not confirmed | 3.8 s |
| induction once for a peak, not at each step | money that open sagas have charged | 3.2 s | 1.4 s |
| no induction on a wide maximum | the spread of each entry | 369 + 35 | 69 + 35 |

On new runs of 2 million events, 24 of the mended questions were all decided and confirmed, in 0.4 to 9.5 s each. Of the 449 questions of the older suites, these changes made one much cheaper, and none much dearer.
The three modules grew by about 2,400 lines.

## Spellings

The witness's evaluator now takes `count(a.op != b.op or …)` as all tuples less the exceptions, which it can look up, and a reason stops listing tuples at 100,000.

These are 500 respellings of the eight suites of [the earlier rounds](cliffs.md), at full size. Each column has a new seed, and was run once.

| | f3776f47, seed 8401 | c74583ea, seed 8402 |
| --- | --- | --- |
| within 1 s, or three times the best spelling | 497 | 490 |
| slower, up to 2.6 s | 2 | 8 |
| not confirmed in full | 1 | 1 |
| cancelled after 15 s | 0 | 1 |
| `incomplete` | 0 | 0 |

**The aim was 99%, and the last measurement's 98% missed it.** Four of its slow ones took no more steps than the suite's own spelling. The first column's unconfirmed one, `n - watermark >= 1`, was mended before the second. The second's two are open:

- The checker does not cancel a count against its complement if their loops are in different orders.
- `sum(1 for … if the whole violation)` spends its time on the warning that a filter never selects, when that filter joins two keys of a map. That was so before.

Of 200 respellings of the new questions, 198 were within the limit. One of the other two showed that `max(1 for …)` was not read as `any`, which it now is.

## Wrong guesses

- That `count(…) > 1` as a pair would suit the checker as it did the engine. Both names had one text in the plan, so it bound them together, and paired all the idle clients by their empty lock. The second now has a name of its own.
- That the join's first turn could be short wherever messages are in flight. With a case for each key the formula may not fit, and then the join is the only way. It is short only for cases of processes.
- That splitting a box on its rare message first would decide "a message carries more than the total". It stayed `incomplete`, so I took that out again.
- That lockstep should take "all idle, and some process holds a lock". Its slice cost 23 where boxes found the witness in 1.

## What is left

- A count, or its peak, whose members each depend on several processes that nothing orders: lagging chains, tenants that are active anywhere, calls to overloaded backends. These are most of the failures, and they end as `incomplete`.
- A count over processes of a lookup by a changing key, unless no member ever counts.
- Conditions on all keys of two maps at once, such as "equal vectors, and different values".
- Dense gossip. Each pair of 48 nodes against each other's entry takes 397 + 466, and the same with `!= max(…)` is `incomplete`.
- A waits-for cycle between processes, with over 100 waiters on one lock. Its edges are listed pair by pair.
- A `for` of hundreds of bindings that each need passes over the run.
- Fine timestamps with a skew, which I did not work on.
