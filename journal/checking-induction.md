# Checking conservation laws

## The problem

On Tollgate the checker gave up on `q03`, a law for each of 50,000 accounts, and could not have confirmed `q35`, a law across two watermarks. It knew one
trick for sums that are not linear: expand each small addend into a polynomial in "event e is in the cut", and hope that all products cancel. That knows
nothing of order, and `q35` is true only because a replica applies a record after the broker has logged it.

## The options

- **Reduce the polynomial by the order.** If e precedes f, then the product of the two is just f. Products of concurrent events are a basis, so this would be
  exact. Not built: it needs a grid for each addend, which a maximum of long counters does not fit, and about a million questions of precedence.
- **Induction over events**, as the design's trial and the engine have it. The proof needs no data, and the checker may take its own order. Chosen.

The polynomial is last in the commit before "verify: remove the polynomial expansion of products, which induction replaces".

The first design, a sweep of the whole run, is described next. [The second](#one-addend-at-a-time) replaced it.

## How the sweep was built

It works on the checker's existing terms. The linear parts of a sum never enter the sweep, since `EventWeightsBuilder` already adds up their changes; so
`q03`, `q04` and `credit_conserved` need no boxes at all. What cured `q03` was writing it out over only a key's holders. For the other addends, each event's
change is found by the cheapest of four means, and the last is the checker's ordinary search, so the rule is complete. Vector clocks are made only when
the first event needs them: `bank_total` never does.

Under a bound on skew the order must keep to the ticks, or a cut without its last event might not be consistent. A stable sort of the topological order by
the last tick in each event's past does that, and the past of that tick is a lower end for the box.

## The numbers

CPU seconds of the checker alone, at 512 processes and 2 million events, on a machine so busy that single times vary by half. Collecting garbage comes on top.

| question | 0a21eca | first version | now |
| --- | --- | --- | --- |
| `q03` | gave up | 0.9 | 0.8 cold, 0.2 warm |
| `q04`, `credit_conserved` | under 0.3 | 0.4, 0.1 | the same |
| `q35` | the engine gave up | 5.5, and 2.5 collecting | 3.5 cold, 1.8 to 2.8 warm |
| `bank_total` | 1.3 cold, 0.4 warm | 2.2 cold, 1.4 warm | 1.3 cold, 0.5 warm |

The time goes into cache misses on the addends' objects, so each gain came from having fewer of them:

- `r >= max(applied)` was lifted into a condition on each replica, for each record. It now stays one comparison with a shared maximum, and only the
  events that pass `r` mark it.
- An addend `x if c and d else 0`, with `x` and `c` on one process, keeps one function for the two.
- A sum keeps only its addends while it is expanded, and not its tuples and members.
- An event that depends on one partner is settled by two cases on intervals. Building and cancelling terms for it took a third of the sweep.

Of 37 respellings, some with skew, all are confirmed in full. Three forms first failed, and `AggregateRewriter` now turns them into the usual ones: a law
written twice, as `a > b or a < b`; `x if c else 0` in place of a filter; and `all(...)` in place of a maximum.

## What the sweep missed

`bank_total` is no faster than the polynomial was, and it is the checker's costliest question on payments. Half is writing out, and half the sweep. Terms in
flat arrays would help both, but every other rule of the checker reads the same terms.

## Wrong guesses

- I expected the vector clocks, of 512 entries for 1.5 million messages, to be most of `q35`. They are a fifth.
- A law under a guard, such as "once every depot has reached period n", is no law of the whole run, and was lost for another reason. Its guard was kept as
  one shared maximum, which elimination could not see into. Once it can, the sum cancels in the narrowed box, and the 56 bounds of the engine's proof are not needed.

## One addend at a time

The sweep had to keep every addend, an index from events to addends, and for `q35` vector clocks of all 512 processes. A profile of `q35` gave a quarter to those clocks,
and the collector took a further second a round to copy terms that were each used a few times.

The polynomial that was first turned down is now the design, with the induction in place of its grid. An addend is expanded as soon as it is written out, over its own
events alone, and is then garbage. An event whose change is the same throughout its box gives a linear term. Otherwise the box is halved, and each part gives a product.
Most products cancel in a hash table, and the order is asked about the rest. The sweep is last in the commit before `df4efe25`.

One evaluator (`EventEffect`) replaced the sweep's four means of finding a change. Beside bounds it tracks whether a part depends on the event, on other processes, or on both
at once. So a maximum whose changed operand is beaten anyway needs no halving.

The checker alone, one core of a busy machine, the quick compiler only, first round. The times include tables and clocks that other questions would share, and vary by a third.

| ms; MB allocated | the sweep | one addend at a time |
| --- | --- | --- |
| `bank_total` | 1,030; 308 | 710; 196 |
| `q03` | 615; 117 | 480; 85 |
| `q35` | 3,700; 1,224 | 2,100 to 2,250; 598 with the past from receives. 2,900 to 3,300; 587 without |

Side by side at the end, under more load: `bank_total` 1,460 against 940 to 1,040, `q03` 920 to 1,110 against 600 to 670, and `q35` 4,700 to 6,640 against 2,020 to 2,400.
So the aim of a half is met at best for `q35`. What is left is flat: no method has 7% of the samples.

**When to ask the order.** An answer "yes" is cheap and saves a halving. An answer "no" is a walk through the run, and saves nothing.

| before a box is halved, ask | `q35`, best round | `bank_total`, best round |
| --- | --- | --- |
| only the labels of a chain | 2,000 to 2,090, with a million products | 420 to 590 |
| always the exact order | 1,550 to 1,980 | 430 to 470, of which 22% is walks that mostly say no |

Now it is asked for as long as that mostly saves the halving, and otherwise for one event in 32.

**The past from receives** gave each event of an addend a small vector clock, from the messages that its process had just received. It made `q35` a quarter quicker, and
`bank_total` no quicker. It went for its 65 lines, when the engine's size was the bar at stake; it is last in the commit before `6b25693f`.

**What went wrong.** I sorted an addend's events by Lamport time plus tick, and skipped the question of order where that time said no. But where only the clocks order two events,
the later can have the smaller Lamport time. The sort is sound in any order, so nothing false was confirmed, but a law that rests on the skew was lost. The test that I had for
such laws gave both sides about as many events. Events are now sorted by tick first.
