# One table of rules, and one meter

**Problem.** 1.0's planner was 19 methods whose priority was the order of statements. A proof came from planning a second time, and the
checker then found each argument again by search, at 3.7 times the cost of a plain check. So 24 of a yardstick run's 32 verdicts went out
unchecked. Three private counters limited planning, the budget limited none of it, and only a search could be stopped. With
`--budget 1000`, three nested `any` over 4,096 one-event processes took over 400 s.

## Goals and rules

A goal has a type, and a rule takes one type. I first wanted a single goal type, with every rule tried on every formula. But after a slice
has failed on a conjunction, the split rule would try the unsliced one again, at each level. So any answer ends a goal, "left open" included,
and what stays open of a whole formula becomes a goal of another type, for the costly rules that should run once.

The methods were merged less than the design expected. It saw six ideas in the 19. The derivation has about that many kinds of argument,
but as rules they stayed apart, because each has its own guess and its own cost, and a 50-line class for each reads better than one
with modes. Two did go: the blend of sums is now [cutting planes](several-sums.md), and the hull is a split by time.

## What a derivation says

The checker writes the query out in its own way, so a step can't quote my formula. The options for naming a part of it:

| option | why not, or why |
| --- | --- |
| its span in the query | gone once `pairs` is written out, or a `max` is lifted |
| a global state at which it is true | the engine seldom has one |
| learnt clauses over atoms of the run, as in a SAT proof | the most general, but relations between two processes are no atoms, and both sides would need a clause matcher |
| the processes that it depends on, and for a sum a hash of its events' weights | chosen: both sides get the same without agreeing on any form, and a wrong name only fails a proof |

For a sum, 1.0 solved a second flow over the whole run just for the proof. The first solving needs flows only in the windows where a
ceiling reaches the bound, so the derivation now has the timeline and those flows, and the checker repeats the ceiling.

## The meter

The budget must bound planning, and yet all machines that share a search must have the same plan. So planning has a cap that does not depend on
the budget, and a question whose budget ends before that cap is `incomplete` at once. Caches are charged as if they were empty.

The 400 s were two tree walks over a shared formula, in the normaliser's test for "nothing to rewrite" and in the evaluator. Five such queries,
with three loops at 4,096 processes or four at 512, now take 1.3 to 4.2 s of CPU, start-up included.

## New rules, on a payments run of 512 processes

Single runs on a busy machine, in seconds, without certifying and without the join.

| question | 1.0 | rule | now |
| --- | --- | --- | --- |
| a leader's log is complete | 13.8 | `project` | 1.1 |
| same index, same hash | 17.4 | `project` | 0.6 |
| committed on a quorum | 73.4 | `project` | 1.4 |
| credits never exceed commits | `incomplete` | `staircase` | 0.9 |
| no inbox over 500 | 2.5 | `direct` | 1.0 |

The design's trial ran 1.0 on 112 projected runs, in 5.2 s for six such questions. [The join](joins.md) now takes most of them first, and `project`
is what is left for shapes that it declines. My first limit for a group was an eighth of the events. One hot shard had more, and that
switched the rule off for all shards. It is now an eighth of the processes.

For a sum of maxima the trial added a node for each level, whose past is the meet of the replicas' pasts, and took 0.8 s. That needs an order
with more events, in the checker too. Crediting the level to the latest real event of that meet needs nothing new, and was enough.

For the inboxes I built two rules (ae814dc). A ceiling on a coarse timeline refuted 396 of 511, and left 115 to a pass each: 269 million steps.
Using only each process's own messages refuted all, in 34 million. The ceiling went in 21a61cc.

## What went wrong

- The corpus, `bench/awkward.toml`, caught two losses that no unit test did. `40 <= count < 45` was no longer unavoidable, because 1.0's blend had
  happened to see that two bounds on one sum contradict each other. And a query with 128 cases ran out of steps, because cutting planes weighed
  eight sums in each case before they found a ninth.
- Answering questions side by side exposed a shared list, and a deadlock in class initialisation that a node could have met too. Each showed at least twice
  in 420 mid-size runs, with no wrong verdict. Both have a test now.

## What it costs

Six new yardstick runs in one call, on one core of an idle machine, three times in turn (5b4108f). All gave the same statuses, and all 192
verdicts were confirmed in full.

| | seconds | ratio |
| --- | --- | --- |
| 1.0 | 10.2, 10.5, 11.4 | |
| `--no-certify` | 12.6, 13.7, 14.1 | 1.23 to 1.30 times 1.0; the bar was 1 |
| certified | 20.1, 21.5, 21.8 | 1.55 to 1.60 times that; the bar was 1.6, and the far goal 1.25 |

So a check without certifying is slower than 1.0, and I did not find all of the cause. On a busy machine, reading seemed slower, the first run paid for
more code to compile, and two lease queries that the join now takes were slower than with the chain.

A payments run with all 49 questions took 25.1, 27.2 and 27.7 s on one core, and 6.6, 6.4 and 6.5 s on eight (`bench/threads.py`), with the same verdicts:
3.8 to 4.3 times as fast. Lowering the compiler's thresholds for all our code, as the reader does for its own, gave 5.5, 6.0 and 6.1 s, and the launcher
now does that. The longest question then takes 3.4 s, and nothing divides one question but a search.

Of the corpus's 90 queries, on a yardstick run, 1.0 decides 87 and this version those and one more, all 88 confirmed in full. Left are a threshold
between what a bottleneck and a schedule can show, and "everyone has work or mail".

## Against exact answers

On the code with both fixes, the contract's fuzzer agreed on all 500,000 verdicts of 250 rounds. The mid-size oracle agreed on 24,776 statuses of 143 new runs,
and all 6,988 verdicts that went through `verify` were confirmed in full. Its own script then failed, so the 500 runs that were asked for were not reached; the 420
above were before the fixes. These rules answered there:

bounds 7,660; ends 3,917; local 2,844; linear 2,329; sum 1,636; interval 1,570; project 1,542; join 1,391; pair 1,382; slice 942; schedule 747; blend 638;
search 628; gate 325; pivot 188; chain 166; crossing 144; weaken 76; first 56; direct 26; span 13; valley 13; staircase 2; factor 1; few 1.

`shallow` was never reached, and the last three hardly. `RuleCoverageTest` has queries for those. Of 2,713 bugs planted in `detect`, 488 gave a wrong verdict
without the checker, and none with it.
