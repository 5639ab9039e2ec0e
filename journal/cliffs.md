# Cliffs: find them by machine, and mend them by normal forms

**Problem.** Two unseen suites each had one question that ended `incomplete` on every healthy run. Patches for those spellings gained 3.3 times on them, and 1.04 on new ones.

Unless it says otherwise, a figure is of one run of 512 processes and 2 million events, on one core of an overloaded machine. Steps are in millions, as engine + checker.

## The fuzzer

`bench/spellings.py` applies up to five of some 35 rewrites to each question. Its first 350 respellings, on runs of 100,000 events, had 36 faults and no contradiction.
Most came from four rewrites: a conditional for `and`, `max` of a flag, `count(…) >= 1`, and a count as a total less its complement.

These are 500 respellings of eight suites on six systems, at full size. A question is cancelled after 15 s. Each column was run once, and no seed was used before its column.

| | 22d54e97, seed 9001 | 9724f36e, the same seed | 561b58b8, seed 9002 |
| --- | --- | --- | --- |
| within 1 s, or three times the best spelling | 417 | 490 | 489 |
| slower | 37 | 9 | 10 |
| cancelled | 32 | 0 | 1 |
| `incomplete` | 11 | 0 | 0 |
| not confirmed in full | 3 | 1 | 0 |

**The aim was 99%, and 98% missed it.** Of the last column's ten slow ones, two took the best spelling's steps, and so were probably pauses of the collector. The other eight are `held`: the witness's evaluator and the reason
still read the query as it is written. The unconfirmed and the cancelled one were both the checker's, and were mended afterwards. One author wrote the rewrites and the normal forms, so this says little about spellings that are in neither.

## Where the normal form lives

| option | for | against |
| --- | --- | --- |
| once, in `query` | half the code | one wrong rewriting would fool both opinions |
| in each of the engine's two front ends | it can see the run | that is how the cliffs arose: each knew other spellings |
| on the syntax tree for the engine, and on `JoinFormula` for the checker | two representations, and no shared code | about 2,000 lines. **Chosen** |

So the engine grew, which it was not meant to. The rules that this replaced were only some 200 lines.
The second opinion paid at once: the checker's first version turned `sent` into `inflight` in an aggregate's conditions but not in its value, and three of 10,000 random verdicts `failed`.

Terms are not moved across a comparison, except where one side is a constant. Fitting bounds each side alone, so their difference could overflow.

## New questions

Respellings don't find new shapes, so I wrote 127 questions in three rounds, each before trying it. Of the first round's 58, eight ran into a limit of 6 or 8 s; of the third's 31, one ran into one of 12 s.

| change | question | before | after |
| --- | --- | --- | --- |
| an aggregate that compares its members with outer values goes to the join | sends within a second of each send | over 6 s | 27 + 50 |
| the same, for keys | stale holds on one process | 783 + 807 | 1 + 30 |
| a zone whose rows all count is added at once | those sends | 27 + 50 | 13 + 50 |
| a peak's witness need only reach the value, once nothing passes it | their peak | over 6 s | 1.1 s |
| an aggregate splits its range no finer than a quarter of the outer one | `failover_time` | 599 + 35 | 96 + 35 |
| a slice has arcs for comparisons of two processes; the checker pushes only those that have moved | `bank_total_quiescent` | `incomplete` | 39 + 157 |
| a `max` of entries that are never negative visits only the holders | `q12b_max_asked` | over 8 s | 35 + 35 |
| a sum of several maps is a sum for each | holds and captures of a payment | over 6 s | 89 + 118 |
| `!=` is taken to be selective; the checker binds no pair where a known key leads to the name | logs equal at j and different at some i before | over 6 s | 83 + 110 |
| a stand-in leaves the entries at other keys alone | terms rise along a log | over 6 s | 112 + 218 |
| the checker factors an `or` | two votes before each commit | not confirmed | 5 + 21 |
| an `any` needs only a range's first state, and no loop over a process that only leads to its history | a commit that no coordinator ever decided | 877, not confirmed | 20 + 49 |
| no `or` is distributed beside another aggregate; members are tested on the exact order | a version that no put had | `incomplete` | 148 + 767 |
| the checker asks every member for a hindering extreme | a commit past all positions | over 12 s | 132 + 239 |
| the checker's free steps are 600 for each event and message, not 150 | each committed entry is on a majority | not confirmed | 882 + 1,487 |

Chains of three and four keyed joins were fast already, in the five that I wrote.

## Wrong guesses

- That "a version that no put had" was slow for its hot keys. "A maximum of nothing is 0" had become an `or`, which was distributed, and so every replica's key met every put of that key.
- That the exact order should be asked only in cases that had been split in vain. With a threshold of three windows that question stayed `incomplete`; with none it takes 2 s.
- That turning a count of keys into `len` was harmless at any time. It then no longer cancelled against another count, so it comes last.

## What is left

[Boxes](boxes.md) took up most of these.

- A cheap conjunct such as `i <= p.commit_index` cuts a range into many parts, and probably each then pays for the aggregate beside it. Trimming the range first is untried.
- A count over all keys of an `any` over processes goes to the search. A window of 3,000 members costs about 1,600 steps for each event.
- Tollgate's `q48_group_agrees` is `incomplete` on a buggy run, and the quorum store's `hot_key_crowd` on one of 128 processes. Both were before, in their own spellings.
