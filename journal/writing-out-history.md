# Writing out maps and history

## The problem

Joins decide the large existential queries. But every other query needs an answer too: `definitely`, counts and sums over keys or
past messages, and any nesting of them. On a small run, every query must be decidable.

## One ground formula

I considered new kinds of leaf in the formula, for keys and for past events. Each solver and the search would have had to learn
them. It turned out that none is needed. An entry at a fixed key, "this event is in the cut", `prev`, `ts`, `label` and `ended` are
step functions of single processes, which the solvers already take. `before(a, b)` is `seq(a) <= K(b)`, where K is one column of
the vector clocks, so even between two current states it is a comparison of two step functions. Only a key that depends on another
process is split by value, into a balanced tree of choices. Several `for` clauses become nested aggregates first.

## Keeping one process linear

- Adding n step functions one at a time takes n squared. `Accumulator` collects intervals for each process and sweeps them once.
- `any(s.x > p.x for s in history(p))` would compare each earlier value with the whole of `p.x`. `RunningExtremes` turns it into one
  comparison with a running maximum.
- Each read of an earlier state notes when its variable or key next changes, and the loop skips to there. My first version listed the
  variables beforehand, which could not cover `s.txn[k]`: it visited every state for every key, and ran out of budget.
- Members whose bodies come out the same share one term.
- The formula factory remembers each result, so that equal conditions are one object. At 24 words each, a million keys would pass
  the memory limit, so inside a loop over keys small results are not remembered.

On a payments run of 512 processes and 2 million events, in CPU seconds (one try each, on a busy machine):

| query | binding |
| --- | --- |
| two replicas whose commit index is below an earlier one of their own | 0.36 |
| the number of prepared transactions, summed over all replicas | 0.41 |
| payments sent less payments received | 0.07 |
| crashes less restarts, by label, over all events | 0.17 |
| the term of the log entry at a replica's own commit index | 0.12 |

Two conditions that each tie a member to a changing value (`s.term == p.term and s.ts < p.ts`) still cost the product of their
numbers of values. So does a join of `events` with `events`. Those are the join rule's work.

## One loop for every domain

Processes, keys, history and messages in flight each had their own way to fold members, and `all` had its own beside `any`. Now an
`AggregateLoop` only says what the members are, one `Accumulator` folds them, and `all` is "not any". That costs one more pass over the
conditions, which did not show in any question's time.

Messages were kept in a tree of groups, cached from one question to the next, with the last large sum beside it. Now each aggregate
groups its own. My first version hashed every value and left the messages sorted by group, and the yardstick's deciding went from
400 to 600 ms: spreading a sum over its events then missed the cache at each message. Small values now index a table, and a large
sum keeps its messages in ascending order. A question that repeats an earlier one's sum still pays about 20 ms more than with the cache.
What is shared instead is each variable's step functions, which a suite reads again and again.

## Sums of products

This was later replaced by [induction over events](conservation.md).

The bank's total subtracts what one shard has committed and no other has. Written out, that was a sum with half a million parts,
each addend a product of conditions on two processes, which no rule decides. But with x and y for the two commits, the debit adds
-a·x·(1 - y) and the credit a·y·(1 - x), and the products cancel. `ProductElimination` writes such addends as polynomials in "event e
is in the cut", adds them up, and replaces x·y by y where x's event precedes y's. If at least half of the products go, it keeps the
result. On a healthy run the bank's total then folds to a constant, in 0.3 to 0.7 s; with planted bugs a flow finds the witness in 1.0 s.

A count of transactions that are "committed here and still prepared there" has products of concurrent events that don't cancel. It
stays `incomplete` at full size unless a schedule happens to show it.

## How it is tested

`HistoryQueriesTest` evaluates the formula and the query's syntax tree at every cut of small random runs. `LongHistoriesTest` does so
at sampled cuts of runs with 200 events, and holds each decision against random schedules.
