# Confirming a witness with plain code

## The problem

Promise 2 is that a `held` has a witness that an independent checker has confirmed. In 1.0 that took 300 plain lines, which were quadratic on any
join. [checking-joins](checking-joins.md) mended that by treating a witness as a box of one cut, and giving it to the checker's join. A reviewer then
counted what a `held` rested on: 6,800 lines of intervals, slices, clocks and planning, none of which one cut needs.

## The options

| design | lines trusted | the witnesses of ten full-size runs |
| --- | --- | --- |
| walk the syntax tree, as the tests' reference evaluator does | 300 | not tried: a self-join of 600,000 messages has 10^11 pairs |
| the join, on a box of one cut | 6,800 | 10.3 s in all |
| closures and nested loops, with a few shortcuts | 1,600, with imports and comments | see below |
| that, with the join as a fallback when it runs out | both | not built: the promise would again rest on the join, and only sometimes |

The runs are payments, Tollgate, the message queue and the quorum store, healthy and buggy, and the yardstick. `bench/Witnesses.java` times them, with no
hints. These are single CPU times, on a busy machine:

| ms for all of a run's witnesses | the join | plain, first try |
| --- | --- | --- |
| payments, healthy; buggy | 303; 1,475 | 246; 1,036 |
| Tollgate, healthy; buggy; stopped under load | 961; 1,292; 808 | 671; 925; 567 |
| message queue, healthy; buggy | 892; 1,600 | 1,433; 9,506, and one ran out of steps |
| quorum store, healthy; buggy | 1,033; 1,701 | 1,153; 1,950 |
| yardstick | 196 | 160 |

The one that ran out was `assigned_before_revoked`, whose inner `any` is `a or b` with the same equalities in both operands. Splitting the `any` at the `or`
mended it. The buggy runs now take 968 ms for payments, 853 for Tollgate, 2,045 for the queue and 1,549 for the quorum store, and no one witness much over half a second.

## What it has

An expression becomes a closure, which knows what it reads of each free name. That one list drives three shortcuts: a loop's result is remembered under
it, a member that reads like the one before is skipped, and an expression that reads a process only at some keys is tried once for all the processes that
lack them. Equalities are hashed. [docs/proofs.md](../docs/proofs.md#witnesses) says why each is sound.

`before` needed no labels or vector clocks. It follows the earlier event's future along the topological order, and stops as soon as the other process is
reached. Under a bound on skew a path needs at most one jump by the clocks, so two arrays of timestamps settle the rest.

## What it is bad at

A join on inequalities within one hot key is quadratic. Evaluated at the full cut of a healthy run, where nothing ends the search early, 3 of about 240
questions ran out of 400 million steps: the quorum store's three about stale reads. On the buggy run their witnesses take under 150 ms, since a tuple
turns up soon. The engine also names the tuple (`Binding`), and then the cost is one scan. `verify` has no such hint, because reports do not store it, so a
stale read that happens once and late could be "not confirmed" there. Sorted buckets would mend a single inequality, but these have two.

## Wrong guesses

- I expected the hints to be what made it fast. They matter only for that one family.
- I expected about 800 lines. The language's forms are 400, and consistency and order 230; the rest is the price of not being quadratic.
- A key's `in` list may have both integers and strings. The first version compared it as one or the other, and the random test found that on its 31st run.

## A second look at its size

The aim was to come down towards 1,000 lines. It has 1,460, from 1,630: it now uses the trace's index of maps and its ranks of timestamps, and has none of its own. That also saves sorting a map
again for each witness. Each shortcut that is left has a test that is quadratic without it, so none went.
