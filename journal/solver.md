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

**Windows come after the search, with steps of their own.** So all that 3.1 decided is decided as before, and no checksum of `EngineNameTest` moved. The price is that the rules and the search first spend their steps in vain,
and that a question which stays open costs up to 17 budgets. For the same reason this is no line of `RuleTable`: a rule there runs before the search, on the planning meter, which no budget raises.

**Rounds of four windows share one best value.** A `WindowTask` depends only on the run, the question, the window, that value and an effort. Results are merged in a fixed order. Nothing spreads them yet.

**An open peak starts from a schedule.** The best cut of the order's own schedule is found by halving its ranks under interval bounds. That has free steps, so it happens at any budget and on any run that can be written out.

## Measured

The prototype's questions on new seeds, through `cutcheck check` at the default budget. Each is one run on a busy machine, with four questions at a time on four cores, so the seconds are rough.
They include the rules, the search and the checker. The method `windows` only gets a question that those have left `incomplete`.

| run | question | verdict | seconds |
| --- | --- | --- | --- |
| edges, 48 processes, 10,000 events | active tenants; calls to overloaded; excess over quota | 56; 17; 31, by `windows` | 12; 14; 17 |
| locks, 128 and 200,000 | contended locks; convoys | 43; 33, by `windows` | 26; 20 |
| | blocked clients | **open**: too large to write out, at least 10, no upper bound | 5 |
| quorum store, 128 and 200,000 | divergent keys | 28, by `windows` | 19 |
| queue, 128 and 200,000, with skew | under-replicated | 25, by `windows` | 10 |
| gossip, 48 and 100,000 | stale pairs | 1,721, by `windows` | 26 |
| | equal vectors, other totals | **open**, as in the prototype | 65 |
| chains, 128 and 200,000 | far behind | 12, by `windows` | 18 |
| yardstick, 512 and 2 million | busy with no mail; full inboxes; all have work | 246; 283; `held`, by `windows` | 43; 61; 16 |
| | crossing | **open**: too large to write out, at least 22, no upper bound | 16 |
| handover, 512 and 2 million | in two cells; stale tunnels; requests to loaded | 268; 206; 19, by `windows` | 44; 64; 30 |

All 15 were confirmed in full. Six more questions of these suites were decided without windows, and one `definitely` stayed open.
Not tried: the large runs of chains and edges, Tollgate, payments and fulfilment. 3.1 was not timed beside these, and neither were the shipped suites.

**Tests.** Forced on for small runs, the windows gave brute force's value, or an interval around it when cut short. Of 10,074 true and barely false claims the checker misjudged none, and left 23 open within the test's steps.
Of 355 bugs planted in `verify.solved`, those claims showed 251, of which 61 confirmed a false claim. 90 changed no finding, and 14 were not reached. Nobody has yet gone through the 90 to see that each only costs time.


## What comes next, in order

1. Give a peak's windows their turn before the search, and stop the climb at the first question that the rules leave open. Then choose the default budget by measuring, and let a larger budget raise the cap of 50,000 steps an event.
2. Count the windows' heap in `QuestionMemory`. It is bounded by `FORMULA_WORDS` and `WINDOW_INPUTS`, but a node reserves nothing for it.
3. Write a question out one window at a time. Until then one that is too large gets no windows, no schedule, and may lack a bound.
4. Make `WindowTask` a unit of the ledger. A checkpoint is the open windows with their bounds and efforts, and one cut. Today a crash loses all windows of the question.
5. Local search within a window, which the prototype had, for the near end of open peaks. And `max(a, b) = a + b - min(a, b)` where that has fewer levels.
6. Tests that are missing: CP-SAT as an oracle on windows too large for brute force; the windows' claims in `ClaimCorpus`, so that `CheckerBugsTest` tries them on fresh seeds; two new systems.
7. Gates for `definitely`. Then delete the rules that the solver makes needless.
