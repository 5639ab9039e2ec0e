# Are the tests as strict as they were?

Model-reviewed, by somebody who wrote none of them. "Ran" is said where a test was run; all else was only read.

## Changes since 3.0

| test | how | outcome |
| --- | --- | --- |
| 428 in `Api` | ran | It could hide a wrong 428, since any earlier `DELETE` of the path excused one. The repetition is gone, and the clean-up of `LateCallsTest`, which rightly got some, is dated |
| 428 in `audit/api.py` and `race_clients.py` | ran, by the rule's author | They hid a wrong 428 likewise. `audit/undated.py` now requires an earlier removal, and a return that may have followed it and every acknowledged one. It passed the 273 of a real race, and caught 200 of 230 that were planted on its other removals. Calls that are not recorded are no longer repeated. That a 428 *must* come is tried only by `RunIdentityTest` |
| `TreeImportTest` | read | Right: the old value was [the bug](bugs/upgrade-swaps-verdicts-of-suite-named-v1.md) |
| `RunWarningsTest` | read | Stricter: exit code 2 without `--strict`, and the warning is still tried |
| `ObjectStoreTest` | read | As strict: exactly one file is allowed |
| `RebuildCommandTest`'s wait | read | Right: it waits for both runs of the batch |
| `TreeLockTest` | read | Right: a member of its own stands for those left out |
| `accepted=True` | read | Right: it skips only the acceptance, and all answers are compared |
| two lines of `differences.py` | ran | The places are right, since an open check ends. They now take only a number. More can't be asked: they are a time and a position, both versions end that check by themselves, and each has been seen to fall |
| `IncludesTest` | read | Only additions since 3.0 |
| `LogHistory`, `LogProcessesTest`, `RebuildTest` | read | Right: they require the refusal before they force, and the same calls afterwards. Blank keepers now cost a `--force` |
| `aNodeThatKnowsOnlyEarlierRestores…` | read | As strict about loss, **weaker about availability**: the second case requires a stop, and empties the node. That is [the fix's cost](bugs/forced-rebuild-leaves-no-margin.md) |
| `withCopies` | read | All six cases have 3.0's numbers |
| `stale-order-stops-all-background-work` | read | Its 428 is right by P53. Of its replacements only the cases' names were read, which cover both causes |
| the three that run alone | read | No loss or wrong answer is hidden. Two hold work against the clock. **Open:** the reserve's test still depends on free space, and its failure's cause is unproved. It needs a volume of its own |
| `DamagedUploadTest` | read | Stricter: one more case, and a damaged file must refuse to be read, where a flag was asked |
| `RestoredVerdictsTest` | read | As strict, with one more case. An expired run's results are `failed`, not `cancelled`; neither passes |
| `audit/gate_statements.py` submits `'FOLDER/*'` | read | As strict: no expected code changed, and the bare folder's refusal is a listed break. The hosts are still sent bare and must not pass. `FolderOfRunsTest` has the refusal |
| a tester's endless query, replaced after it had failed | ran | Right. The first asked for the residue 16, where the run's suite has 24. A separate script found its witness consistent in the logs, with that residue. The second was never decided in 540 looks |
| a tester's rebuild with `--force` | read | Right by P106, with three members blank. It forces only after exit code 2, and still reads all 142 suites back. It does not judge its wait for repair, and once `under_replicated` was still 1 after it |

## Doubts about 3.0's tests

| | how | outcome |
| --- | --- | --- |
| T1, the late upload | ran, once | The script can't set up, since a node with two stuck uploads passes the third on. With one at a time and hangs of 6 s, all four deletions held. `LateCallsTest.anUploadThatIsUnderWayYields…` has three of them without a race |
| T8, scripts that can't set up | read | The [reasons](retired-reproductions.md) hold. Of the replacements only `ReportReaderTest` and `RestoredVerdictsTest` were read again. `restored-store-never-binds` stays a break with an upgrade step |
| T9, tests not held against 2.1 | read; ran `BatchGateTest` | `SecuredClusterTest`, `SuitesAsCodeTest` and `DocumentsTest` were unchanged, and `HttpApiTest` stricter. The page's tests lost no assertion, and two follow new values. `BatchGateTest` took exit code 2 from the gate that makes an earlier night, so with that refused, "is still new" could not have failed. None of its 28 is refused, and that is now required |
| T11, expiry after a rebuild | ran | `afterARebuildRunsExpireUnlessTheyWerePinned` fails if pins are ignored. A renewed age is in one row with the tag that `aCatalogThatHasGoneBack…` compares, and a rebuild replays whole rows. The adapted `restore-forgets-renewed-retention` passed; no test in the build waits for that age |
| T11, the proof | ran | `ReportReaderTest` now replaces the run during a read with proofs too. It fails if that read takes the successor's check |
| T11, the listing | read | Its case is gone, since a catalog that awaits a rebuild has stopped. A sweep that races with a file's naming is `CleanUpTest.aSweepLeavesACopyThatIsAboutToBeNamed` |
| T12, fixes without a test | ran; read `RunTarsTest` | `RunTarsTest` has the damaged tar. `TwoUsersBrowserTest` now has the unmute, with the page's clock stopped, and fails without the fix. `RebuildTest` does require the interruption, by words that only a leftover snapshot gives. Its repetition was removed as unreached, and put back when a later history reached it: an interrupted rebuild may say that it is to be run again |
| T13, expected failures | read | Two are in `open-bugs` again. `TreeImportTest` and `test_upgrade.py` have the fix of the third |
| T14, `Api` repeats a 503 | ran | It had repeated nothing since `3eba5792`, which changed the refusal's words, and is deleted. So a right refusal by a node that has stood still fails a test too. **`LateCallsTest` looked for the old words as well**, so its case of a dated call after a pause could not fail. It now fails if such a call is dated back, and a control holds the words. A scan for other forbidden texts that occur nowhere in the product found no second case |
| T14, `BoundedSkewTest` | ran | The floor of 60 is back for the usual seeds, which give 78. Other seeds keep the lower one. **Open:** `NightWaitsBenchmark`, which was not run |
| T10, meant differences | ran | Each now names its new value, but for times, counts of steps, one position, the nodes that are away, and the bodies of calls that the old version lacked. Every value in the nine fixtures' answers was falsified in turn: 5,180 more are noticed. This found [a false sentence](bugs/expired-failure-reads-as-never-asked.md), and that a digest's own night now counts unchecked runs in `runs`. Keys that the old answer lacks are still not judged. **Open:** three nodes, where there were five |
| T19, the archive | ran | It plays 200 histories, and those very seeds must find every planted bug. The class took 70 s on a loaded machine |
| T19, `ArchitectureTest` | ran | It lists what the checker may use of any class of `trace`. A planted call of a fifth class fails it |
| T16, failures without a cause | neither | **Open.** No cause was found, and none was reproduced |
| T17, the outside oracle | ran | On `adac9f30`, 60 rounds each: `fuzz` from seed 31510000 and `--extended` from 31520000 agreed 120,000 times each, and never differed. `--graphs` needs no wrapper now. Its 60 rounds from 31530000 did not end in 30 minutes, and gave no result; three rounds each from 31540000, 31550000 and 31560000 agreed 9,000 times, and never differed. **Open:** on large runs only the checker judges graphs |
| T17, what is aimed at | ran; read for `unset` | `UnsetNamesFuzzTest` has `unset`. No random test cancelled or ran out of memory; `CutShortFuzzTest` now does, and fails if the error is taken for `never_held`. Small runs have few safe points, and five in eight faults strike before the engine. A copy with one at every step had 60,000 questions from seed 500000, and none differed. **Open:** the engine's own limits on memory, and a heap that fills between safe points |
| T18, two bugs from work on speed | read | Each fix came with a test, in `JoinSolverTest` and `PastFailuresTest`. The oracle's tiny runs say little about such paths |
| T20, files that say "open" | counted | 3.0 had 21 with that status. One is left, `lost-witness-is-not-found-again`. Other open bugs say so in their text |
| T15, `MonthsOfNightsTest` | ran, by the author of the change | Both doubts were right. Rare regressions are [missed](bugs/rare-return-passes.md), which is why seed 9000 failed. The unsplit aim of one false alarm a month, and both of 3.0's bounds on them, [fail at every size](bugs/unchanged-code-fails-the-gate.md): there are 9 to 13. All these now run as expected failures, and none is skipped. On any seed, no new bug, surge or short night may pass, and 3.0's workload keeps 3.0's bounds on misses. The fitted bounds are unchanged, and apply to their own seeds alone. **Open:** nobody else has checked this |
| T3 | neither | Not reviewed here |

## Doubts about the audit

By somebody who had written none of these rules. The changes are that reviewer's, and nobody else has checked them yet. [The runs](promise-checks.md#the-long-forms-of-run-on-31) have their own entry.

| | how | outcome |
| --- | --- | --- |
| T2, K37: runs set aside in seed 101206 | ran | The rule was right, and [the product is fixed](bugs/spare-copy-is-counted-as-set-aside.md). A repair was cut short on both versions, and left four fourth copies. 3.0 set one aside, and 3.1 none in 90 s |
| T2, K38: a silence of 24.3 s in seed 102201 | ran | The audit's mistake. In three such faults on Ceph each survivor acknowledged within 4.4 s, and none refused an upload between the kill's end and the kill of all. With just one survivor's calls in that gap taken out of the record, the rule said 23.1 to 27.6 s. The rule stays, since cutting a silence short could hide a stuck node. The fault now calls each survivor first. **Open:** two faults of a deck could meet in the same way |
| T4, the former holder | read | Right: three holders must be trimmed, where one could do. They were on the new seed 510102, which did not end |
| T4, the count of set-aside runs | read | It was weaker than it had to be: any reused name was excused. Now only one whose deleted run had the same bytes is. That form has been through one rebuild on disks |
| T4, the survey of replicas | ran | It was weaker. All runs are surveyed again, and one is excused only if the disks show that its pack was written again |
| T4, the trail | read | Right: the operator's token counts only where it sent that call for that run, and the action is now compared too |
| T4, the silences in `upgrade` | read | Right, for K38's reason. A node that refuses the added upload is still silent |
| T5, slowed clients | ran | **Mostly open.** The bursts passed at full pace, but the longest decks did not end on seven cores |
| T6, decks without their last kinds | ran | Mended earlier. `audit/test_faults.py` now holds every deck to it, and fails with the old count |
| T7, packs of single uploads | ran | No promise depends on the threshold. `singles_and_power_loss` judges those packs' copies, and now fails if none was made. It is in no deck |

## The latest changes

Another reader found the changed rules of the audit, the pinned differences, `LateCallsTest` and the rehearsals right and no laxer, with these exceptions:

- The survey of replicas also excuses a run that was in two packs before the fault.
- `RebuildTest` repeats an interrupted rebuild after any `Unavailable`, as it did before.
- `TraceLoaderTest`'s bound has tripled, with [the product's](bugs/smaller-heap-strands-a-run-that-fits.md).
- A case of `LeaderDutiesTest` is expected to fail, since [its fix was undone](bugs/slow-puts-keep-every-leader-from-starting.md).

`MembershipTest.aNodeThatIsToReplaceAnUnknownServerIsNotReady` failed once. It took "runs no server" for "has given up", which now also holds while a node still tries. It waits for the reason instead, and asserts all that it did.
`ManyRunsTest.singleUploadsThatCrowdIntoABatchShareFiles` failed once, when a node removed its disk's probe while the test counted files. It now passes over that one file.

## Before the release of 4.0

Model-labelled, by a reader who wrote none of the round's code. Nobody else has read these changes to tests.

### What had become laxer

| test | what it let pass | now |
| --- | --- | --- |
| the chart's worker | a worker that fails most jobs, since runs were sent until it had checked one | the nodes take no job meanwhile (`CUTCHECK_NO_JOBS_WHILE`), one run is sent, and the worker's log may show no failed attempt. The worker has its default cores again |
| that nodes leave jobs to workers | no test pinned the ratio | `LeaseQueueTest` has 0, 7, 8 and 9 workers' cores beside two of a node, and workers that fall silent. With 5 for 4 in `Takers`, two cases fail |
| `LeaseQueueTest`, the order under overload | any order within 60 places | the old test's starts were its grants, since nothing was fetched ahead. Under the same load, the leader's first grants must again be in exact order. They were. The limit on starts stays too |
| the same, a killed leader | 3.7 s, where the bar is 3 | under 3 s; see below |
| `AgainstCpSatTest` | its floor counted the cores of a solve without cliques, whose bound need not be exact | it counts the real path alone. That needs cores less often than it did, so instances are drawn until 76 have needed them: 159, for 150 |
| `Browser.click` | it could repeat for ever | ten attempts |
| windows whose check runs out | no test | `UnconfirmedWindowsTest`, which fails without that branch of `Checker.publish`. It spends the budget itself, so that a quicker checker can't take the case away. A stated budget of 500 million steps reaches the branch too, and 800 million decide |

**The killed leader.** The simulation let its session run for all 2 s, but the keepers [end it sooner](quick-failover.md#ending-the-leaders-session), and `SilentLeaderTest` holds them to 0.9 s. The case now takes those 0.9 s.
The old case stays, with its limit, for a leader that the keepers can't tell to be dead. **There the bar is missed.** At `76e47995` no case had an election that took any time.

| the worst job's time beyond its work, five histories | seconds |
| --- | --- |
| the leader is deposed after 0.9 s | 1.8 to 2.4 |
| its session runs out | 3.0 to 3.4 |
| the same, if a new leader listens for 0.3 s with no allowance for the links | 2.7 to 3.2. Not kept: it misses too, and [without that allowance jobs ran twice](one-queue.md#what-was-wrong-at-first) |

### The tests that lost most lines

Against `7c4b92d1`, case by case.

| test | what was gone | now |
| --- | --- | --- |
| `MonthsOfNightsTest` | most lines moved to `SimulatedProject`. Gone were the bounds on alarms by chance while the code changes, on gates that fail for a returned bug's other fingerprints, on the absence before a miss, and on the fixed seeds' misses | alarms by chance are held to 1 gate in 100, which is stricter than it was. The other three are back for a team that resolves nothing, as in 3.1 |
| | **Not as in 3.1:** 11, 2, 0 and 13 unresolved returns pass, where only faint ones did. The least chance of an absence before a miss is 3 in 100,000 with 30 runs, and 1 in a million in the hard workload, for 1 in 10,000 | the contract's bound of 1 gate in 100 [forces that](open-and-closed-bugs.md#dividing-the-level), and the changelog has the break. Those figures are now pinned |
| `StoredGatesTest` | of eleven cases, six required the gravest gate or a fresh judgement, which the contract has ended. Two have successors in `StandingTest` | the other three, on readers' gates, are back there, and passed. Of the last, only the reader's own answer is left, since it is not recorded |
| `ModelSeries`, `GateModel` | the model of 3.1's rule | nothing to restore. `GateModelTest` compares the gate with a model of today's rule, and has its five cases |
| `RebuildTest` | a rebuild beside an older node had no successor | it is back, and passed. The blank cluster's backup is in `FoundingTest`. The cases of a second cluster follow `cluster init` |
| `SpreadTest` | a lone zone takes no runs any more, and the pin moved to `LayoutGuardTest` | nothing to restore |
| `LateCallsTest` | it grew. Two cases required that plain removals are served at once | they now get 428, by a marked break |

### Runs

| | result |
| --- | --- |
| `LeaseQueueTest`, `AgainstCpSatTest`, `MonthsOfNightsTest`, `StandingTest`, the restored case of `RebuildTest`, `UnconfirmedWindowsTest` | passed |
| `AwaitedUploadsTest` | its new case failed with 76 s before [the fix](promises-compared.md#narrower-than-at-31), and passed after it |
| `EveryJobEndsTest`, `VanishingClientsTest`, `EarlyAnswersTest`, `GateBrowserTest`, `DocumentsTest`, `ArchitectureTest` | passed, once each |
| the chart's test of a bucket | passed, once |

### A second reading of the release's other changes

From `54ea55972`. By reading, unless it says otherwise.

| change | finding |
| --- | --- |
| `ImportJepsenTest`'s rows with `--initial` | stricter: more histories must fail. Four rows moved to a test that keeps their exit codes, and also requires the doubt, and no pass under `--strict` |
| `test_older_clients.py`, for 1.0's `--parallel` | stricter: nothing may be stored, and the batch must fail |
| the system tests' `Api` sends `Accept` | it asserts all that it did, but no longer looks like a bare Java program, some of whose uploads are now refused. That is a break, and `test_older_clients.py` pins both sides of it. Two tests whose proxies drop all headers were run, and pass |
| `CheckCommandTest`'s bar, a heading in `GateBrowserTest` | new wording, and as strict |
| the audit's limit on ad-hoc queries | as strict, for the limit of one queue: 256 for each node, in all. It no longer excuses queries that have moved, and so its two tests of that went. One node no longer refuses at 256 |
| the audit's listing by `find` | the same files, exclusions and versions. It passes over errors, as the walk did |
| the audit's full disks, on a bucket | at 8.5% free it required a refusal, and now that the run reaches the bucket. P82 allows either. A refusal is still required at two levels, and on disks nothing has changed |
| two of the README's known issues, moved to "What is not promised" | **weaker:** in 3.1 they were bugs against P10 and P31. They now stand under "Where the program falls short", and those promises are as they were |
| a third bullet there, on older clients behind a proxy | a real limit of the refusal of older clients, which is new in 4.0 |
| `LeaseQueueTest`, now that workers suffice from twice the nodes' cores | as strict: 3 and 4 cores lie on either side of the new ratio, as 7 and 8 did of the old |
| the new `JobQueueTest` | stricter than the one that was deleted: no newer run may pass, where three could. Its real clock only orders the jobs, so load can't fail it |
| `ModelOverflowTest`, `ProgressLineTest`, `open-bugs/lost-first-value-passes`, the audit's workers on a bucket, and single new cases | they only add |

That is all up to `d24760fa4`. `WholeAnswersTest` and one case of `BatchGateTest` were run for it.

`LeaseQueueTest`'s killed leader was read by another in turn. The old case is still there, with its timing and its limit of 3.7 s, and the new one only adds.

## Before the release of 4.1

Model-labelled, by a reader who wrote none of the code or the tests. It is by reading alone: nothing was run, and no remedy below was tried. Sections are the contract's.

### Still laxer without cause

| test | what it lets pass | what would put it back |
| --- | --- | --- |
| `RegressionsTest.andThatOfTheFirstNightOnAnotherLineOrWording` | a mute that takes the second night's rate, 4 of 20, for the first's, 2 of 20. Its 15 of 20 exceeds both. Section 12's bound rules out the old 11, but not 13 | `gate(PULL, 20, 13)`. Against 2 of 20, Fisher's chance is 0.0011 for 12 and 0.0004 for 13, and the level is 0.001 |
| the system tests' `Api.send` | a needless 428, which it repeats. Only one case of `LateCallsTest` and the audit would notice one | fail on a 428 for an upload, a pin, or asking for a check or a query. By section 12 those "never need the header" |
| `LeaderDutiesTest.aLeaderWhoseMachineComesToLeadZooKeeperHandsOver` | a late handover just after founding. It loses no data | delete its sleep of 6 s. If it then fails, the leader must learn of its followers sooner than at `ClusterClock`'s next round |
| the upgrade's night, in `test_rolling.py` | a node that holds every upload up, since the other two clients supply the runs. The reason for three clients was an older node's slow refusal, which a rolling upgrade lacks | there, one client that calls the nodes in turn, as before `d3fb8783` |
| `test_rolling.py`, after the rebuild | a line of 4.0 that can't take further nights. It only gates pull requests | end that case with `assert_the_line_goes_on(lab)`, as its forerunner did |
| the audit's rolling upgrade | any fault between two real versions under its mishaps, since it rolls only to a stand-in. The reason, that no older node runs beside this one, ended with 4.1 | restore `upgrade --older`, with `History.report_in` and its test, which `0e83bb57` removed |
| `OtherFilesTest` | the loss of the rule for an archive's name with a second ending. The program rejects `b.tar.gpg` again, but no case has that name | 3.1's row, `b.tar.gpg` with the text "encrypted somehow", among the strays |

### The 18 that were laxer at `54ea5597`

| test | finding |
| --- | --- |
| `LeaseQueueTest`, the order under overload | **put back** by `465d41cd3`: grants must be in exact order under the old load. Starts may differ by under 60 places, since machines now fetch ahead |
| the same, a fault's three seconds | **put back** by `465d41cd3`: the five old faults and two more have 3 s. A leader whose session must run out has 3.7 s. The earlier test lacked that case, and it still misses the bar |
| the chart's worker | **put back** by `465d41cd3`: one run, default cores, and no failed attempt |
| `AgainstCpSatTest` | **put back** by `3d219baa2`: 76 real solves must need cores. They may be drawn from up to 300 instances, where there were 150, and each optimum is compared |
| `MonthsOfNightsTest` | the limits on the absence and on other fingerprints' alarms are back by `465d41cd3`, the first with lower values in two workloads. The misses follow from section 12, "A bug is open or closed" and "at most once in 100 times". They are pinned for the usual seeds, and a team that resolves may miss none |
| `StoredGatesTest` | follows from section 12, "An answer is recorded, and never judged again". Its three cases of readers that this allows are back in `StandingTest` |
| `RegressionsTest`, a mute's cap | **laxer** than section 12 needs; see above |
| the three tests on returns | follow from section 12: only `--resolve` or "an absence that chance can't explain" closes a bug. `NightComparisonTest` pins that to the night, 12 against 13. As strict as that allows |
| `OtherFilesTest` | the empty `b.tgz` is **put back** by `f934fc40e`, which adds an armoured file. `b.tar.gpg` is not; see above |
| `LateCallsTest`, and the audit's 428 | follow from section 12, "a write without `Cutcheck-Sent-At` may only add", and pin both sides. `Api.send` is **laxer**; see above. A plain upload may replace a tag: the section's last sentence on such writes allows that, and its second does not |
| `RebuildTest`'s second clusters | follow from section 12, "only `cutcheck cluster init` founds a cluster". `init` must refuse beside another cluster's data, and the first cluster must come back whole. That the second goes on is a listed break of 4.0 |
| `LeaderDutiesTest`'s handover | **laxer**; see above |
| `SpreadTest`'s reboots and lone zone | **no sentence of sections 12 to 14 asks for it.** The cause is P118, and a listed break of 4.0. The old cases can't stand beside that, and the new ones require the refusal, and service after a drain |
| `VanishingClientsTest` | follows from section 14, by which an upload "is validated later". **That sentence names only uploads with `Prefer`**, but plain ones are stored first too. The wait must still end within a second, and four tries may cost only one reading |
| `OpenPeaksTest`'s windows | **not laxer.** The old windows had at most 50,000 steps an event, which is 500 million here, and so is 40% of 1,250 million. The checker had up to four times the engine's steps besides, and now has only the rest |
| the upgrade's night | has a cause where older nodes refuse, and is **laxer** in a rolling upgrade; see above |
| the rolling upgrade | `test_rolling.py` is **put back**, from the real 4.0. It adds both orders of leaders, workers of both versions, and the level before and after. One assertion and the audit's form are not back; see above |
| old keepers, and two restored disks | follow from section 12, "Clients are witnesses". `ReceiptsTest` has all four faults and requires exit code 4, where the scripts were expected to fail. A client with no receipt still gets 404 |

### The latest commits

| commit | test | finding |
| --- | --- | --- |
| `d25aad558` | `EngineNameTest`, `HttpApiTest` | as strict: 4.1 has 4.0's checksums, and the level must be exactly 4 |
| `b912fc46b` | `FormatUpgradeTest` | as strict: it requires exactly 3, as it did before `NEWEST` rose, which is what its nodes announce. `HttpApiTest` and `test_rolling.py` have the rise to 4 |
| `b912fc46b` | `SplitTreeTest` | as strict: its transport answers a knock, and no assertion or limit has changed |
| `ce8b6599a`, `de195eb97`, `ef224ef2f` | `UnevenFarmTest`, `test_no_loss.py`, `test_client.py`, `StoreReturnsTest` | stricter: they only add |
| `f8afb5bdb` | `test_no_loss.py`, `test_kills.py` | stricter; see below |
| `9c6075a92`, `c6451b600` | `CauseKeysTest`, `ResolutionsTest` | stricter: three new cases. A shared input gains a variable, and the old cases assert what they did |
| `1fb91d058`, `ee7b6507b` | `test_open_bugs.py` and its kit | no case is lost, since it had no open bug before. **CI skips six of the new ones**, which run only with `CUTCHECK_HEAVY_BUGS=1` |

That is all up to `ee7b6507b`.

### Other readers' findings

Each area was read by a model that wrote none of its changes. The last column is this reader's.

| area | finding | now |
| --- | --- | --- |
| copies | **laxer:** `2c7939c99` took from `LateCallsRuleTest` the deletions of a run and of a batch without a position, and the upload that had to get past them. It undid the product's change too, so the upload gets 503 and is repeated, as in 4.0. Nothing in that test asserts the 503 | not put back, and no laxer than at 4.0. The old steps should require the refusal, and then the repetition's success |
| | **a guarantee is given up:** since `443d68eb3`, `ReceiptsTest` requires that a forged receipt makes a plain `cluster rebuild` of a sound cluster exit with 2, where it had to exit with 0. The catalog must still not stop, and `--accept=` ends it | not put back. It is a listed break, but section 12 says that no receipt can "fail another client's call" |
| | the rest is as strict, and `OrphanTest` stricter. Gaps: `ReceiptsTest` reads only the API's message for a lost receipt, `NamedTokensRefusalTest` has no stalled keepers, and `UnvalidatedMembersTest` does not show that other runs still count | not read again |
| events | **laxer:** since `eac932fd5`, `test_no_loss.py` let any copy that was made without deleting be rejected, even with no fault and no stale tape. Such copies also fell from 50% to 30% | **put back** by `f8afb5bdb`: 50%, and only a tape that the source lacks is a further excuse |
| | **laxer:** since `065da3f6a`, `test_kills.py` lacked an appended block of full length with a wrong checksum. That used to be cut off, and is now rejected | **put back** by `f8afb5bdb`, among the damages |
| | the rest is as strict, or follows from the tape's format or section 15. Gaps: the Python client's mock never sends `Cutcheck-Api`, and no random test changes files under a living writer | `de195eb97` adds three fixed cases of the second |
| limits | none is laxer. Gaps: no test would notice if real nodes ceased to start `ReportRoom` or to ask `ownFault`, and `UnevenFarmTest` failed jobs only by giving them back | still no system test names the first two. `UnevenFarmTest` now has late jobs |
| verdicts | none is laxer without cause, and most are stricter. Gaps: a row of `SpanCountsTest` had no cumulative twin, `ImportJepsenTest` no longer tries `--workload=bank` on reads alone, and two rows of `GraphReportsTest` take any warning | `7ea12bcea` adds the twin |
| excuses | **less cover:** since `f5520564c`, `audit/teams.py` resolves all issues before its clean night. The counts stay exact, and it follows from the break of `issue.gone`. But the event that follows a night's record, when an absence closes a bug, has no audit. Nor has the rule that one clean night sends none | not put back. Some lines should end unresolved: after one clean night with no event, and after enough of them with exactly one |
| | **less cover:** `upgrade/differences.py` drops the old answer's `gone` issues for batches without a night, so their fields are not compared. A `gone` in the new answer still fails. Its pattern also takes `again`, which is gated by `--since` | not put back. It follows from a changed answer, and not from section 15 |
| | `audit/team_rules.py` was loosened by `f5520564c` | **put back** by `afea1b389` |
| | the rest is as strict or stricter. Gaps: `PlayedLine` gives each resolution the form of 4.0's, so its users never reach `precedes` or `withoutRepeats`. Three cases of `NightComparisonTest` have `ongoing` for a `back` without an alarm, which is no listed break | the changelog still lacks that |
| | the tests that stand in for two reproductions are **not as strict** | [both scripts should stay](retired-reproductions.md#two-reproductions-on-41) |
