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
