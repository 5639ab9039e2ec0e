# Conservation laws

The induction was [rewritten later](#second-round-one-addend-at-a-time), and `invariant` removed. The sections before that tell of the first version.

## The problem

"Is the money conserved?" is the first thing that anyone asks of a payments system, and on Tollgate it was what the engine did worst. At 0a21eca, on
512 processes and 2 million events:

| law | took | and ended |
| --- | --- | --- |
| for each account, with rights in flight (`q03`) | 20 to 33 s, in a join that gave up and then a search | `never_held`, which the checker could not confirm |
| from outboxes through a log to replicated ledgers (`q35`) | 2 s | `incomplete`: too large to write out. On a buggy run too, where it is true at the last cut |
| `credit_conserved` of payments, when broken | 0.1 s | a witness of all 2 million events |

We had one special case: `ProductElimination` wrote a sum of products as a polynomial of degree two in "event e is in the cut". It did the bank's
total, and could not do a maximum over three ledgers. See [writing-out-history](writing-out-history.md).

## The idea

Fix a topological order. Every cut but the empty one has a last event e. The cuts whose last event is e lie in a box, between e's causal past and all
events before e. If e changes a sum by one amount at all consistent cuts of its box, and so does every other event, then the sum at any cut is its first
value plus the amounts of the cut's events. For a law all amounts are 0. The first event whose amount is not 0 broke it, and that event's past is the witness.

The design's trial proved only "F is never other than c", with a term language, bounds and clocks of its own: 1,678 lines, 1.1 to 2.0 s for `q03` and 7.6 s
for `q35`, with no skew and no checker.

## What I chose

**It is a rewriting, and not a pattern.** `LawRule` replaces a sum by its value, or by its linear form, and lets the formula fold. So `a > b or a < b`,
`abs(a - b) > 0`, `not in [0]`, one side of a law, a guard, a disjunction and `definitely` need no case of their own. It also covers what the polynomials did, which
are gone. A third system, whose questions were written blind, gave a use that I had not foreseen: a count of jobs that are open at a shop and queued at a scheduler is linear,
because the one interval lies inside the other, and a flow then bounds it.

**The proof has no data.** The claim does not depend on the order, so the checker makes its own sweep. `invariant` is the same for "no event makes this true".

**The engine's own parts.** The graph is the search's (`FormulaCompiler`, `ProgramNodes`), and so is the interval arithmetic. A skew is one more process of ticks, so
it needed no line. The trial streamed exact vector clocks in a second pass. I start from the event's own receipts and ask `Reachability` only about cells whose
range blurs a change. That was 6% of `q35` and 12% of `bank_total`, and there is one pass. Now the case that has the frontier comes first, since it needs no question, and looking up stops while it finds nothing. I did not build the clocks to compare.

**Saying no is cheap.** A sum is tried only if it has one value at three cuts, or the least change would turn its comparison, or it has a product for each of many keys.
Functions of different processes can't cancel, so plain sums are passed over at sight. A sum is dropped at its first change, and after eight such the sweep ends.

## Writing out was half of the work

`q35` has 350,000 addends. Each of these was needed to get it under the memory limit:

| change | without it |
| --- | --- |
| a loop over processes visits a key's holders, and binds its body once, with the entries absent, for all others | 90 ledgers for each record |
| an inner aggregate is shared by all keys that give it the same arguments, such as `r // 1000000` | a maximum for each record, so that no watermark is shared |
| `all(l.applied[..] <= r for l in ...)` becomes a comparison with that shared maximum | that spelling was `incomplete` |
| a busy entry is built once, and a rising one is compared with a number by binary search | a thousand steps for each record |
| a total that the query repeats is bound once | two spellings were `incomplete` |

The trial found the holders by trying the body on a stand-in process. In our translator that would have needed an "unknown" value in every factory.
Replacing the entries by their zeros in the syntax tree needs none.

## Invariants

With joins switched off, I tried the induction on every `possibly` of payments and on 31 of Tollgate's. It was far better than I expected: `committed_on_quorum` took 2.5 s,
`q14` 2.8 s and `q46` 9 s, all cold, and most others well under a second. It failed on what is too large to write out (`log_matching`), and wasted 3 to 4 s on each
wide sum. So it is the rule for 32 or more disjuncts over 3 to 16 processes, judged by a sample of 16. A join still comes first, since it writes nothing out.

## The result

`tollgate/score.py --full`, seed 412, one core of a busy machine, one try:

| run | decided, and confirmed in full | seconds | times `zstd -t` | MiB | of which `q35`, `q03` |
| --- | --- | --- | --- | --- | --- |
| healthy | 60 of 60 | 38 | 88 | 1,711 | 7.2 and 2.0 s |
| buggy | 60 of 60 | 33 | 77 | 1,565 | 2.5 and 1.4 s |
| stopped under load | 60 of 60 | 46 | 71 | 1,543 | 9.0 and 2.4 s |

That is 78 times `zstd -t` in all, against 136 before, and **it misses the bar of 60.** `q35` is a fifth of a healthy run, about half of it in the engine. Cold, a third of the
engine's part is compiling. Of the rest, a quarter is writing out and half the sweep, which mostly waits for memory: each addend is a few small objects. An operator
for "the entries above a watermark" that keeps them in flat arrays from the start is what I would try next, on both sides. After `q35` no question takes over 3 s.

## Wrong guesses

- I let a join have a law for each key first, as before. It spent 14 to 18 s before it gave up. `BalanceRule` now goes first, and twice it did not see a spelling
  (`not in [0]`, and `max(abs(..))`). It is the one place where the text still matters, and only for the time.
- When a per-key law is broken and only one side is asked, there may be no witness. I sent that back to the join, for 20 s. The few keys that are left take 2 s by the other rules.
- I counted the first change of a sum as a failed witness even where I wanted its linear form, so the ninth such sum ended the sweep.
- Induction took over "two lease holders while n7 is busy", with a disjunct for each pair, and was five times slower than the sweep of the guards.
- I expected much from not marking a watermark's comparisons when only a follower catches up. It saved 6% of the steps of `q35` for 30 lines, and I did not keep it.
- A law that holds only once all processes have reached some period is no job for induction. From the guard's least cut on, its changes cancel, which `linear` now sees.

## What it does not do

- One side of a law that is broken in the other direction, across watermarks, is a bound on a sum that is not linear. On the buggy Tollgate run `q35` with `<` is `incomplete`.
- Groups of addends are judged apart, so changes that cancel only through the order between two groups are missed. The sum then stays as it was.
- `bank_total` gained nothing. Warm, the engine takes 0.5 to 0.6 s, about what the polynomials took, and 1.1 s with the checker. The first time it takes 2.9 s, and 5 s with the checker, since there is more code to compile.
- The engine grew: about 2,300 lines came and 750 went. `weaken`, `factor` and `staircase` stay, since committed queries need them for sums that are not linear.

## How it is tested

`EventInductionTest` compares the amounts with the sum at every cut of random runs, and also requires that a linear sum is found to be so. `ConservationLawsTest` asks
five laws of a small pipeline in 21 spellings, against brute force, with and without skew, and checks that a witness is the least cut of the first guilty event.

## Second round: one addend at a time

The sweep spent about a microsecond on each change, mostly waiting for memory: it went through a graph of up to a million nodes in the order of time. Counting the
nodes showed that nearly every addend is a product of two or three step functions, of a few steps each.

So now each addend is followed alone, through its own few events (d24ff448). Where an event's change depends on another process, the box is halved, and each case adds
a term "so much, if the cut has these events" to one polynomial. The two sides of a transfer cancel there, without anybody grouping them. Only the terms that are left ask the order of events,
and drop those that precede another. That form is unique, so no linear sum is missed unless an addend has too many cases. A comparison with a number keeps only the steps of a watermark
that cross it, which replaced the sorted comparisons. The package went from 1,100 lines to 850.

| deciding, ms of CPU, on a busy machine | before | after |
| --- | --- | --- |
| `bank_total`, warm | 500 | 270 to 310 |
| `revenue_conserved` of the fulfilment system, second time | 615 | 280 |
| `q35`, with the quick compiler | 3,200 | 1,600 |
| a guard around each scheduler's whole sum, with the checker, first time | 16,600 | 1,800 |

Part of that is cheaper writing out, which is now over half of the engine's time for a law.

- **A pure polynomial** would need no intervals at all. I did not build it: a comparison of two busy values has a term for each two steps.
- **I forgot the early exit.** A sweep by time stops at the first event that is not linear, and one by addend does not. `hot_key_crowd`, which is no law, went from 2 s to 12. Now, once a busy addend leaves a
  product, later events are left out, and the whole run is done only if that product cancels.
- **A hash.** Two spellings of `q35` remember an inner aggregate by partition and offset. Lists of small numbers collide in Java's hash, which cost 1.5 s of 3.5.
- **`invariant` is gone.** With it switched off, the guard lost nothing: the join decides all of those questions.
