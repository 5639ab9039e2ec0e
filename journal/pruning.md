# Which rules stay

## The problem

The table of rules had grown to 49 entries, each added for one question. A trial had switched 14 of them off together and changed none of 325
verdicts, but it had not tried Tollgate. And the table's own comment said that some orders of it would be wrong.

## What was measured

I switched the same 14 off in 0a21eca and ran `bench/guard.py` on all twelve suites: 622 questions, one run each, on a busy machine.
Two verdicts were lost, so the trial had been too hopeful.

| entry | without it | now |
| --- | --- | --- |
| `few` | `two_batches_ahead` is `incomplete` | stays |
| the two late retries of `gate` | `newest_batch_is_20` is `incomplete`; `one_batch_ahead` takes 2.4 s instead of 0.4 | stay |
| `shallow` | one question goes to the join: 2.8 s instead of 0.7 | deleted, with the step `relaxation` |
| `project` | 14 questions had used it. Some got faster, and the worst lost 0.4 s | deleted, with the step `projected` |
| `crossing` | `first` proves the same: 0.6 s instead of 0.2 | deleted, with the step `intermediate_value` |
| exclusive guards of pairs | the sweep proves the same: 0.7 s instead of 0.5 | deleted |
| one interval | `interval` proves the same: 0.17 s instead of 0.06 | deleted |
| the hull of a disjunction; the two late retries of `interval` | nothing changed | deleted |
| `distribute`, `two sides`, a join along one schedule | nothing changed | stay: see below |

The last three each serve a plain shape of question that no suite had, so such questions were added. Without `distribute`, `credits_while_one_of_ten_holds`
is `incomplete` on a budget of 100 million. Without `two sides`, `two_named_processes_agree` takes 427 million steps instead of 4 million. The join along a
schedule is for `definitely` of something that is too large to write out; I did not run that comparison.

The join has since made up for `shallow`: it takes 5 million steps on that question.

With `project` went the only order whose events were numbered afresh, which every rule that names an event had to translate back.

## No rule counts on its place

`slice` took for granted that `linear` had found a cut, and `distribute` that `slice` had taken all regular conjuncts away: in another order it
would have dropped them, and given a false witness. A test now shuffles the table for each of 900 runs and compares with brute force. It also found
that `cases` went round for ever on a constant unless `bounds` came first.

## Two ways in which planning wasted its steps

- A join that used up its share threw, and nothing caught that short of the planner. The verdict then blamed the size of the query. The driver now
  tells a rule's own share from the question's steps, so no rule needs a `catch` of its own.
- `distribute` and `conjuncts` call each other, and spent a billion steps on a run with 11 cuts. I did not tune either. The rules now get at most
  5 million steps more than a search of all cuts could take, which covers every such pair of rules.

## The second round

The engine had to lose a tenth of its lines. This time I gave every rule a switch, and 27 smaller mechanisms too. A harness noted which
of them had answered a question, and asked it again with each of those off, through the checker. It ran over the guard's suites and the
spellings, 38 new questions on the yardstick that were written to need the smaller mechanisms, and 23 thresholds for `definitely` on runs of
12 and 24 processes. Times are single tries on a busy machine.

| mechanism | without it | now |
| --- | --- | --- |
| strides and lists of values in the search | `sum(2 * p.queue ...) == 7001` is `incomplete`; it had been confirmed only in part | deleted |
| guessed sufficient conditions | `gate` or `first` proved the same | deleted, and put back: see below |
| one process keeping up with another, as edges of a slice | a bound on 512 channels beside two sums goes to the search, and takes 6 s or more instead of 1 | deleted |
| extremes in flight as `any`; `abs` over pairs | the join takes them; one `definitely` takes 2.3 s instead of 1.1 | deleted |
| a second walk for exact sums | annealing finds the same | deleted |
| annealing, or only its jumps by a flow | 3 of the new questions are `incomplete`, or 2 | stays |
| the beam | 1 of the 46 thresholds is `incomplete` | stays |
| running extremes of a history; of watermarks | a count of falls in balance, and one spelling of Tollgate's end-to-end law, are `incomplete` | stay, as one rewrite |
| `chain` | nothing is lost, but the yardstick takes 90 ms more warm and 400 ms more cold | kept at first, then deleted for size |
| `gate` at dead ends | `gate` at rare events covers both uses, but only because their events are rare | stays |
| `first`, `few`, `valley`, `pivot`, `staircase`, `weaken`, `factor`, `span`, `slice`, `distribute`, elimination from the end | each loses a verdict of the guard | stay |

I had expected five heuristics to overlap, and three kinds of bottleneck. They hardly do. Most of the lines came from things that were written
twice: [ways to fold an aggregate](writing-out-history.md#one-loop-for-every-domain), five kinds of goal for one formula, two splits into cases,
three walks that rewrite comparisons, two interval arithmetics in the search.

**One switch at a time is too hopeful, again.** `barrier_by_count` went to `gate` without the guess "every process at its best", so I deleted that.
Half an hour later the guard lost the verdict. By then the flows had been rewritten, and `gate` no longer hit on a moment of the barrier. The guess is back.
So is the other guess, "every process as it is at a true cut": a further set of new questions had `all_agree_on_batch_5`, which nothing else decides.
On that question `first` used up all the steps of planning, so it now has a share like the others.

**One event at a time is slow.** I rebuilt the schedule that avoids a conjunction on the depth-first scheduler that the search had. It took 99 ms
instead of 30. Now both close each request at once and sort by rank, in `LazyScheduler`.

**The schedule that really happened.** `definitely` two workers on one job was `incomplete` after 25 to 40 s, although a bound on skew shows that it never
happened. Any order that keeps to the timestamps avoids it. The join now tries that schedule after the run's own order.

**Shares on short runs.** The new flows charge more for setting up, which left `gate` too few tries on a run of 10,000 events. I first raised the floor of
every rule's share fourfold. `midsize.py` then had a question on which `pivot` alone took the whole of a small budget. Now only `gate` has a higher floor.

The round took 1,700 lines out of writing out, the rules and the search; the aim was 3,000. The search's rates are as they were: a billion cuts of a
sum in 4.4 to 5.0 s against 4.8, and a wall across 17 million cuts in 8.8 to 9.5 s against 8.8 to 9.9 (two tries each, with a busy machine).

## The third round: after the solver

The design of [the windows](solver.md) expected them to retire `boxes`, `pivot`, `staircase`, `weaken`, perhaps `lockstep`, and most of the search for `possibly`: about 3,000 lines.
The engine's five modules had 116,700 lines, and the aim was 102,000. **No rule went, and the aim is missed by far.**

A rule could go if no verdict or confirmation was lost without it, and no suite got 10% slower. [The harness](trials/without-rules/README.md) asked 1,496 questions on 28 runs, and each again without each rule that had answered one of its goals.
They were the guard's suites (healthy, buggy, unsettled and short), the written spellings, the ledger, etcd, the block store, the stream processor, the handover and the seats. Fourteen were cancelled after 15 s or left open even with all rules, and so tell nothing.
After `repayment` and dominance had landed, the first eight rows were measured again, with the edge cache's invariants and a limit of 60 s. I also wrote about 30 questions that aim at single rules; they have a star.

Seconds are of CPU, from one try on a busy machine. The try with all rules came first and paid for the compiler, which favours deleting. Steps are in millions, the checker's included.

| without | questions that it answered at first | the worst case | with it | without it |
| --- | --- | --- | --- | --- |
| `staircase` | 2 | payments: `credits_le_committed` | 1.1 s | open after 60 s |
| `lockstep` | 3 | nothing is forwarded, and some chain's ends differ* | 2.0 s | open after 60 s |
| `factor` | 3 | hard sums: `busy_pairs_above` | 4.3 s | `incomplete` |
| `span` | 2 | `square_of_busy` | 0.3 s | open after 60 s |
| `pivot` | 6 | Tollgate: `q34` | 1.8 s, 171 | 9.6 s, 1,370, by windows |
| `boxes` | 44 | for each key, the greatest copy against the origin's* | 3.2 s, 150 | 25 s, 3,546, by windows |
| | | the edge cache: `on_a_dead_edge` | 0.6 s, 51 | 3.5 s, 544, by windows |
| `weaken` | 2 | busy processes with mail, beyond the peak of the busy* | 1.2 s, 251 | 8.1 s, 1,599, by windows |
| `direct` | 21 | payments: `backpressure` | 0.8 s, 67 | 2.4 s, 1,365 |
| annealing | 0 | one sum equals a multiple of another* | 0.8 s, 11 | 19 s, 9,810 |
| `few`; `first`; `valley`; `blend`; `gate` at rare events | 1; 8; 5; 30; 1 | one each | | open, or not confirmed |
| `distribute`; `slice`; each conjunct alone | 2; 10; 15 | three of `bench/awkward.toml` | 1.0; 0.5; 0.3 s | 12; 8; 7 s |
| the exact sum; the intervals of disjuncts and at a true cut; `gate` at dead ends; trial schedules | 4; 16; 4; 2 | nothing is lost, and none takes 2 s more | | |

**The windows decide much of what these rules do, but at 6 to 24 times the steps.** They have no answer for sums of maxima, for products of counts, or for "when all is quiet", where no count is there to bound.

Two rules pass the test on the older suites alone, and stay all the same.
- `weaken` is 90 lines. The first question that I aimed at its family cost 7 s more, which is over 10% of most suites. That question and the one for annealing are now in `bench/awkward.toml`.
- `boxes` is 1,100 lines in the engine. In the first pass, the stream processor's `sink_ahead_of_state` was lost without it; `repayment` has since taken that. But a case for each key, with a maximum in it, takes 5 to 8 times as long by windows.

The last row is about 150 lines, and the second round put two of its entries back after deleting them. The mirrors in `verify` could not go with any rule: 3.1's proofs have the steps, and `verify --strict` confirms four such reports in full, with 115 verdicts.
I did not switch rules off under the tests' own corpora or the oracle for runs of middle size, since the rules had already earned their place. The beam answered nothing here, and was not tried.

### What is dead, or written twice

- **Dead code: next to none.** These questions and most of the tests together run 97.8% of the 47,500 executable lines of `query`, `detect`, `verify` and `check`. The longest stretches of the rest are for counting cuts and for checkpoints, which other modules' tests run.
  A scan of the class files found three methods without a caller, and 13 that only tests call.
- **Copies of text: none worth merging.** Within each of the five modules, the pairs that share six lines are fields, constructors and parameter lists, but for five of under twelve lines.
- **One idea twice: the evaluator at a cut.** `CutInterpreter` took any cut, and `detect.loops` only the full one. The loops now take any cut, fixed names and graphs, which saves 270 lines.
  Four `finally` questions took 1.0 to 1.2 s against 1.1 to 1.3 s before (three tries each, in turns). No test had reached the listing of operations that are too much for a join; `TooManyNamesTest` does.
- **Still twice.** `split.Residual` and `window.CutFunction` are both a formula that is restricted to a box; merging would save about 380 lines. One keeps messages in flat arrays and asks a lazy box, and the other has a node for each message, so it needs measuring.
  In the checker, `RuleCompiler` and `ExprCompiler` both evaluate expressions. Merging would save about 250 lines, and put hooks into the one package on which every witness rests. I left it.

At `db0321de3` the five modules had grown by about 27,400 lines since 3.1, and by `9ab3f81a3` they had 121,500. Those 27,400 are nearly all for what users can now do: 4,400 in `trace`, 4,600 for windows, 3,600 in the two joins, 3,400 for histories, 2,900 in `query`, and 2,700 for derived variables.
102,000 would take dropping four or five of those six.
