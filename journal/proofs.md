# What a proof holds, and whether to check every one

This is the checker of 1.0; [replaying-derivations](replaying-derivations.md) says what 2.0 changed. Figures are from one core of a busy machine, on yardstick runs of 2 million events unless it says otherwise.
`bench/certify.py` repeats the main ones. docs/proofs.md has the format and the rules.

## Hints, not transcripts

The plan was a proof for each method: the eliminated states, the paths that order a chain, a reason for each edge of a
slice, a tiling for a search. I weighed that on paper against a checker that is told almost nothing, and built only the
second. Two things decided it.

A transcript is about the planner's rewritten query. Either the checker trusts the rewriting, where the likeliest bugs are,
or it must reach the same normal form by itself, and every later change to the planner breaks it. Facts about the run
have neither problem.

And checking most transcripts is the same loop as finding them. To check that a state was eliminated, one follows the
messages that eliminate it. Only two things were hard to find and easy to check: a flow, and overlapping intervals. Without
its flow, `credits_near_peak` was still open after 70,900 cases and 30 s; with it, finding and checking took 1.1 s together.
Without its gate, `barrier` was still open after 13 s; with it, 0.12 s.

A flow needs only its amounts between processes. What runs along a process is implied, as "each process takes its best
prefix". That made the proof independent of how the solver contracts the graph, and removed the need to justify a slice's
local edges. It is 184,000 arcs for `credits_near_peak`.

The price is size. The checker is a small solver, 4,100 lines with imports and its own log reader. What soundness rests on
(`term`, and `rules` without the choices in `Splits`) is about half of that. An hour is enough for that half, not for all.

## One split rule instead of a chain rule and a clock sweep

I expected to need vector clocks for pairs, and a rule of its own for chains. Bisecting a box and dropping what its bounds
settle does both, provided that the event is well chosen. Three ways to choose, in CPU milliseconds at 512 processes (one
warm run each, by editing the one condition in `Splits.of`):

| query | by process only | by time only | by time while that divides, then by process |
| --- | --- | --- | --- |
| `two_leases` | 464 | 285 | 262 |
| `two_leases_one_term` | 5,361 | 832 | 932 |
| `stale_holder` | out of steps | 475 | 1,065 |
| `held_and_granted` | 1,782 | 339 | 555 |
| `lag_spelled_out` | out of steps | 493 | 521 |

Time alone is as quick or quicker here, because messages tie all the processes together. Where they don't, it is exponential
in processes that have nothing to do with each other: on 1,543 verdicts of random runs (48 processes, 60,000 events) it left
a plain two-holders question open, which the third way confirmed. I kept the third.

## An honest shortfall against a forged one

The checker's rewriting is weaker than the planner's in places, and its search is far slower. If "could not finish" exits 0,
a flow moved to a false threshold on a large run passes. If it exits 1, a true verdict fails. Guessing from the method's name
trusts the forger. So the checker runs when the proof is made, and writes its own shortfall into the proof, tied by a digest to
the run and the query; any other shortfall is refused. This is most of why `--proofs` takes 16 s on a full-size run.

I first refused any gate in which the predicate was not true throughout. Within minutes the planner learnt intermediate
values, whose gate is for "as far as k" and not for "equal to k", and a true verdict became an internal error. Now only a
gate that a schedule can miss is refused outright; one that does not help is just no help.

Two more guesses failed on queries outside the yardstick. Splitting every `or` that has a sum in it costs two passes over the
run for each disjunct, so "some inbox has over 700 messages" ran out of steps at 512 processes; with a cap on such splits it
takes 3 s. And one sum repeated in 128 disjuncts was bounded 128 times, until shared conjuncts were tried first.

## Results

| | confirmed in full |
| --- | --- |
| the yardstick, 6 runs of 512 processes and 2 of 64, from the raw logs in a 768 MiB heap (14 to 17 s a run) | 256 of 256 |
| the oracle's random queries, 50 rounds, by `--certify` | 100,000 of 100,000 |
| the same, a sample of 100 reports by `verify` | 8,000 of 8,000 |
| generated runs of 512 processes and 2 million events, five shapes | 160 of 160 |
| random queries on random runs, 12 processes and 3,000 events | 3,087 of 3,089 |
| the same, 48 processes and 60,000 events | 1,542 of 1,543 |

The three left open were searches. So was the one on a hot run of 10 million cuts: the checker closes about 200,000 cases a
second. A conjunction of sums that the planner refutes by adding them up has no flow yet, and would be left open too.

With a bug planted at each of 1,327 branches of `detect` in turn, 238 gave a wrong verdict on one of 40 small cases, and
`--certify` stopped all 238. On a large run it may only be able to say "not confirmed".

## Certifying is not the default

The bar was a quarter more CPU. Timed alternately, start-up included:

| runs | plain | `--certify` | ratio |
| --- | --- | --- | --- |
| 6 of 512 processes | 12.4, 13.6, 12.6 s | 49.5, 48.8, 47.2 s | 4.0, 3.6, 3.8 |
| 2 of 64 processes | 5.0, 5.8, 5.6 s | 19.4, 21.7, 20.9 s | 3.9, 3.7, 3.7 |

That is about 6 s more a run, where a quarter is 0.5 s. A whole-run flow, which a plain check avoids, costs about 0.3 s, and
the suite needs three, so even a free checker would miss the bar. The rest is the plain code that makes the checker worth
trusting, and I did not tune it. Witnesses are always checked: 1.5 ms each, 3 ms with pairs, and 6 ms with messages in flight.
