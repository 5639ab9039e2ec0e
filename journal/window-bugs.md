# The planted bugs that changed no finding

**Problem.** Of 607 bugs planted in `verify.solved`, 179 changed no finding on [the windows' claims](solver.md), and 31 were not reached. Each was either harmless, or a hole in the tests of code that a `never_held` rests on.

## What they were

I read all 210 against their lines. None was a bug in the checker itself. These could have confirmed a false claim, and no claim showed it:

| planted bug | why no claim showed it | what shows it now |
| --- | --- | --- |
| the replay lets a clique lack a pair, takes a weight twice, overspends a core, or forces a count too early | the real solver never lies | `ForgedInferencesTest` goes just beyond each condition |
| the probes mix up their words or batches | small runs have under 64 members | `PairProbesTest`, under which no bugs had been planted |
| an "and" of three with a true input drops its last | no claim had one | `GatesTest`: random circuits, at each input |
| `FirstCases` drops members where its room ends | that takes thousands of members | `GatesTest` |
| a sum of three parts is encoded as a pair | the cheapest claims used up the bug's effort | three more peaks, and seven times the effort |

Whole claims can't reach the first four, so `SolvedPartsBugsTest` plants bugs under the tests of the parts. It takes 7 s on four cores, and `WindowBugsTest` 34 s in place of 20.

## Where the 607 stand

The classes of the last 139 are by reading, and model-labelled.

| fate | bugs |
| --- | --- |
| change a claim's finding | 407 |
| fail a test of a part | 39 |
| never end, so that nothing is confirmed. They had been counted as harmless | 22 |
| lose an exclusion or an implication, which only lets more solutions in | 41 |
| choose another encoding with the same value | 39 |
| change only steps, limits or an array's size | 25 |
| split elsewhere; any tiling covers all cuts | 18 |
| change nothing at all | 15 |
| accept an untrue cut from the solver, which could refuse a claim but not confirm one | 1 |

Dominance then added 86 sites. I read those of them that survive too: each keeps more cuts, finds fewer clashes, or changes nothing.

## CP-SAT

`AgainstCpSatTest` has 150 instances that are shaped like windows, with up to 600 variables, where brute force had stopped at 11. The optimum agreed on all. It takes 7 s, and its native library is a download of 26 MB, for Linux on x86-64 only.
Once cliques had got better, too few instances needed cores, so each is also solved without exclusions. That has a limit on steps: without one, the test had not ended after ten minutes.
It is an oracle for the solver, and not for the encodings.
