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

## What stays open

- **Loosely linked systems.** In `bench/systems/stream_processor.py` one tick has 18,000 to 400,000 open events, since little flows back. Its distinct groups, its misdirected records and its sum of lags stay open, with wide intervals.
- **Weighted sums near their peak,** such as the excess over quotas, and densely linked runs at 256 processes.
- **A bound that follows from a law with a part left out,** when it is asked for each pool at its owner. No rule takes it, and as one large "or" it gives the solver no objective.

## What comes next, in order

1. Split within a tick, by events of the processes that hear least, in the engine and in the proof. The checker's tiling already takes any event.
2. Bound by flows on the cases where a window has too many for cliques. A sum of lags against present owners is linear but for the moves.
3. The single sweep above. Share one written-out term between the flows' attempt and the windows, and give the checker the workers.
4. Local search within a window, for the near end of open peaks, and to spare the first turns their full effort.
5. `QuestionMemory` counts the kept stretches by their limit, only for peaks, and that has not been held against the live heap.

It made [no rule needless](pruning.md#the-third-round-after-the-solver).

## Two more systems, at the first try

`bench/systems/block_store.py` and `stream_processor.py` have 60 questions each, written before any was tried, by somebody who knew the families that had been hard. Both have since been mended on, so neither is the final blind test.
One run of 512 processes and 2 million events each, on a busy machine:

| | at | decided and confirmed | seconds of all questions | the dearest |
| --- | --- | --- | --- | --- |
| block store | `76e47995` | 60 | 213 | three peaks of counts took 185 |
| stream processor | `cfc401adc` | 54 | 1,018 | four peaks and one `definitely` stayed open, and one bound for each key was not confirmed |
