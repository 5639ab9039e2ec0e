# Windows and a solver, for what the search leaves open

## The problem

On each new system about one hard question in eight stayed `incomplete`, and nearly all of those were peaks of counts. Mending them family by family had not converged ([lockstep](lockstep.md)).
A prototype decided 35 of 43 such questions by halving the run into windows of ticks and giving each small one to a core-guided MaxSAT solver. Its checker trusted its encoding and its tiling, and its one wrong peak came from just there.

## What is built

| part | where | trusted |
| --- | --- | --- |
| clause learning, cliques, cores | `maxsat` | no |
| the best cut of one schedule; best-first halving; the engine's encoding | `detect.window` | no |
| tiling, encoding, replay | `verify.solved`, on the checker's own grounding | yes |

## Decisions

**The checker calls the solver, and replays what it says.** Only the third option was built; the others fell by argument.

| option | why not, or why |
| --- | --- |
| the engine's lemmas and cores go into the report | they speak of the engine's variables. A checker that encodes by itself has others, and the two groundings don't even have the same addends. Reports would grow by every lemma |
| a second solver in `verify` | a search would be trusted, and the same logic written twice |
| one solver, which neither side trusts | the checker encodes, the solver streams its inferences, and `BoundReplay` checks each by unit propagation. A proof is a list of events. Each window is solved twice |

**The tiling needs no check.** The checker splits into the cuts with an event and those without it. That covers all cuts for any list of events, so there is no chain to validate and no gap to miss.

**One budget.** At first the windows came after the search, with up to 16 budgets of their own. That broke the promise that `budget` bounds all work.

| option | why not, or why |
| --- | --- |
| call the windows' steps free, since they grow with the run | `budget = 0` could then take minutes |
| one large default for all methods | every question that a search, a graph or the checker leaves open would cost 25 times as much |
| stop a search whose pace is hopeless | changes what a stated budget means, for every method |
| a stated budget bounds all; the default has more steps that only windows can use | chosen. The price: stating 1,000,000,000 is no longer the same as stating nothing, for a `possibly` or a peak |

The engine gets 40%, since on most large runs the check costs up to 1.2 times as much. That is no law: on `OpenPeaksTest`'s run, a budget of 500 million is enough for the engine and not for the checker. The dearest decided peaks took the engine 5,200 and 6,300 million steps, so the default is 24,000 million. I tried 15,000 million, which lost one of them.
Nothing that was open at 6,400 million closed at 16,000 million in the earlier code. On at most 20 processes the search still goes first: it covers those, and 3.1's witnesses stay.

**Writing out by stretches.** `Binder.within` and `Grounding.within` clip each read to a box, and list only the messages that can be in flight there. One stretch is written out first, as a price. The whole run is tried within that price for all of it,
and otherwise pieces are. Always writing by stretches would be one mechanism less, but a loop over all keys is paid again for each. This decided `crossing` and `blocked_clients`, which had no upper bound.

**A turn is a stretch.** Turns are booked in the order in which they were handed out, and how many are out depends only on the ledger: one, and one more for every four turns since the best value last rose.
Rounds with a barrier leave machines idle, and throwing away turns that began with an older best value would have about doubled the work on threads (by estimate). A checkpoint serves any budget that would have come as far.
Each helper writes the question out by itself, and the checker has one thread, so many machines gain little more than a half.

**An open peak is no worse than a schedule.** That is followed last, unless there is a tolerance, since the solver's cuts nearly always pass it.

## Speed

Steps are the engine's and the checker's, in millions. A solver's step was priced at 8 in the first two columns and at 12 after, because it took longer than a step should. The machine's load was 35 to 55, so trust the steps more than the seconds.

| question | before | probes in parallel, flat order, no vain climb | and larger windows | and cases |
| --- | --- | --- | --- | --- |
| block store: disks in use | 2,940 + 1,000 | 680 + 630 | 610 + 630 | 540 + 440 |
| tenants writing | 1,880 + 1,180 | 570 + 660 | 250 + 240 | 460 + 480 |
| blocks really short | 5,560 + 200 | 1,900 + 200 | 530 + 460 | 920 + 920 |
| yardstick: busy with no mail | 2,950 + 2,120 | 1,610 + 2,510 | 1,700 + 1,010 | 1,750 + 1,760 |
| handover: stale tunnels | 4,670 + 3,260 | | | 610 + 480 |

- **The climb** was 15% to 81% of a peak's time. Counts over many processes now skip it (`WideCounts`).
- **Probes in parallel** give each literal a bit for each member. The checker finds the exclusions once and hands them to the solver, so no clique is replayed. Most windows then need no clause learning at all.
- **Larger windows.** A window of 1.5 ticks' events visits each event three to five times. Their size now grows while cliques close them.
- **Cases.** "Some worker uses this key" excludes nothing, but each time that it is true does. With cases, the distinct keys that agents hold (`trials/seats`, 512 processes, a million events) are decided in 62 s; before all these changes they took over 150 s.
  Cases cost steps where plain cliques already suffice, as the last column shows. Near the trivial bound they lost a peak altogether, so they are left out there. Choosing by trial, with a flag in the proof, would be better.
- **Wrong guesses.** Shrinking cores for 30,000 steps in place of 200,000 changed little on small runs, and I went back. Leaving out both unread directions of the checker's gates made weighted sums 50 times dearer.
  Taking five different weights for "a weighted sum" made the check of one count eight times dearer, and left it unconfirmed.

**The floor.** A run's events are still encoded about twice by each side, at over 500 ns a visit. One sweep of the run with a bit for each live case would find the same exclusions in under a second, by estimate. That is the way to 10 s a run, and it is not built.

## A bound for each key, decided and never confirmed

`trials/seats` shows one cause with sums that leave out some kinds of message. The engine has a small flow for each key, in a window that spans the run, and the checker took a pass over all events for each.
`SparseCeiling` visits only the events with a weight. Three spellings that ran out of steps at 200,000 events are now confirmed at a million, in 80 to 690 million steps and with a budget of 0.

## Measured

The prototype's questions on seed 7, which it had not seen, but on which I tuned. Four ran at a time on four cores, each run's in one JVM, once. Seconds are of CPU, with the rules and the checker. Those with a star were measured after the last change of the solver, and the others just before it.

| run | question: value (seconds before; after) |
| --- | --- |
| chains, 512 processes and 2 million events | lagging 85 (6; 3), far behind 40 (59; 49), flushing 80 (16; 9), clients on flushing heads 253 (77; 87*) |
| edges, 256 and 600,000 | calls to overloaded 83 (68; 19), idle with mail 126 (18; 35*); **open**: active tenants, excess over quota |
| locks, 128 and 200,000 | blocked clients 86 (open; 36), contended 43 (22; 12), convoys 33 (7; 2) |
| gossip, 48 and 100,000 | stale pairs 1,721 (23; 35*), unspread 48 (3; 6); **open**: equal vectors |
| yardstick, 512 and 2 million | busy with no mail 246 (44; 38*), full inboxes 283 (56; 47), crossing 93 (open; 47), all have work (9; 9); **open**: surely in flight, before [gates](definitely.md) |
| Tollgate | unread outboxes 143 (17; 17), approved and held 5,486 (9; 7) |
| payments | lagging followers 300 (13; 14), shards apart 102 (11; 4) |
| quorum store; queue | divergent keys 28 (27; 21); under-replicated 25 (10; 7) |
| fulfilment | leases unused 131 (38; 31), picks for empty 45 (11; 5) |
| handover | in two cells 268 (51; 23), stale tunnels 206 (69; 15), requests to loaded 19 (20; 5), packets to barred 321 (19; 5) |

So 27 of 31 are confirmed in full within 120 s, and both open peaks have an interval. The block store's 60 questions took 75 s where they had taken 212, of which its three dear peaks are 40.

**Tests.** Forced on for small runs, the windows gave brute force's value, or an interval around it when cut short. Of 10,074 true and barely false claims the checker misjudged none, and left 32 open within the test's steps.
With `-Dcutcheck.windowsFirst=true`, three outside fuzzers agreed on 15,000 checks, and the oracle for runs of middle size on 1,148.
Of 607 bugs planted in `verify.solved`, those claims showed 397, of which 82 confirmed a false claim. 179 changed no finding, and 31 were not reached. [Those have since been reviewed](window-bugs.md).

## Two more systems, at the first try

`bench/systems/block_store.py` and `stream_processor.py` have 60 questions each, written before any was tried, by somebody who knew the families that had been hard. Both have since been mended on, so neither is the final blind test.
One run of 512 processes and 2 million events each, on a busy machine:

| | at | decided and confirmed | seconds of all questions | the dearest |
| --- | --- | --- | --- | --- |
| block store | `76e47995` | 60 | 213 | three peaks of counts took 185 |
| stream processor | `cfc401adc` | 54 | 1,018 | four peaks and one `definitely` stayed open, and one bound for each key was not confirmed |

## Loosely linked systems

**Problem.** The stream processor's ticks had up to 400,000 open events, and four of its peaks stayed open. The plan was to split within a tick and to bound by flows. Both were wrong guesses, and neither is built.
The 400,000 were the events of its sinks, which never send, so nobody hears of them. Without those a tick has about 4,000. What was left after that was a poor cover by cliques.

Steps are the engine's and the checker's, in millions, on one full-size run. `trials/caches` has the cache and the fresh questions.

| question | before | dominance | and the conflict optimiser | and sizes by cost, and fewer cases |
| --- | --- | --- | --- | --- |
| streams: groups buffered | open, 169 to 403 | 1,830 + 1,050 | | 1,290 + 640 |
| groups in flight | open, 205 to 511 | not done in 60 s | not done in 75 s | 5,590 + 3,940 (before the fewer cases) |
| misdirected records | 6,330 + 1,800 | 880 + 630 | | 760 + 490 |
| sum of the sinks' lags | open | 810 + 30 | | 250 + 20 |
| lagging groups | 7,170 + 3,760 | 80 + 60 | | |
| cache: bytes on their way to a loaded edge | | open at a budget of 4,000 | 1,850 + 6,930 | 800 + 1,490 |

**Dominance** (`Dominance`, and `PureEvents` in the checker). Each event can raise the function, lower it, both or neither. A box keeps only the past of those that can raise it, and takes all that needs none of those that can lower it.
That removes what a question does not read, and also a sink that it wants as far behind as possible. A window's size is then that of its trimmed box. A process that is never heard, and that the question wants neither early nor late, still fills each window.

**The cover.** Iterated greedy colouring left cliques 1% to 20% above the best cut, and each unit of that took a core. Single windows, with 3 million steps for the conflict optimiser:

| window | first fit | iterated greedy | conflict optimiser | tabu search from nothing | greedy by the optimiser's prices | and then tabu |
| --- | --- | --- | --- | --- | --- | --- |
| groups in flight | 220 | 214 | 197 | 193 | 188 | 194 |
| objects wanted | 298 | 291 | 285 | 285 | 285 | 285 |
| clients on loaded edges | 386 | 380 | 340 | 338 | 339 | 339 |
| active tenants | 286 | 275 | 241 | 230 | 220 | 230 |
| amounts to busy workers (weights 1 to 9) | 1,565 | 1,565 | 1,367 | 1,279 | 1,358 | 1,360 |
| sources' lag (nearly linear) | 5,622 | 5,622 | 5,561 | 5,429 | 5,560 | 5,560 |

The first three columns are upper bounds, and the others sets that were found. So the cliques' bound is nearly tight, and the prices act as the other side's solution. On a nearly linear sum the optimiser does what a flow would, which is why no flow was added. It needs no new inference, so the checker's replay is as it was.

**Smaller changes.**

- **Sizes by cost.** Probes are quadratic in a window, so larger windows now stop growing where that outweighs their overlap. Growing three times as fast cost about 15% more steps on seven peaks.
- **Fewer cases.** Cases whose bounds on one process clash are not made, and those that can't overlap need no "first".
- **A count that is saturated,** such as the different keys of 340 clients, closes at once only if one process's cases are adjacent. That took it from open to 1,770 + 1,550. The same order for plain products lost such a count, so they stay as listed.
- **A fifth of the steps** goes to windows that were left open, since those raise the best value. This and a greedy completion of each of the solver's solutions came together. Full inboxes had been open after 7,660, and then took 5,890, in a trial that also made cases near the trivial bound.
- **The greatest of several wide counts** had no objective. Each is now solved by itself: 8,380 became 2,010.
- **Writing out once.** The windows take the term that the flows' attempt wrote. Restricting at every other halving saved under 10% of the checker's steps, and none of the engine's that I could measure.
- **No use:** removing dominated members before colouring (it cost what it saved); prices that grow faster; fewer rounds of probes; cases near the trivial bound, which again lost a peak.

**Confirmed or open.** A verdict by windows whose check runs out of steps is `incomplete`. The checker's free steps are far fewer than the engine's, so a small budget left an open peak without its farther bound. The loosest bound now gets the engine's free steps.

**The prototype's 31 questions on seed 23,** which nothing was tuned on, once, with four JVMs on four cores and a load of 40 to 50: 27 were confirmed in full, each within 49 s of CPU. The same four as before are open, and both peaks among them have an interval. Active tenants is now 247 to 256.

**Whole runs on seed 23,** by `bench/decided.py`. The stream processor was fully decided in 132 s, once, of which the groups in flight took 62. On seed 1 `must_be_busy` is still open.
The block store took 52 and 54.5 s, and 57 before these changes, so it gained little and misses the bar of 36.

## What stays open

- **Cost.** A hard peak takes 10 to 50 s on a busy core. For five of `edge_cache`'s, writing out and restricting are half of that, and encoding and solving a third. No method has over 5%. Each side builds a tree of objects for each window, and only flat arrays would change that by much.
- **Counts of counts,** such as the edges with four clients or more: 72 to 160. That is a packing, whose bound needs counting, and the solver has only cliques and cores.
- **Weights.** Sums of `max(0, …)` or `abs(…)` over several processes stay open. The amounts on their way to busy workers are closed for 73% of the run when the default budget ends.
- **Equal values among all pairs** of 340 clients, as in `any(q.key == p.key and q != p …)`, did not end within 70 s. They should be written out by value, in the engine and in the checker.
- **`definitely` near its threshold.** Busy workers are held up to 18 and avoidable from 22, and the suite asks about 20. On the cache, 25 is open for both counts that I tried, between 20 and 30 or 35. The greedy schedule never goes back; whether it or the gates are the weaker side is not known.
- **Work in vain.** The rule `gate` spends 800 million steps before the windows, and a wide `possibly` up to 500 million on annealing.
- **A bound that follows from a law with a part left out,** when it is asked for each pool at its owner.
- `QuestionMemory` counts the kept stretches by their limit, only for peaks, and that has not been held against the live heap.

The solver made [no rule needless](pruning.md#the-third-round-after-the-solver).
