# Boxes: one general rule for the formulas that no special one takes

**Problem.** One `incomplete` question leaves a whole run undecided. To find such questions I wrote two new systems from the user docs alone, before reading the engine: a stream processor with checkpoint
barriers and exactly-once sinks, and a cache hierarchy with leases and gossip. Of their 91 questions, one was `incomplete` on every long run, and four more took 9 to 49 s. Then I wrote 79 harder ones, of which 15 were `incomplete` or
cancelled after 15 s.

Unless it says otherwise, a figure is of one run of 1.5 to 2 million events and 260 to 512 processes, on one core of an overloaded machine. Steps are in millions, as engine + checker.

## Which method could have decided them?

I gave 17 of the slow `possibly` questions to each method alone.

| method | decided |
| --- | --- |
| the join, with 200 million steps | 0 |
| the rules for formulas, with 500 million | 4 |
| the checker's own search, with no proof and 5 s | 9 |

So the checker was stronger than the engine. It halves the cuts and drops from the term what each half settles. The engine's search evaluates the whole formula in every box, and its rules take a pass over the run for each case.

| option | why not, or why |
| --- | --- |
| project the order onto a case's events | a pass for each process of the case, and the checker would need a second kind of run |
| teach the search to restrict its formula | it comes after all the rules have spent their steps, and has no cheap box for one key |
| a new rule, with boxes that are a range of the timeline's ticks | **chosen**: a split costs the events around it, so a case costs its own changes |

The checker first replayed it with its old search. That left "replicas agree whenever no update is in flight" unconfirmed after 1,076 million steps, where the engine took 5 in its boxes. So it has the same kind of box now, in its own code.

## What each change gained

| change | question | before | after |
| --- | --- | --- | --- |
| boxes | most of a key's copies are stale | `incomplete` | 25 + 159 |
| | a count over keys of an `any` | 1,079 + 80 | 52 + 80 |
| the checker's own boxes | replicas agree when quiet | not confirmed | 34 + 86 |
| it keeps `max - min` whole, and both sides first follow only the nearest edges | the same | 34 + 86 | 26 + 10 |
| those edges alone, and a pass more for each case that is refuted | the same for 5,166 chunks | 3,466 + 859 | 642 + 433 |
| a message that is passed on counts once | a window of three, over three hops | `incomplete` | 344 + 193 |
| a join with aggregates stops early, for a try of the written-out form | a job's output is ahead of its sources | 1,552 + 133 | 73 + 133 |
| a sum's peak by one flow | uncommitted rows | 16 s | 4.6 s |
| both | the worst lag of a job | 49 s | 2.7 s |
| a climb's join stops at its first match | the lag of a replica | 1.9 s in the join | 0.8 s |
| the states at each true cut of the run's own order are tried as intervals | Tollgate's `q48`, buggy | `incomplete` | 218 + 0 |
| pivots have no limit of their own | `hot_key_crowd`, 100,000 events | `incomplete` | 253 + 997 |
| a `for`'s message need not be in the cut | each acknowledged record was pending | over 10 s | 2.0 s |
| a greedy schedule is charged what it takes, not 100 passes | a majority shares each of 29 periods | `incomplete` | 3.4 s |
| the checker assumes local conjuncts in sums | all idle, and the totals differ | over 12 s | 23 + 3 |
| both joins go to a key's holders by an equality, wherever it stands | `p.value[k] != q.value[k] and p.version[k] == q.version[k]` | over 5 s | 10 + 22 |

The last was a cliff in the order of two conjuncts. Only the fuzzer of spellings found it.

## Questions that it was not built on

Before any change I wrote 25 questions about a third system, a chunk store, and did not look at their times. Seven were cancelled after 12 s. With the first version of boxes, joins and peaks, three were.
Of 45 later ones about the queue and the fulfilment system, eight were `incomplete` or cancelled after 10 s. Several rows above came from those two sets, so **expect about one in six such questions still to be slow**. They were written to be hard.

## On new seeds

Seconds of CPU for a whole suite, with the checker and without reading, in a new JVM each time. Old and new took turns. The new one also has the other speed work of that day, and the first two suites are the ones that it was mended for.

| | b8dd96e2 | 51d9fcbd |
| --- | --- | --- |
| the stream processor, 46 questions | 84.1, 80.8, 71.8 | 20.2, 17.0, 14.2 |
| the caches, 45 | 32.8, 33.5, 28.1, and one `incomplete` | 21.2, 22.1, 23.9 |
| the chunk store, 43 | 20.9, 19.7, 19.9 | 11.0, 10.9, 12.5 |

Of 500 new respellings (seed 9301), 492 took at most 1 s or three times the best. **The aim was 99%, and 98.4% missed it.** None was `incomplete`, but one was cancelled after 15 s.
Three of the seven slow ones took the best spelling's steps, so they were probably pauses on the busy machine, and one took 1.7 times as many. The other three and the cancelled one are `held`, and all but one of them are a count less its complement,
which the witness's evaluator still reads as it is written. On an earlier build, all 300 respellings of the three new suites were within the limit.

## What could go

Each of 17 rules was switched off in turn, on the questions of the guard's suites that it answers.

| without | happens |
| --- | --- |
| `pivot`, `span`, `factor`, `staircase`, `first`, each conjunct alone, the exact sum | one or more questions each are left open |
| `direct`, the balance | 3 to 7 times as slow on some |
| `few`; the intervals of a disjunct; bottlenecks at dead ends | little, on the one to seven questions that each answers. Kept: `few`'s question is then near the limit on steps, and the others are a few lines |
| `weaken` | 13 million steps become 22. I deleted it, and then wrote a question whose threshold is the peak of the weaker count. That was `incomplete`, so it is back |

**So no rule went, and the engine grew by about 2,300 lines.** Boxes need slack. Near a sum's peak only flows are exact, and the special rules are the ways to get to a flow.

## Wrong guesses

- That one short turn would do for every join. `committed_on_quorum` needs 17 passes, got 15, and then took over 15 s written out. The turn now grows with the number of cases, and a case of up to six processes goes back to the join.
- That giving up at the first hard box makes a failed try cheap. A sum is hard only at its peak, so that cost up to 1.5 s on the yardstick's sums. A few wide sums now get three passes.
- That Tollgate's `q37` grows faster than the run. At 20 million events it is decided by flows, in 12 steps an event and 2 s. On the short run the join's bounds happen to be enough.

## What is left

- The peak of a count whose members each depend on several processes is mostly `incomplete`. Thresholds with some slack are decided. It needs flows inside the boxes.
- A count over processes of a lookup by a changing key, such as "workers whose job no scheduler has", is too large to write out, and too wide for the join.
- `definitely` of a count, between what a bottleneck and a schedule can show.
- A `for` of 780 bindings that asks for no message in flight takes 25 s, and is not confirmed.
- "All are idle, and some message is in flight" takes the checker 12 s.
- A join's peak still takes 10 to 20 joins. One join whose threshold rises as it goes is untried.
