# The journal

One file for each key decision: the problem, the options and their numbers, what was chosen, and what failed. An entry
is true of the day when it was written. "The design" is the sketch, with its trials, from which the work began, and a
"yardstick run" is the worst case that it set: 512 processes, 2 million events, 32 queries. A design that
lost has left the tree, and its entry names the commit that still has it. Entries from 1.0 keep its words: a *keeper* is a ZooKeeper
server, a *holder* a replica, a *steward* a coordinator, the *patrol* the anti-entropy scan, and a *voucher* the restart marker.

| on | entry | in short |
| --- | --- | --- |
| the whole | [modules](modules.md) | why there are `check`, `view` and `testkit` |
| | [packages](packages.md) | how the large modules were divided, what kept the catalog in cycles, and why the cluster is not 62,000 lines |
| | [build-time](build-time.md) | what `mvn verify` and CI wait for, and a flaky simulation |
| | [blind-system](blind-system.md) | the tuning on a system written from the contract alone: 1.88 times as fast against a bar of 2, all decided |
| | [regression-tests](regression-tests.md) | each defect of `0a21eca`, its test, and how that test fails there |
| | [baseline](baseline.md) | the first version that did the whole job, against which later ones are timed |
| | [bugs](bugs) | one file for each bug that was found at `54240ace` or since: its cause, fix, test and cost |
| reading | [reading-logs](reading-logs.md) | learn the shapes of a run's lines, and read them without looking at keys |
| | [hostile-input](hostile-input.md) | input that is small on the wire and large on the heap |
| | [other-files](other-files.md) | a manifest, or one rule, in place of guessing which files are logs |
| | [reading-payments](reading-payments.md) | keep only changes, in few bytes; parse groups of logs in parallel, and merge them in order |
| | [fixed-costs](fixed-costs.md) | parsing in two passes gained nothing; what fitting need not do for each run |
| | [small-runs](small-runs.md) | what a question costs before it looks at an event, and why little of that can be kept between runs |
| | [query-front-end](query-front-end.md) | a parser by hand, and how a query is fitted to a run |
| | [suites-as-code](suites-as-code.md) | definitions are expanded on tokens, with a source map; warnings of empty passes |
| | [span-order](span-order.md) | ordering OpenTelemetry spans whose clock is coarse |
| | [import-doubts](import-doubts.md) | what an importer doubts is stored in the logs, and warns in every check |
| | [reading-producers](reading-producers.md) | real exports, ShiViz files and tars; what the cookbook had assumed |
| | [column-logs](column-logs.md) | a second encoding of logs: the review of its specification, the tape, and the writers |
| | [column-reader](column-reader.md) | reading and converting column logs; when two logs are the same; why no parser is generated |
| | [appended-tape](appended-tape.md) | the tape is only appended to, under a lock on the log; what an event costs |
| | [run-identity](run-identity.md) | a batch knows a run by a digest of its trace, in any encoding |
| | [outside-assumptions](outside-assumptions.md) | the JVM's exit codes and options, TOML 1.1, and dependencies |
| | [logging-libraries](logging-libraries.md) | one write for each event, and tests that run the program |
| deciding | [planning](planning.md) | go by a query's meaning, not its spelling |
| | [rules](rules.md) | one table of rules that leave derivations, and one meter |
| | [graphs](graphs.md) | edges as intervals, two rankings before any search, and registers by levels |
| | [histories](histories.md) | searching a key's orders, what makes that end, and Jepsen's workloads |
| | [timed-histories](timed-histories.md) | one schedule with no clocks, failures among many clients, and the limit against Porcupine |
| | [several-sums](several-sums.md) | cutting planes over flows, and where to split |
| | [pairs-and-clocks](pairs-and-clocks.md) | two intervals at once: walks first, clocks last; and why the join has replaced both |
| | [sums](sums.md) | bound first, and solve flows only where the bound allows |
| | [solver](solver.md) | windows and a MaxSAT solver for what the rules leave open; one budget; writing out by stretches; turns as units; their speed; dominance and the cover by cliques; a checker that calls the solver and trusts none of it; intervals and `tolerance` |
| | [peaks](peaks.md) | `highest` as a few ordinary questions: gallop, bisect, and try the best value early |
| | [engine-sweep](engine-sweep.md) | one sweep over the cases of a count, in place of most windows |
| | [many-sums](many-sums.md) | one sweep for many sums, one flow for a sum of maxima, and packed clocks |
| | [work-in-vain](work-in-vain.md) | joins, intervals and witnesses that led nowhere |
| | [counters](counters.md) | a flow network with a node for each change of the sum |
| | [definitely](definitely.md) | conjunctions with no clocks, a schedule in linear time, and gates for the solver |
| | [beyond the classes](beyond-the-classes.md) | bottlenecks that every schedule passes, schedules led by flows, and splits by value |
| | [engine-passes](engine-passes.md) | 20 million events; sweeps by rank, trails of receipts, and what did not make the engine faster |
| | [deciding-less](deciding-less.md) | flows with no network, laws that are never kept, lowest labels first, and clocks only on demand |
| | [waiting-for-memory](waiting-for-memory.md) | keys fetched in blocks, costs that only some seeds show, and ten tunings that gained nothing |
| | [joins](joins.md) | invariants about one shard, key or message, decided as a database would |
| | [join-cliffs](join-cliffs.md) | aggregates before the fan-out, running aggregates, and zones that see their partners; the dearest questions left |
| | [bands-and-turns](bands-and-turns.md) | one key's rows ordered once |
| | [flat-profile](flat-profile.md) | six suites against 3.1, what small changes gained, and what stands in the way |
| | [pruning](pruning.md) | which rules stay, even beside the solver, and why none counts on its place in the table |
| | [window-bugs](window-bugs.md) | the bugs planted in the windows' checker that changed no finding; forged inferences; CP-SAT as an oracle |
| | [writing-out-history](writing-out-history.md) | maps and earlier states as step functions, and sums whose products cancel |
| | [conservation](conservation.md) | laws by induction over events, and loops that visit only a key's holders |
| | [bounded-skew](bounded-skew.md) | a bound on clocks as one more process, of ticks |
| | [search](search.md) | the bounded search, for what no fast method decides |
| | [spreading-a-search](spreading-a-search.md) | units that divide themselves, and a record of them that shows when the space is covered |
| trusting | [proofs](proofs.md) | what a proof holds, and whether to check every one |
| | [checking-joins](checking-joins.md) | the checker joins again, a batch at a time, in the order that the proof gives |
| | [replaying-derivations](replaying-derivations.md) | a checker quick enough to confirm every verdict by default; one translator, and one run |
| | [confirming-witnesses](confirming-witnesses.md) | a witness gets a plain evaluator again, with a few shortcuts |
| | [checking-induction](checking-induction.md) | the checker's side of conservation laws |
| | [checker-speed](checker-speed.md) | the checker's own lookups; half its time, and why not a quarter |
| | [checker-speed-again](checker-speed-again.md) | trails of receipts, and cuts at all changes; why payments gained only a tenth; a false claim that was confirmed |
| | [checker-sweep](checker-sweep.md) | the checker slides its window, and closes most by cliques |
| | [checker-less-work](checker-less-work.md) | products, disagreements and shared sums; why tighter loops gained nothing |
| | [bugs-in-the-checker](bugs-in-the-checker.md) | planting bugs in the checker, and claims that are only just false |
| | [planted-truth](planted-truth.md) | knowing a generated run's verdicts without checking it |
| | [wrong-verdicts](wrong-verdicts.md) | the wrong verdicts that deliberate attacks on the engine found, and what held up |
| | [blind-questions](blind-questions.md) | 160 questions about three other systems, written from the contract alone; other spellings |
| | [cliffs](cliffs.md) | a fuzzer of spellings, two normal forms, and what new questions showed |
| | [boxes](boxes.md) | halving the cuts for any formula, joins that yield their turn, and a peak by one flow |
| | [shapes of runs](shapes-of-runs.md) | cliffs that come from fine timestamps and few processes |
| | [lockstep](lockstep.md) | questions about quiet moments, lookups by value, and what five more systems showed |
| | [repayment](repayment.md) | one sweep of exact clocks bounds a sum for each key |
| | [earlier figures](earlier-figures.md) | what earlier versions measured, on one machine and on up to 1,000 |
| | [figures-of-4](figures-of-4.md) | every run behind 4.0's figures on one machine, and a third blind system |
| | [real-systems](real-systems.md) | what Apache Ratis and our own cluster showed, and what could not be asked |
| the cluster | [one-history](one-history.md) | a catalog that is replayed and never merged: the decision, the rows and the commands |
| | [calls-on-the-log](calls-on-the-log.md) | a call is one command or one query; dating calls back; lost logs |
| | [plain-writes](plain-writes.md) | a write that states no position may only add |
| | [receipts](receipts.md) | clients as witnesses of a cluster that has gone back |
| | [older-clients](older-clients.md) | telling older releases' clients from users' programs, and older nodes from gateways |
| | [catalog-log](catalog-log.md) | the leader, the keepers' rows, and how a catalog that has gone back is noticed |
| | [two-builds-of-zstd](two-builds-of-zstd.md) | a crash in native code, because RocksDB exports the functions that zstd-jni looks up |
| | [declared layout](declared-layout.md) | counting copies against the declared machines and zones, and how a node knows its machine |
| | [archive](archive.md) | the durable copy of the catalog's blocks, on three disks or in a bucket |
| | [migration](migration.md) | the upgrade to 3.0 reads only a sound catalog, and is tested on what old versions really wrote |
| | [one-stop-upgrade](one-stop-upgrade.md) | 4.0 does not run beside older nodes, and converts their rows before it serves |
| | [zookeeper](zookeeper.md) | one ensemble for all agreement, and how far it goes |
| | [founding](founding.md) | why only `cluster init` founds a cluster, and which guesses that has replaced |
| | [old-disks](old-disks.md) | a ZooKeeper server never trusts its own disk |
| | [recipes](recipes.md) | each recipe for recovery, carried out under load |
| | [replication](replication.md) | copying files, and removing them safely |
| | [catalog-recovery](catalog-recovery.md) | remove files only on evidence, and rebuild the catalog from manifests |
| | [scheduling](scheduling.md) | who checks what and when; the cluster against its bars |
| | [object-store](object-store.md) | runs in a bucket, against replicated disks |
| | [clean-up](clean-up.md) | files with names of their own, removal rows and the fence, and repair by file |
| | [packs](packs.md) | many small runs in one call and one file, and what a small run costs |
| | [simulation](simulation.md) | the cluster's blocking code on virtual threads, in virtual time |
| | [dealing-out-jobs](dealing-out-jobs.md) | queues in order of arrival, sharing the end of a burst, and turns that lose nothing |
| | [one-queue](one-queue.md) | one queue that nodes and workers pull from: leases, late jobs, fair shares, and what was wrong at first |
| | [late-jobs](late-jobs.md) | the leader times each lease, and a job stays in its line until it is granted |
| | [small-waits](small-waits.md) | small runs among large ones, frozen nodes, idle nodes, and the cluster's part of a full-size run |
| | [sharing-a-node](sharing-a-node.md) | classes of work, shares, turns and cancelling |
| | [waits](waits.md) | why runs waited on real machines, and what each remedy gained and cost |
| | [http-router](http-router.md) | paths are matched by Jetty |
| | [faults](faults.md) | the audit from outside, and each bug that it found |
| | [promise-checks](promise-checks.md) | every run of the races, and each promise as kept, broken or untried |
| | [audit-of-4](audit-of-4.md) | every run of the audit on 4.0, and the faults and rules that had to change |
| | [leads](leads.md) | what has been noticed, and not yet shown or ruled out |
| | [release-checks](release-checks.md) | the decks on a bucket, a rolling upgrade that raises the format level, and tests that had become looser |
| | [reproductions-on-4](reproductions-on-4.md) | every earlier bug's script, a night on five nodes and the fuzzers, on 4.0 |
| | [strict-tests](strict-tests.md) | a second reading of the tests that were changed for 3.1 |
| | [one-judge](one-judge.md) | three lists of promises became one, and every form of the audit got the same judge |
| | [exceptions](exceptions.md) | each documented exception to a promise: fixed, harmless or an open bug |
| | [promises-compared](promises-compared.md) | where the documents disagreed, or promised less than the brief or 2.1, and what became of each place |
| | [stored-form](stored-form.md) | runs are stored as they were uploaded; a cache of their columns was tried twice, and removed |
| | [compressing-uploads](compressing-uploads.md) | plain logs are stored as a seekable `.tar.zst` |
| | [upload-passes](upload-passes.md) | the digest comes from the parser's pass, and each node hashes a new file once |
| | [quick-failover](quick-failover.md) | a dead, frozen or starved machine: ending a leader's session, and limits that are short only on a steady cluster |
| | [awaited-jobs](awaited-jobs.md) | a plain upload's job goes first; what seven loosened tests had hidden |
| | [early-answers](early-answers.md) | an upload is only stored, and its job validates it; why no batch passes meanwhile |
| | [slow-nodes](slow-nodes.md) | how uploads and copies pass over a node that is behind |
| | [nightly-habits](nightly-habits.md) | recurring names, suite versions, and deleting batches |
| speed | [start-up-and-memory](start-up-and-memory.md) | the JVM's settings, and the launcher |
| | [one-core](one-core.md) | less copying and compiling, and a node's garbage collector |
| | [compiling-payments](compiling-payments.md) | why the JVM's settings stayed as they were |
| | [warm-up](warm-up.md) | which flags still pay, why there is no AOT cache, and how a check stays within 1.5 GiB |
| | [hot-node](hot-node.md) | when most uploads go to one node; what else a node spends, warm and cold |
| showing | [page](page.md) | a diagram that stays readable at two million events |
| | [scale](scale.md) | the climb from 12 machines to 1,000 |
| | [thousand-nodes](thousand-nodes.md) | what grew with the number of nodes on the new catalog, and the nights on 1,000 light nodes and on up to 484 machines |
| | [real-machines](real-machines.md) | 4.0 on twelve machines, on eight nodes with 100 workers, and on 257 as leaders are destroyed |
| | [where-the-time-goes](where-the-time-goes.md) | the whole night on 500 machines, against the hardware's limit: phases, tails, and what the machines did |
| | [nodes-or-workers](nodes-or-workers.md) | both set-ups on the same machines, and the night of 4.1 |
| | [bytes-through-a-node](bytes-through-a-node.md) | each pass over an upload, and what else a node pays for |
| | [suite-floor](suite-floor.md) | the least time for a suite's questions, counted |
| | [figures-of-4.1](figures-of-4.1.md) | 4.1 against 4.0 on every system, and what stands in the way |
| showing | [page](page.md) | a picture that survives two million events |
| | [finding the cause](finding-the-cause.md) | which events to draw, comparing nights, and libraries without a build step |
| | [issues](issues.md) | which failures have one cause, and which of them are news |
| | [gate](gate.md) | only a record excuses a failure; misses and false alarms over months of nights |
| | [nights-by-fingerprint](nights-by-fingerprint.md) | each fingerprint is judged by its own nights; what that catches, and its false alarms |
| | [recorded-answers](recorded-answers.md) | store what the gate said, with a hash of the batch, in place of judging at every reading |
| | [resolutions-and-repeated-gates](resolutions-and-repeated-gates.md) | a resolution is a position, and is asked first; one gate measures a night |
| | [open-and-closed-bugs](open-and-closed-bugs.md) | a bug is open or closed, and rates get one test; its bound, and what that costs in power |
| | [trying-the-gate](trying-the-gate.md) | an independent attempt to pass with an unexcused failure or a doubtful import |
| | [folders-of-runs](folders-of-runs.md) | telling runs from hosts, and from their own copies |
| | [teams](teams.md) | revoking a token by a lease; an outbox for webhooks; a chart without the restart marker; an export that DuckDB reads; when a seed is fixed, and a night good |
| | [six-million](six-million.md) | a month of a farm on three small nodes: starts, deletions, snapshots and counts |
| | [farm-bars](farm-bars.md) | a small run at 8 ms, and where each of the farm's bars stands |
| | [large-batches](large-batches.md) | stopping a batch early, retention by outcome, the cost of each question, and a digest of 100,000 runs |
| | [stated-causes](stated-causes.md) | a question names its cause and what it follows from; what the default keys tell apart on etcd |
| | [suite-causes](suite-causes.md) | the shipped suites' causes, and which planted bugs they tell apart |
| | [suite-premises](suite-premises.md) | lock modes, refusals and unknown outcomes in the shipped suites, and what they cost |
| | [two-blind-systems](two-blind-systems.md) | an edge cache and an exchange, each tried once: fully decided, at two to three times the cost aimed for |
| | [hot-paths](hot-paths.md) | the last profile is flat: small changes save one system 6%, and close no gap |
| | [older-records](older-records.md) | nights and mutes of 3.1 stay under 3.1's tests until they are stated again; both gates on 9,000 pull requests |
| | [derived-variables](derived-variables.md) | columns that both sides compute; statistics as counts and sums; holds, and how far they were shown to work |
| | [trying-the-manual](trying-the-manual.md) | the new forms on etcd from the manual alone; a hold must pause its process; three recipes miss their second |
| | [default-and-timed](default-and-timed.md) | two forms that only the parser knows; a report that is enough for `verify` |
| | [tipping-event](tipping-event.md) | shrink the witness, and lead with the event that it needs last |
| | [failure-keys](failure-keys.md) | grouping by the rarest event on the way, which the tipping event replaced |
