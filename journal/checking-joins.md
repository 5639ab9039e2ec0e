# Checking joins

**Problem.** Most payments questions are `never_held` by the engine's join rule. Its proof can't list the cases: log matching alone
has millions. And 1.0's witness evaluator was nested loops with no meter, so a self-join of 100,000 lost messages took minutes.

**Decision.** The checker joins again, from the query's text. Its author worked from a description of the argument and did not read
the engine. The proof holds only an order of names. A witness is the same code on a box of one cut, so there is one evaluator.
[docs/proofs.md](../docs/proofs.md#the-join-rule) has the argument.

The price: a witness is no longer checked "straight from the contract, with no rewriting". `JoinCheckerTest` holds the evaluator to
testkit's, which is.

## Figures

`bench/JoinChecks.java` on one core with the launcher's compiler flags, in a heap of 640 MiB: the 22 payments questions that are `never_held`
by a join, at 512 processes and 2 million events, on a new seed. CPU time includes compiling. Three runs each, in turn.

| | all 22 | log matching | a witness, on a run with every bug |
| --- | --- | --- | --- |
| first version (62b2814) | 6.7, 6.8, 7.1 s | 1.6 to 1.7 s | up to 0.28 s |
| 07b806d | 5.2, 6.1, 6.1 s | 0.9 to 1.3 s | 15 of 17 within 0.07 s, the worst 0.18 s |

The aim was 3 s, and it is missed. The profile is flat: each case is a few virtual calls and binary searches, and there are
millions of cases. Compiling takes a good part of the rest.

## What was tried

Steps are the meter's, in millions, and don't depend on the machine. "Star" is a run of 420 nodes that talk only through 40 routers.

| change | before | after |
| --- | --- | --- |
| groups for vector clocks from the query (equal `shard`), then from the traffic. Star, a quorum | over 600 | 120 |
| the same. Star, two owners | 540 | 83 |
| a key's holders, where a conjunct is false without the key. Star, acknowledged writes | over 600 | 58 |
| the better half of a slice first, for `max`. Star, stale reads | over 600 | 265 |
| one order of a symmetric pair. Log matching | 115 | 75 |
| the message before its process, against the engine's order. A message's term | 110 | 59 |
| inequalities in the last step. A three-way join for stale reads | over 400 | 46 |
| an index from values to keys. A record twice in a log | over 600 | 24 |
| `max` of one entry over its holders only. Commits past a watermark | 517 | 34 |

The first four were measured together, as one commit (5477f3f); 62b2814 has the groups from the query.

**Wrong guesses.**
- That the query says which processes belong together. A group's order often passes through a process that the query never names.
- That binding the key first would halve log matching, by reading the index in order. It gained about a sixth; symmetry gained more.
- That the engine's order of names would suit the checker too. It is now only the tie-breaker.

**Bugs that the random tests found.** A key tested against a list of both strings and integers was compared in one way only, which could
confirm a false claim. And a remembered aggregate kept a split point that the box had since left, so one case was split for ever. The second
showed only with the thresholds for slices and remembering set to zero, which is worth doing by hand after any change there.

**Not within reach.** A count of the messages in flight in a hot bucket, against a tight bound: three such questions on the star run
pass 1,200 million steps, where the engine takes 7 to 10 s. Each case searches the bucket from its top; passing the parent's live rows down should fix it.
