# Planting bugs in the checker

## The problem

A wrong `never_held` needs a bug on both sides, but only the engine had ever had bugs planted in it. A reviewer inverted one line of the checker's join. That
passed all of `verify`'s tests, and would have confirmed a false `never_held`: the line was reached only on runs larger than brute force can check.

## What a test of a checker needs

A bug in the engine shows as a wrong answer to an ordinary question. A bug in the checker shows only on a false claim, and only if it hides *every* cut at which
the predicate is true. So the claims must be only just false. `NearMisses` makes them from the engine's own verdicts, which needs no brute force and so works at any size:

- it moves a query's threshold to where the verdict flips, and asks both sides again with a fifth of the receives dropped, and with more skew;
- wherever two such neighbours differ, each gets the other's evidence, as it is and with one number altered;
- it also offers no proof, a step that needs no evidence, a schedule that is none, and a witness moved by one event.

Each round of `ClaimCorpus` has tiny runs, long runs of few processes, and faulty runs of 48 to 64 processes. `FalseClaimsTest` puts 51 rounds, over 80,000
claims, before the checker, and then before a copy that is compiled with every threshold lowered to 2. `mvn verify` runs two rounds, and the kept claims described below.

`CheckerBugsTest` shares the engine's harness, which now takes any module and runs on several threads. For the checker it plants more kinds of bug: an inverted
test, and an off-by-one in either direction at every comparison, sum and difference. A bug that the committed claims do not show is tried on fresh rounds, and has
*escaped* if it confirms a false claim there.

## The counts

A bug is counted by the first way in which it shows, so many of those that fail otherwise would also confirm a false claim.

| claims: committed; fresh rounds | bugs | confirm a false claim | fail otherwise | no harm seen | not reached | escaped |
| --- | --- | --- | --- | --- | --- | --- |
| 12; 12, without the join | 3,443 | 570 | 1,482 | 1,212 | 163 | 16 |
| 48; 48, with more queries | 5,055 | 871 | 2,322 | 1,735 | 107 | 20 |
| 48; 8, with altered proofs and schedules | 5,059 | 880 | 2,264 | 1,814 | 100 | 1 |
| 48; 48, with steps that need no evidence | 4,974 | 926 | 2,298 | 1,647 | 99 | 4 |
| 48; 24 others, on the checker as it then was | 5,019 | 893 | 2,282 | 1,734 | 107 | 3 |

The escapes came in families: products of pairs, staircases, windows by direct messages, and schedules that end early. Each family got queries in `EdgeQueries`, or a new
kind of forgery. The four of the fourth row got tests of their own (`HappenedBeforeTest`, `LocalAssumptionTest`), and the rounds of the last three are now committed. The third row took 24 minutes of CPU, which is about 3 on eight cores. "Not reached" is mostly what other tests cover: reading archives, gaps, and hints.

The reviewer's bug, put back into the old join, confirms 8 false claims in the first round, the first on a run of 51 processes.

The altered proofs found one real bug. Under a bound on skew, a chain that repeats an event was accepted, and a flow in the empty window between the two made the
checker throw. It could not have confirmed anything false.

## No escape is tolerated

The test first allowed one harmful bug in fifty to escape, since any change to a proof can bring a new one out by chance. Three were escaping on its own eight fresh rounds.
Now none may. That took two things.

**The result must repeat.** Sites were numbered in the order in which threads loaded classes, and the number seeded each bug's order of trials. Now all classes are
initialised first, and the seed is the site's name. Two runs then differed in 1 of 4,877 bugs, probably in whether the stack or the limit ended a recursion. An overflow of
the stack now counts as the limit, and of two later pairs of runs each had the same escapes. Those pairs had different kept claims; in the one that was compared in full, that explains every difference.

**An escape must be cheap to mend.** With `-Dkeep`, the claim that showed the bug is written to `check/src/test/false-claims` with its proof and its logs, read back, and tried on the
bug again. `mvn verify` replays those files before both copies of the checker. Unlike the number of a round, such a file stays the same false claim when the engine or a generator changes.
It is not shrunk, since its proof names events by number, but cheap claims are tried first and the files have a few kilobytes.

**After a change to the engine or the checker, run `scripts/plant-checker-bugs SEED` with a seed that is not below, and commit what it changes.** It tries 48 fresh rounds with three
times the usual effort, and then CI's eight. It also deletes the files whose proofs can no longer be read. That takes about 45 minutes of CPU.

| seed | bugs | confirm a false claim, and were caught | escaped, and now are |
| --- | --- | --- | --- |
| 20000 | 5,031 | 924 | 1 |
| 30000 | 4,912 | 936 | 5 |
| 40000 | 4,912 | 923 | 8 |
| 50000, beside the last | 4,912 | 914 | 6, of which 3 are the same |
| 60000, on a partly rewritten checker | 4,713 | 914 | 4 |
| 70000, beside the last | 4,713 | 914 | 3, of which 1 is the same |
| 80000, with grounding and induction rewritten | 4,465 | 866 | 1 |
| 110000, with graphs and the checker's own lookups | 6,325 | 1,172 | 6, and 1 more on CI's rounds |

From the second row on, an off-by-one is tried only on the claims at which it changes its comparison's outcome, so that the effort is not spent far from the edge.

## What it does not show

Escapes fall as claims are kept, but there is no last one. Two campaigns on the same code found 8 and 6, with 3 in common, so about five more, or likely still more, were there to be found. Every bug that was ever
*seen* to confirm a false claim fails a committed test; that is not every bug that *can*. "No harm seen" is not "harmless": most of those only make the checker slower or weaker, but nobody has
read them all. No bug is planted in a mask or a shift, by which several hot loops now choose. And a harmless change can still bring out an escape on CI's rounds. The test then fails every time, until the script has been run.

## Options that lost

- **Brute force on larger runs.** A run of 64 processes with few enough cuts is nearly a chain, and has little for the order to get wrong.
- **Thresholds that a test can set.** They would be fields in the hot loops, or an argument to everything. Compiling the source again takes a few seconds, and finds a new threshold by its name.
- **Lowering the limits at which the checker gives up.** Then it confirms nothing, rightly or wrongly. Those five are left alone.

## One that neither the claims nor the planted bugs showed

A shortcut for self-joins took `f(m, n) != g(n)` for `g(m) != g(n)` whenever `f(m, m)` was `g(m)`. So `verify` confirmed a forged `never_held` for `m.price + n.qty != n.price + n.qty`.
The engine answered rightly. It was on main for about an hour, and a review found it by reading. No generated claim has a side that reads both names and also this symmetry, and two attempts at a random
template missed it too. `VerifyCommandTest` now has the two messages that show it.
