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

## How it is built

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

## What is missed

`bank_total` is no faster than the polynomial was, and it is the checker's costliest question on payments. Half is writing out, and half the sweep. Terms in
flat arrays would help both, but every other rule of the checker reads the same terms.

## Wrong guesses

- I expected the vector clocks, of 512 entries for 1.5 million messages, to be most of `q35`. They are a fifth.
- A law under a guard, such as "once every depot has reached period n", is no law of the whole run, and was lost for another reason. Its guard was kept as
  one shared maximum, which elimination could not see into. Once it can, the sum cancels in the narrowed box, and the 56 bounds of the engine's proof are not needed.
