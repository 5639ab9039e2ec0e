# Hunting for wrong verdicts

A wrong `held` is stopped by the independent checker. In 1.0 a wrong `never_held` was not, unless the user asked for
`--certify`, so detection was read line by line by someone who had not written it, and then attacked where the
existing random tests are blind. Those use tiny runs and values below 100.

## Wrong verdicts found

**One message can be both halves of a case.** Found earlier, by brute force. A two-sided case whose halves are the
same set of messages was refuted because no *two* of them were ever in flight together, although one message satisfies
both halves. Commit 214bd3a: "one message can be both halves of a two-sided case".

**An option that is never chosen can still overflow.** Predicted from reading, then found by `HugeValuesTest` within
1,500 runs. The normaliser turns `max(a, b) >= c` into `a - c >= 0 or b - c >= 0`, once it has checked that both sides
are far within 64 bits. It judged `max(a, b)` by its range, which is small if `a` is the least long and never wins.
Then `a - c` wrapped and the comparison folded to the wrong constant. This is not exotic: "no deadline" is often
logged as the greatest long, under a `min`. Two changes: the check now looks at every option and branch, and a
comparison that fails it is taken apart without subtracting, so it still gets the pair method. Afterwards 40,000 runs
of 40 queries agreed with brute force.

Identity-hash order decided the order in which guards were merged, and so, slightly, what the allowance was charged.
No differing report was seen, but a query at the edge of the allowance could have had one. The sets are now ordered.

`x % 1000000000000000000 * 100` was `invalid` for a small `x` that is never negative. It fits now.

The independent checker's reader took a second zstd frame that was cut off in its header for a clean end, and so
confirmed a report on logs that `check` rejects. It now measures every frame first.

## Out of memory in 768 MiB

| query | cause | change |
| --- | --- | --- |
| nested message aggregates over a field with 900,000 different values | an object, a map and a cache for each group of one message, none of it counted | groups under 64 messages are made on demand; outcomes and remembered results are charged |
| a product for each pair of 512 processes | the spent workbench was still held while the formula was compiled, and compiling had no limit | it is let go first; effects are charged, and not copied past 4 million |
| many sets of messages, paired (from reading; not reproduced) | 512 x 512 links for each case, and no limit on the sweep's work | sets are linked as wholes; the sweep can give up |

## Plausible queries that had no fast method

About 130 new queries were asked of full-size runs. These got general rules (one run each, on a busy machine):

| query, in short | before | after |
| --- | --- | --- |
| a sum `==` K `and any(p.term > 5 ...)`: leaving out the warm-up | 142 s, a slice for each process | 1.9 s, one slice on the stretch that the disjunction spans |
| `count(src(m) == name(p) or dst(m) == name(p) ...)` for each `p` | `incomplete` | 1.5 s |
| a message against its receiver's state, the message outermost | `incomplete` at 4,096 processes | the receiver is looked up |
| the same large set of messages for each of 512 processes | `incomplete` | 0.2 to 0.7 s |
| `max(m.ts for m in inflight) > K`, 900,000 values | 14 s | 0.7 s |
| `count(any(... for m in inflight) for p in procs) >= 2` | search | 0.3 s |

## What held up

- 120,000 verdicts on runs of 60 to 1,500 events and 2,000 on runs of 20,000 to 200,000, with thresholds moved to the
  edge by bisection. Each was asked of a fresh detector with two threads and of a used one with none, and was certified.
  Plain search, which finished for 95%, never disagreed.
- The deepest and longest queries that the parser admits: no stack overflow, and each ended within 16 s.
- Wrong guesses: lifting a quotient can't overflow, since its edge lies within the dividend's range; the search's
  wrapping arithmetic is sound; 40 nested slices fit in the heap (though they take 90 s).

## A second hunt: the level search, and the methods beyond the classes

Both were read and then attacked by someone who had not written them. No wrong or differing verdict was found.

- **The level search.** 12,500 searches agreed with brute force. Most ran on a copy with tiny chunks, parts and words,
  so that 4,100 had several parts. 16,500 were resumed from a random checkpoint with fresh workers; these, and threads,
  gave the same bytes as a plain search.
- **The [new methods](beyond-the-classes.md).** A million verdicts on small runs agreed with brute force, a quarter of
  them with values scaled by up to 2^60. Those of the new methods were also certified.
- A wrong `held` from a gate needs a formula that is avoidable although the greedy schedules failed, and on small runs
  they seldom fail. So 440,000 of the million came from a copy in which they always do, guesses skip their samples, and
  the new methods go first.
- On runs of 60 to 40,000 events, 33,700 thresholds were bisected, each on a fresh checker and on a used one. Plain
  search finished for 6,100 of the new methods' verdicts, and never disagreed.
- Twelve bugs were planted to test the hunt itself. Four escaped at first, in `Relations` and `Shallow`. Generators were
  written for those shapes, and then all were caught.

## A third hunt: joins, history and the new rules for sums

Someone who had not written them read the join, the binder, the rules for projections, staircases, direct messages,
cutting planes and factoring, the ticks of a skew, and the checker's join. Reading found nothing. Fuzzing found no wrong
verdict, but two bugs in the checker. Both need one process with a huge value while the others have small ones, which
no generator had: they scale all values alike, and then the query is simply `invalid`.

**A process was multiplied with itself.** `p.x * q.x for p, q in pairs(procs)` fits if it does for every two different
processes. The checker bound both names to one process, and did the arithmetic before it compared them. The check ended
in an internal error. Comparisons of processes now go first.

**A caught overflow left half a term behind.** If the difference of a comparison's sides passes 64 bits, the checker
compares them directly. The pieces of the difference that it had built stayed in its scratch space and became the start
of the next term. Only internal errors were seen, but a corrupt term could have confirmed a false verdict.

What held up:

- Over 80,000 predicates from a new grammar: integer and text keys mixed, `unset` names, hidden names, chains of `prev`,
  empty domains, skew, and up to 18 processes in clusters. Conjuncts were added until each was just never true. Brute force
  agreed with the join, the bound formula at every cut, the rules without the join, the checker's join and the published
  verdict. A false `never_held` was never confirmed.
- Most of those ran on a copy whose thresholds were 1 or 2, so that zones, slices, caches and trees are used on small runs.
- 39,000 questions about sums, most at the exact edge, each also with random rules left out so that later ones get their
  turn. The proof for one side of the edge was never accepted for the other.
- 19,000 mutations of the [blind questions](blind-questions.md), on runs of 8,000 to 22,000 events with small budgets and
  skews. The checker refused none.
- 5,800 questions were cancelled at a random safe point. The same `Checker` then gave the bytes that a fresh one gives.
- False alarms: leaving out `linear` or `slice` gives errors and wrong witnesses, since later rules assume that those have
  taken the regular conjuncts. The order of the rule table is part of its soundness.

## A fourth hunt: the set-at-a-time joins, induction, peaks and suites as code

Someone who had written none of them read the rewrites of both joins, the engine's induction, key holders and shared
watermarks, `InboxCeiling`, `SparseNetwork`, the ranks and ticks of a skew, parts of the witness evaluator, the expander
and the search for a peak. Reading found nothing. Fuzzing found no wrong verdict and no confirmed false claim, but one
lost verdict.

**A witness was shrunk by the wrong key.** The checker's evaluator reads whatever the run lacks as 0, so where a string
that is declared `unset` meets a map, `UnsetKeys` first writes `""`. The code that shrinks a witness calls that evaluator
directly, and left the step out. For `p.s in p.log` it looked up the key `"0"`, and shrank the witness to a cut that the
checker then refused, so the question ended as `failed`. The diagnosis had the same omission. The older test of this
case passed because its witness could not shrink wrongly. Commit 5a800e3e.

The runs were narrow, with 2 to 24 processes and up to 200 events. They had self-messages, lost and duplicated messages,
idle processes, maps with text and integer keys, and conservation laws that are kept or broken once. Queries came from a
typed grammar with hidden and reused names, repeated and almost repeated aggregates, almost symmetric pairs, and six
spellings of `any`. Brute force gave each expression's value at every cut, and thresholds were put on both sides of the
exact edge. Many runs had a skew. Some batches had values, keys and timestamps near 2^62 and 2^63, or `unset` names.

| compared | how many | differed |
| --- | --- | --- |
| certified verdicts on 2,985 runs, with brute force | 195,446, of which 12,333 were peaks | 0, and the 2 failures above |
| the witness evaluator's values, with the reference's | 274,347 | 0 |
| false claims, with a neighbour's proof, a bare `join`, `induction` or `invariant`, or a schedule | 251,746 | none was confirmed |
| on 182 runs of up to 8,000 events and 140 processes: other spellings at the edge of a certified peak | 3,060, and 4,557 false claims | 0 |

Of those verdicts, 27,377 that were not `held` rested on a join, and 11,762 on induction. More than half of the fuzzers
ran a copy with about 35 thresholds lowered to a few rows, some of them with the join forced or left out. On the real
thresholds, a coverage tool showed 99% of the lines of `detect.join.scan`, `verify.join`, `verify.batch` and both
inductions reached. Its first report also showed that `abs` of a difference and stable predicates were never drawn, so
the grammar got them. Parameters, definitions, includes and `sometimes` were tried by hand only, and held up.

Wrong guesses: `max(…) - 5 > x` taken member by member can't wrap for a member that never wins, since such a query is
`invalid`. The searches of one peak can't take each other's checkpoints, since those are filed under the program's
fingerprint. And dozens of alarms were the reference evaluator's, which reads an unset string as the key `"0"`.

Then the two outside oracles were run on 5a800e3e, on new seeds. To save time the JVM had only its quick compiler.

| oracle | first seed | agreed | differed |
| --- | --- | --- | --- |
| `oracle.py fuzz`, 250 rounds | 8810000 | 500,000 | 0 |
| `oracle.py fuzz --extended`, 250 rounds | 8820000 | 500,000 | 0 |
| `midsize.py`, 500 runs | 8830000 | 148,906 | 4 |

All four are faults of `midsize.py`, on two long runs whose balances grow to the end of 64 bits. On seed 8830099 its
score, a balance less a constant, wraps, so it expects `never_held` and `avoidable` of a local condition that a plain scan
of the log finds true in 452 states. On seed 8830246 it logs values beyond 64 bits, which `check` rightly rejects, twice.
It skipped 2,482 verdicts that were `invalid` and 77 that were `incomplete`. One honest proof was confirmed only in part.

What this hunt did not show:

- Eight bugs were planted to test it, each for 80 s, which is about 2,800 verdicts. It caught the three in the checker and the one in
  `InboxCeiling`. It missed those in `ReductionBounds`, `InductionBox`, `SharedWatermarks` and `SymmetryBreaking`. The whole hunt
  was 70 times as long, but was not repeated with them. So it says more about the checker than about `--no-certify`.
- Nothing was compared at the limits of memory or steps: caches that overflow, the last resort, or a peak that ends `incomplete`.
- `SparseNetwork`'s flows were seldom reached, and nothing was tried on a cluster.

## A fifth hunt: the rewrites for speed and size

Someone who had written none of it read the new columns, maps and parser of `trace`, both inductions, the grounding, the checker's
order and most of the closure solver, while they were still changing. No wrong verdict of the engine was found.

**The checker confirmed false claims about a map's keys.** Its join had begun to list a key once for each stretch of states in which
a process has it. So in `sum(p.m[k] for k in p.m)` a key that was removed and came back counted twice. A long run of the checker's own
tests showed it minutes before the fuzzer did. Commit 619ebbf8. The fuzzer's 78 failures were all this one, and passed once it was mended.

The other findings, all mended:

| found | how | commit |
| --- | --- | --- |
| a law that rests on the skew was no longer confirmed: a Lamport time plus a tick does not rise along the order | reading | 79bc5bc4 |
| a tar was accepted although its second extended header had a wrong checksum | comparing with 2da0e4fb | 2f9b4c53 |
| `verify` overflowed its stack on a proof of 990 nested steps | editing reports | 3751c759 |
| `definitely` of a count and a maximum was confirmed only in part | new questions | 4c5a7f40 |
| a search for `sum(p.term … if p.holds_lease) > max(p.term …)` was not confirmed | new questions | |
| a pair `and` an unrelated condition fell from 0.1 s to a search of 11 s or more | new questions | a9fc9db5, 483dfa2a |

The last three came from deletions that lost nothing on the committed suites. Conjunctions of two ordinary questions showed them.

| compared, on successive commits of the day | how many | differed, beyond the above |
| --- | --- | --- |
| awkward and damaged logs and tars, read on 1, 3 and 8 threads, with 2da0e4fb; the 716 legal ones were also audited | 1,200 | 11 name another byte of a damaged tar |
| uncertified and certified verdicts at the exact edge, with brute force, on 3,888 runs of up to 10 processes | 351,745, and 53,473 peaks | 0 |
| false claims with a neighbour's proof, a bare step, a random schedule or an edited proof | 1,145,261 | 0 |
| on 158 runs of up to 90 processes and 2,500 events: false claims at the edge of a certified peak | 13,664 | 0 |
| new questions on full-size runs, with 2da0e4fb, at last on 26b0a420 | 230, of which 3 were `invalid` | 1 confirmation; see below |

Of those verdicts, 37,719 came from a copy with lowered thresholds. Then the outside oracles were run on new seeds, with only the quick compiler.
The engine changed once more meanwhile, so the counts are for two commits.

| oracle | commit | first seed | agreed | differed |
| --- | --- | --- | --- | --- |
| `oracle.py fuzz`, 250 rounds | c0ad2bb7 | 9910000 | 500,000 | 0 |
| `oracle.py fuzz --extended`, 250 rounds | c0ad2bb7 | 9920000 | 500,000 | 0 |
| `midsize.py`, 361 runs | c0ad2bb7 | 9930000 | 106,826 | 0 |
| `oracle.py fuzz`, 40 rounds | 26b0a420 | 9950000 | 80,000 | 0 |
| `oracle.py fuzz --extended`, 40 rounds | 26b0a420 | 9960000 | 80,000 | 0 |
| `midsize.py`, 158 runs | 26b0a420 | 9940000 | 49,207 | 0 |

On two more seeds, 9940006 and 9940013, `midsize.py` logs values beyond 64 bits. Its own oracle crashes on them, and cutcheck rejects the logs.
It skipped 2,052 verdicts that were `invalid` and 79 that were `incomplete`. Two honest proofs were confirmed only in part.

This hunt planted no bugs to test itself. It did not try `unset`, cancelling, the limits of memory, zstd logs that are damaged, or a cluster.

## An empty zone as a member

Dropping a zone map's times at a single cut [let the engine refute a true predicate](deciding-less.md#joins-orders-and-schedules): `ended and any(not any(… for f in events) for e in events)`.
The checker refused it, so it showed as `failed`; with `--no-certify` it was a false `never_held`. The corpus of `CheckerBugsTest` found it, and `dc0afbcd` mends it. Afterwards the checker refused none of
16,400 random questions and peaks on runs of up to 300 processes and 14,000 events. Such fuzzing is weak here, though: 220 of those peaks did not find the bug in the faulty build.

## A sixth hunt: boxes, flows along causes, running totals and skipped tests

Someone who had written none of it had 50 minutes, while it was still changing. Most of the changes since b8dd96e2 were read, but not
the zone maps or the checker's table builders. **The hunt found no new wrong verdict, lost warning or confirmed false claim.**

Most of the new paths are taken only on large runs. So a copy of the engine and the checker had about 170 thresholds turned into variables.
For each run a random share of them fell to 2 or 3, boxes were mostly allowed, and half of the time the joins were left out. The runs were narrow,
with up to 25 processes and 500 events. They had laws that are kept or broken once, lost and duplicated messages, messages to self, and
timestamps scaled by 10^-22 to 10^15, a third of them with a skew. From the third row on, values reached the ends of 64 bits. Brute force gave
each expression's value at every cut, and both modalities were asked on both sides of the exact edge. False claims got their neighbour's proof, or
a bare `boxes`, `induction` or `join`. One question in eight was asked again of a fresh `Checker`, and had to give the same bytes.

| engine of | minutes of one core | verdicts | false claims | differed |
| --- | --- | --- | --- | --- |
| f2d6d482 | 7 | 73,103 | 130,673 | 0 |
| b083bf56 | 9 | 85,895 | 153,919 | 0 |
| e57032ef | 5 | 29,053 | 53,303 | 0 |
| 0ccc7323, graphs and operations only | 1 | 8,430 questions | | 0 |
| 51d9fcbd | 9 | 42,432, of which 5,974 had a leading `for` | 68,645 | 0 |
| 8fc28224 | 2 | 8,176 | 14,423 | 0 |

**The first two rows missed a real bug.** At a single cut, an aggregate took an empty zone for a member, and the engine refuted a true predicate,
which the checker refused. It was found elsewhere, and mended in dc0afbcd. A coverage tool had shown the changed lines of the zone maps as reached, but the
grammar hardly had `ended and` with one aggregate inside another, joined by an inequality. With those it caught the bug in 5 of 28 runs
of b083bf56, and the later rows have them. Lines that are reached say little about a join.

| compared | engine of | agreed | differed |
| --- | --- | --- | --- |
| statuses, peaks and warnings with 5939ae0c, on 11,000 to 70,000 events: mutated suites, and thresholds and filters at a peak | e57032ef | 2,380, of which 272 had warnings | 0 |
| the same, on up to 200,000 events | 51d9fcbd | 1,912, of which 208 had warnings | 0 |
| `oracle.py fuzz --extended`, from seeds 7720000, 7750000 and 7760000 | f2d6d482, 51d9fcbd, 8fc28224 | 20,000, 20,000 and 12,000 | 0 |
| `midsize.py`, 30, 12 and 4 runs from seeds 7710000, 7740000 and 7770000 | the same three | 8,257, 2,734 and 712 | 0 |

5939ae0c left another 191 questions open, with no budget and 2.5 s for each. `midsize.py` also compares a shuffled suite on four threads.

An arc of a flow may now join any two events, and only random proofs forged one. `ArcCheckTest` compares every pair with brute force.

Wrong guesses: both joins stopped asking that a cut has the messages of a leading `for`, and a rewrite might still have assumed so; no question showed one.
Several fields are packed into one key if their widths, as doubles, allow it; those can't cancel, since each range has 0.

What this hunt did not show:

- `oracle.py fuzz --graphs` gave no result. It stops with a `KeyError` of its own when `witness.key` is a tuple. And 5939ae0c has no graphs, so on
  large runs only the checker judged them.
- Four small runs were dropped after 20 s, without finding out whether the engine or brute force was slow.
- It did not aim at `unset`, cancelling or the limits of memory.

## Still open

- `any(p.view[name(q)] > q.captured_sum for p, q in pairs(…)) and not ended` on a full-size Tollgate run is decided, but the checker runs out of the
  default budget. 2da0e4fb confirmed it in 16 s; now that takes a larger `--budget`. The checker does not leave `not ended` out first.
- A spread (`max - min`) that bounds or one state would settle goes to the join first, and takes 1 to 3 s where it took under 0.5.
- `ConjunctSlice.conjunctsOf` charges no steps, and is cubic in the worst case. With a forged proof, a maximum over three nested domains
  kept the checker there for eight minutes under a budget of 20 million steps.
- The checker can still overflow on a binding that is no member, if it takes a third name to show that. With one huge
  `x`, `not any(p.x * s.x < 0 and s.y == p.y for p, q in pairs(procs) for s in history(q))` ends in an internal error.
- Aggregates are written out, so some end as `incomplete` whatever the budget: `pairs` with a body that reads both
  values at 4,096 processes, three nested process names at 512, and the spread (`max - min`) or a self-join of a message
  field with about a million different values. Scoring messages in the pair sweep, as states are, would fix the spread.
- Non-linear terms over all pairs of 512 processes spend 20 to 30 s in planning and trial schedules before the search.
- A unit of the level search is never smaller than a chunk, of up to 64 cuts. With 4,096 processes that all matter, its
  outcome is then some 150 MB: too large to come back from a helper, and four threads run out of 768 MiB. One thread fits.
