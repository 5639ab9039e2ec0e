# Retired tests and reproductions

Black-box tests and reproductions that could no longer set their case up on the catalog with [one history](one-history.md), and what stands in their place.

## Calls and the node

| was | why it can't be set up | now |
| --- | --- | --- |
| `FullCatalogTest.uploadsAreRefusedBeforeTheHeapIsFullAndDeletingMakesRoom` | it waited for the 503 that kept ZooKeeper's tree within the heap. The rows are on disk, and that bound is gone | `aCatalogThatIsLargerThanTheHeapStillServes`: the same heap of 96 MB takes all 800 uploads that were the old test's upper limit, and 105 MB of suites. The old checks follow: the verdict, the listing, the deletion, no `OutOfMemoryError`. `SuiteNamesTest` has the bound on suites' texts |
| `BatchGateTest.andOfOneThatReachesNoRoute` | it was expected to fail, and counted as skipped | `andOfOneWhoseNameCannotBeDecoded` must pass, with its name and seven more |
| three cases of `SpreadSearchTest` | they look for `run,suite` in the nodes' logs, which now name the exact version | the same, with `@v1` |
| `RetryingSenderTest.aNodeThatTellsNoPositionIsWrittenToAllTheSame` | it stood for nodes before 2.1 | `aServerThatTellsNoPositionIsNotWrittenTo` |
| `copies-share-one-machine`, `zones-not-kept`, `one-nodes-flags-rule-the-cluster`, `late-cancel-undoes-drain`, `passing-read-error-disowns-all-copies` | they count copies by file names of exactly 64 characters, and a name now goes on with its stamp. So they find none: four don't set up, and the third reports "one copy" | the same scripts, with `len(file.name) >= 64` in `lib/storage.py` and `file.name[:64]` in the last. All five keep their promise |
| `last-copy-waits-behind-repair` | it waits for the log line "may lack files", which is gone | the same script, waiting for "joined as": no run has one copy after 2 s, where 30 s are allowed |
| `read-mixes-two-runs` | it delays ZooKeeper's request for the check, after that for the run. Both now come from one query, and a check's id has its run's | `ReportReaderTest.aRunIsNotMixedWithTheCheckOfItsSuccessor` replaces the run during a read |
| `orphan-manifest-never-removed` | there are no manifests | nothing |

## Recovery

`RecoveryTest` tested how a restored catalog went on serving and was merged. It now stops, so `RebuildCommandTest` takes its place.

| was | why it can't be set up | now |
| --- | --- | --- |
| `runsThatARestoredCatalogLacks…`, `aRestoredCatalogGivesNoVerdict…`, `aRestoredCatalogDeniesNoCall…`, `deletionsQueriesAndTags…`, `anEditAfterARestore…` | each waited for a restored node to be ready, and read or wrote before the rebuild | `aCatalogThatHasGoneBackAnswersNothingUntilEveryCallIsReplayed` loses the same kinds of calls. Every call must get 503 until the rebuild, and every answer after it must equal the one before, byte for byte |
| `aRebuildMakesNoFailureOfASharedRunOlderOrNewer` | a failure's age was inferred from manifests. It is now a row, replayed like any other | the same comparison of answers |
| `withEveryZooKeeperFolderLost…` | it waited for a manifest | `withEveryKeepersDiskLost…`, on disks and with a bucket |
| `filesWithoutManifestsComeBack…` | no run comes back from its files alone | `withNoArchiveLeftABackupBringsBackItsRuns…`: the later run is set aside |
| `anEditedBackupCannotLendOneSuitesVerdictsToAnother` | it edited lines of text, and merged them into a serving cluster, which a rebuild now leaves alone | `RestoredVerdictsTest` in `cluster/simulation`: no final status of a backup's rows survives |

The tests of `cluster up` before a rebuild and of a replaced keeper moved unchanged.

Of the 26 reproductions of recovery, 16 keep their promise as they are. These do not get as far:

| reproduction | why it can't be set up | now |
| --- | --- | --- |
| `rebuild-undoes-pin-and-renewal`, `restore-forgets-renewed-retention`, `sweep-deletes-run-being-rebuilt` | each waits for a restored catalog to be ready, and it has stopped | nothing is called or swept before the rebuild, which replays pins and ages as rows: `aCatalogThatHasGoneBack…` and `LogHistoriesTest` |
| `drain-releases-set-aside-runs` | it found no run on just its three nodes. Its next step, a drain on a restored catalog, gets 503 | the same |
| `restore-overwrites-shared-records`, `rebuild-forgets-acknowledged-calls` | they wait for `store/shared-records` and `store/manifests` | the same |
| `edited-backup-destroys-runs`, `edited-backup-changes-suites` | they edit a backup as text, and give it to a cluster that serves | `RebuildTest`: such a cluster is left as it is, and a backup is not used while an archive is left |
| `returning-keeper-splits-catalog` | two of three machines are lost, with acknowledged calls that only they had. It waits for the rest to be ready, but they now need `--force` | run once with that flag added, it kept its promise. `RebuildTest.aChainThatMayBeShort…` and `ForeignDiskTest` have its two halves |
| `restored-store-never-binds` | **it still exits 1.** It restores only `store`, from which 2.1 made a catalog. That now takes `archive` too, which is an upgrade step in the changelog | `RebuildCommandTest.copiesOfTheStoreAndTheArchive…`: the same steps with both folders bring the run back, and with `store` alone the rebuild exits 2 and says what is missing |

## Files and buckets

| was | why it can't be set up | now |
| --- | --- | --- |
| three tests of `DurabilityTest` found a run's logs at `store/runs/RUN/HASH` | a name only begins with the hash | they find the file by that beginning. Nothing else has changed |
| `ObjectStoreTest.allNodesMayBeDestroyed…` gave a `--store` to a node that had never been written to, and read the rebuild's count of runs | a blank cluster has no store yet, and a rebuild counts nothing | it stores a suite first, and counts the runs by listing them |
| `ObjectStoreTest.aSecondClusterIsRefused…` | one message has other words | the same steps |
| `ObjectStoreTest.aNodeThatCannotReadTheReportsDoesNotDenyAnIssue` wanted 503 for an issue that does not exist, while the bucket was down | fingerprints are rows, so that 404 is known to be true | an issue that does exist gets 503 while the bucket is down and 204 afterwards, and the other 404 |
| `ObjectStoreTest.aCatalogThatIsBehindItsBucket…` read from the restored catalog | such a cluster stops | reads and deletions get 503 until the rebuild. Then the run that the catalog had lost is there too |
| `OwnNameTest`'s two cases of nodes that give no name | no older node runs beside 3.0 | such a call is refused, and such an answer is not believed |
| `RepairTest.aFileThatIsAddedWhileTheReplicasChange…`, `BusyRunTest` | each file has its own replicas | `RepairTest.aBusyRunThatIsUploadedAgainAndAgain…`, which was expected to fail before |
| `GarbageCollectorTest`, `AbandonedUploadTest`, `ReusedFolderTest`, and the cases of `WrongBucketTest` about clean-up | they reached into fences by shard and manifests | `CleanUpTest`, `StoredFormsTest`, `BucketFaultsTest` |
| the store's other tests of rebuilding, notes, rosters, the bucket's owner and older nodes | that code is gone | the archive's and the keepers' tests |
## The gate

| was | why it can't be set up | now |
| --- | --- | --- |
| in `BatchGateTest`, `IssuesTest` and `PageCallsTest`, an earlier batch excused a failure by existing | only a recorded night does | the gates have `--line main`, and the earlier batches are gated. In `BatchGateTest` each batch declares one run, so that none is short by accident. The expected codes are the same, but for the next five rows |
| `BatchGateTest.norIfTonightIsDeletedAndSentAgain` and `anotherRunsUploadDoesNotGiveAnOlderBatchTonightsFailure`: a gated batch was deleted and sent again, and had to fail again; asking the older batch then made the failure old | a deletion changes no night, so what its gate had reported stays reported. A later check changes no night either | the first deletes a batch that was not gated, and the second repeats its gate. `LinesTest.deletingABatchChangesNoNight` and `aDoubtThatWasCountedEndsOnceTheRunIsAskedByName` have the rest |
| `BatchGateTest.aCleanNightCountsThoughTheBatchThatCheckedItsRunsIsDeleted`, `andItsFailuresStayListed`, `failuresInDoubtDoNotMakeAReturnLookRare`: a batch took over checks that only another had asked for | a batch has only its own checks. Such runs are unchecked in it, which gives 3 | the batch asks for them itself. The last first sees them unchecked, and has both cases: the night is gated with them, and without |
| `BatchGateTest.aSuiteThatOneRunOfManyWasAskedIsInTheDigestAndHasIssues`, `aRunThatWasCheckedAgainstSeveralVersionsHasTheIssuesOfAllAndCountsOnce`, `norIfTheEarlierNightHasNoRecordOfWhatItWasAsked`: a check of one run counted for its batch | the same | the first two ask through the batch, and the third expects that the batch does not list that suite |
| `NightlyHabitsTest.aNightIsNotPassedByAskingAgainOnceItsFailureHasExpired` expected 3 | the expired run keeps its statuses | it expects 1 |
| `PageCallsTest.aHurriedDigestStillCountsEveryFailure` expected one ungrouped failure at first | no digest reads a report | it expects none. `GateRuleTest.aFailureWithoutAFingerprintNeverPasses` has the case that an upgrade leaves |
| `IssuesTest.aMuteSurvivesACatalogThatGoesBackInTime` waited for the node to serve by itself, and read `shared-records` | a catalog that has gone back stops | every call must get 503 until `cluster rebuild`, which must exit with 0 and bring the mute back |
| `NightsBrowserTest` had ungated nights, and looked for a colon in `Cutcheck-Sent-At` | as the first row; a position is one number | `bench/page-nights` gates its nights, and the header must be digits |
| the races' judge of gates took every earlier batch for a baseline | as the first row | only gated ones, and it expects 3 of a short night. Four first nights in five are gated. The large night's second suite is asked by an upload to the batch |
| `new-bug-blamed-on-common-issue`, and `IssueTrackerTest` | they call 2.1's `IssueTracker` | `NightComparisonTest`, where the first is `aBugIsNotPutDownToAnIssueThatNearlyEveryRunHas` with the same 150 runs of 20,000. The cases about expired nights, pinned remains and failures in doubt are gone, since a record does not expire; `pinned-run-excuses-a-return` still runs |
| the node's `BatchHistoryTest`, `BatchSuitesTest`, `SharedRunHistoriesTest`, `ManyVersionsTest`, `DigestCacheTest`, `ExpiredFailuresTest`, `UnreadableReportTest` and `BatchRejectionsTest` | they test the inference, its caches, or the reading of reports, which are deleted | `GateRuleTest`, `LinesTest`, and `BatchGateTest` for rejections |

## Jobs

| was | why it can't be set up | now |
| --- | --- | --- |
| `JobStealerTest.theLastJobThatANodeOfTheFirstVersionHasNotStartedIsTakenToo`, the two cases of `UnequalPeersTest` with an old peer, `OldCheckpointsTest` | no older node runs beside 3.0 | `StrandedJobsTest.aNodesOnlyJobIsTakenIfItWaitsForMemory` has the only job |
| `SchedulerTest.withLessMemoryLessIsAdmittedAndLargerWorkGoesAlone` | the catalog takes no heap from checks | |
| `ZooKeeperLimitsTest`, `JobSubmitterTest`, `SuiteVersionTableTest`, `WholeBatchDeletionTest` | their classes became commands, and no change is a ZooKeeper transaction | `CommandHistoriesTest`, `OrdersTest`, `SuiteNamesTest`, `JobFaultsTest` |

## Verdicts across an upgrade

Four reproductions upgrade one node at a time and wait for it to be ready. A new node now waits until all older ones have stopped.

| reproduction | now |
| --- | --- |
| `upgrade-drops-proofs`, `upgrade-lost-report-never-returns` | run once with all three nodes stopped and started together, each kept its promise. `ProofServiceTest` and `VerdictPublisherTest.anEarlierEnginesLostReportComesBackWithItsStatuses` have their cases |
| `upgrade-same-engine-name` | the same, once `witness.schedule` is left out of its comparison: `proofs=true` now adds that to a witness. `EngineNameTest` and `ProofServiceTest` have its two halves |
| `upgrade-old-peer-rejects-sound-logs` | the case can't arise. `test_it_waits_beside_older_nodes…` shows that such a node answers an upload with 503 |

## The image and the benchmarks

| was | why | now |
| --- | --- | --- |
| `scripts/test-image` built its base from Debian's essential packages alone | RocksDB needs libstdc++, so the node did not start. The default base, Debian's slim image, has it for apt | the test's base has that one package more, and the build refuses a base without it |
| `open-bugs/old-node-cannot-read-newer-forms` | no older node runs beside a new one | the upgrade's tests show that a node waits beside one |
| `bench/Catalogs.java` | it filled ZooKeeper's tree | `bench/catalog-log` |

## Review

These findings are model-reviewed, by somebody who wrote none of the changes. They come from reading, unless a row says that it was run.

| change | finding |
| --- | --- |
| `RebuildCommandTest` | **it did not run**: it still waited for a variable that nothing sets. It now does. It is stricter than `RecoveryTest` about answers, but compares no mute and no gate; `IssuesTest` has the mute. It now also asks that a drain gets 503 |
| four cases of `BatchGateTest`: `norIfTheEarlierNightHasNoRecord…`, `norIfTonightIsDeleted…`, `norIfItIsAskedOnlyOnce…`, `norDoesDeletingTonight…` | **weaker**: the older batch was never gated, so exit code 1 could not fail. Each now gates it |
| the gate's other rows, and the races' judge and nights | as strict, under section 11 of the contract. The judge skips a gate whose earlier one exited with 4 or was not recorded |
| `scripts/test-drain-after-restore` | **it could no longer set up**, and is deleted. That 503 stands in its place |
| the audit's `checker.py`, `history.py` and `protocol.py` | stricter: a rebuild is excused nothing, all 20 reports must be identical, and clients are no longer kept away |
| the audit's count of runs that are set aside | **a little weaker**: it looks once, at runs that got 201 at the first try, and misses those that a node has compressed. The long forms' count of copies in use covers those |
| the audit's forged backup, and `RestoredVerdictsTest` | **narrower**: the cluster serves, so no backup is read, and the other test calls the command directly. An edited backup was given to real nodes with no archive by hand: the false `never_held` came back as `held` |
| `FullCatalogTest`, `DurabilityTest`, `ObjectStoreTest`, `SpreadSearchTest`, `RetryingSenderTest`, `ArchitectureTest`, `scripts/test-launcher`, `.ci/run` | as strict or stricter. `.ci/run` has every part that it had |
| `aRefusalThatComesLateStopsTheNextBlock` | sound. The 200 ms are simulated, and only let the refusal arrive, which is the case of its name. The assertion is exact |
| the same wait in `DiskHistory` | sound. It comes after the faults, before the election whose progress is asked for. Every answer is still held against the list meanwhile |
| the archive's planted bugs, in up to 400 seeds | sound, since only a wrong answer counts. It shows less than it seems to: the build's 40 histories would miss a bug that shows in one of 20 about one time in eight |
| `SpreadTest` | as strict, but its case of reports accepts any failure, where the old one named it. The case of older nodes can't arise |
| the slow writer, and the late move, in `CleanUpTest` | sound. The first asserts that the write took 44 s and that the fence rose, and the second fails with its planted bug |
| the lost report, in `RepairTest` | as strict. The longer wait is in its set-up, and asserts three copies. Its limit of 25 s is unchanged |
| the tests that used jqwik | as strict: the same bodies and counts, with fresh seeds. Only jqwik's replay of the last failing seed is gone |

**Reproductions that count files.** With names of exactly 64 characters, `files()` finds nothing on a node's disk.

- None of those passes only for that. It makes `one-disk-counted-as-two-replicas` and `node-confirms-copy-for-another` see no copy, so they would report any 201 as a bug.
- The second half of `one-disk-counted-as-two-replicas` does pass vacuously, for another reason: its node, under a new `--id`, never became ready, which it accepts. That hid [a bug](promise-checks.md#on-one-history).
- `restore-forgets-renewed-retention`, `edited-backup-destroys-runs` and `rebuild-forgets-acknowledged-calls` use it only to wait or to print, and `drain-releases-set-aside-runs` to set up. None of the four gets that far or further.
- Those that count objects in a bucket don't go by the length.

The copy in `open-bugs/lib` now takes longer names.

**Changed by that reviewer,** and still to be checked by somebody else:

| was | why it can't be set up | now |
| --- | --- | --- |
| the races' `keeper_once_alone`, and the recipe `cluster_of_one_among_others`, waited for the lone node to be ready | the others tell it that there is a cluster, and it stops | it must be ready or name the rebuild, within the same time. The rest is unchanged |
| the races' `edited_backup` edited lines of text | a backup is a snapshot | one from before the pins and the unmuting, with a suite's text edited, is given with `--force`. The same things must stay, and one more suite |
| the recipe `two_gone_for_good` came back by itself, and a rebuild exited with 4, 0 and 0 | those two are holders | `/readyz` must say so. The rebuild exits with 2, with `--force` 0, again 0, and with `--accept` 0. Still nothing may be lost |

## Second review

Model-reviewed too, by somebody who wrote none of the above.

**Where a script could be carried over, it was, and run on real nodes.** All 15 kept their promise ([commits](promise-checks.md#on-one-history-and-on-packs)).

| reproduction | what had to change |
| --- | --- |
| the five that count files, `one-disk-counted-as-two-replicas`, `node-confirms-copy-for-another`, `last-copy-waits-behind-repair` | as in the first table |
| `restore-forgets-renewed-retention`, `restore-overwrites-shared-records`, `rebuild-forgets-acknowledged-calls` | only their waits: for the advice to rebuild, for nothing, and for the run's file |
| `rebuild-undoes-pin-and-renewal` | the pin before the rebuild must get 503. It is repeated, and a second rebuild follows |
| `drain-releases-set-aside-runs` | it expects 503 where it expected 404, and does not wait for files to be set aside |
| `sweep-deletes-run-being-rebuilt` | the slow or wrong answer is to a listing of `runs/`. It does not check that one was made in time |
| `returning-keeper-splits-catalog` | `--force`, after a rebuild that exited with 2 |

| entry | finding |
| --- | --- |
| the two about renewals | no replacement that is named lets a run expire after a rebuild, so those are **narrower**. Only the scripts above showed it |
| `orphan-manifest-never-removed`, the two edited backups | can't arise: there are no manifests, and a cluster that serves reads no backup |
| `read-mixes-two-runs` | its replacement does not ask for proofs or look at the alarms. It does show that a read keeps to one run's id, which is the cause |
| `restored-store-never-binds` | **a real break, but no loss.** With `store` and a backup, which is what 2.1's manual asks for, the backup's runs come back. Later runs are only set aside, where 2.1 restored them. With `store` alone the rebuild exits with 2, also with `--force`, and removes nothing. The recipe that had replaced it [gave a false pass](promise-checks.md#on-one-history-and-on-packs) |
| `keeper_once_alone`, `cluster_of_one_among_others`, `two_gone_for_good` | as strict. The last still allows no loss |
| the races' `edited_backup` | as strict, and it adds `--force` |
| `SpreadTest`'s case of reports | it names the refusal again, and now its words too |
| the audit's forged backup | it is also restored on a lone node that has lost its archive. The forged suite must be there, and its verdict true |
| the audit's count of runs that are set aside | it finds compressed and packed runs, and looks before the reads too. A run that was sent twice, or in a pack, counts if fewer than two copies are in use |

## Third review

Model-reviewed too, by somebody who wrote none of these changes.

| change | finding |
| --- | --- |
| `RecoveryTest`'s eleven cases, against `RebuildCommandTest` | **weaker in two ways**, both mended. It compared each answer with the one before the loss, so two equal errors would have passed. And no gate crossed a rebuild, though the table above says so. It now requires 200 or 404 of each, and compares an excused gate, the issues and a suite's earlier version |
| `LateCallsTest`'s late stop and late gate | **could not fail**: the batch was only deleted, and both routes then give 404. With the batch sent again, by hand, the new batch remembered the late gate, and its page could show a failure as excused. `8a5d7667` mended the bug and both cases |
| its cases of many runs, tokens and hooks | sound |
| `RebuildTest` | stricter: renamed nodes now rebuild at every size, and a lost bucket is rebuilt without an election first. The repeated rebuild never reaches its `catch`, but it requires words that only a leftover snapshot gives |
| `ArchitectureTest` | the evaluator of witnesses may use one more class of the checker, and no class of the checker the engine's lookups. On the whole stricter. The new rule knows four classes by name, and would miss a fifth |
| `LateCallsRuleTest`, `GuessedPositionsTest` (`c74d8db8`) | stricter. The replaced case asserted the bug |
| `PlainCatalog`, `OrdersTest`, `TreeImportTest`, `DeletedBatchTest`, `StoredGatesTest`, `LinesTest`, for pinned remains and readers' gates | they follow the new rules, and compare as much or more |
| the audit and `NamedTokensTest` let a read token send a gate | **weaker**, since its refusal had shown that it changes nothing. The audit now requires that such a gate gives its batch no line |
| `VerdictPublisherTest`'s lost witness | stricter about final verdicts. But such a `held` has no witness, which is now [a stated limit](../docs/promises.md#what-is-not-promised) |
| `SimulatedNight`'s rate of repair | it follows the default, with the same limits on waits |
| the upgrade's meant differences, for a deleted batch's pinned run | narrow: one version, one batch and three keys. But it takes any new value, and so would not notice if that run counted again. `TreeImportTest` asserts that it is no member |

## Tests that the gate's new rule has changed

All but the last have had [a second reading](nights-by-fingerprint.md#a-second-reading-of-the-changed-tests).

| test | change |
| --- | --- |
| `MonthsOfNightsTest` | every gate must call new, and fail on, exactly the fingerprints that no earlier night had. Its limits on misses stay, and it has a harder workload too. **Laxer in three ways**, which are [the rule's cost](nights-by-fingerprint.md). Gates that fail only for such fingerprints were held to a thirtieth, and are 224, 217 and 96 of about 2,030, at 30, 60 and 300 runs. Alarms by chance were held to 1 a month, and now to what its seeds give: 3.4, 3.8 and 5.1. Those for a returned bug's other fingerprints counted within that 1, and now have a hundredth of the gates; they are 15, 4 and 8 in 24 months |
| `NightComparisonTest`'s same bugs with new seeds | a fingerprint must be new on just its first night, and fail the gate then. All other alarms keep the limit of 4 in 170 nights. **Laxer** in that the limit covered both, which together are 32 |
| its two cases of rare variants | a variant is alarming, and has one run beside ten, not two |
| `GateRuleTest` | 18 runs on a line of 20 are short. An old mute with no earlier batch excuses nothing |
| `GateBrowserTest`, `ReadOnlyGateBrowserTest` | "not excused" for "new or back". What was asked on the page counts only once it is gated |
| `AcrossNightsTest`'s fixed seed | its rejected run has the name of the earlier batch's. One with no namesake has a case of its own |

## Calls and batches in 3.1

| test | change |
| --- | --- |
| `OrdersTest`'s cancellation | a run that is asked by itself meanwhile keeps its job, and no longer makes the batch's cancellation fail |
| `PlainCatalog` | it has wishes, prefixes, the deletion of expired runs, and replacements that end as the expired run did |
| `GateBrowserTest`'s Cancel | the batch's button is tried on a check that the batch has asked for, not the run |
| `Api`, `audit/api.py`, `audit/race_clients.py` | they repeat a `DELETE` that gets 428 with `Cutcheck-Sent-At`, but only if they have sent that path a `DELETE` before |

## Files, importers and libraries in 3.1

| test | change | checked by somebody else |
| --- | --- | --- |
| `FolderOfRunsTest` | names and counts no longer make runs. Its cases of archives inside a run moved to `StrayLogsTest` | yes; two cases that had been dropped are back |
| `ManyRunsTest`, `ShiVizFilesTest`, `ProcessLogTest`, `ResultPathsTest` | they expect a refusal, where they expected a guess or a warning | yes |
| `RunWarningsTest` | a misnamed log rejects its run, and an empty file of that name warns | [yes](strict-tests.md) |
| `ObjectStoreTest` | a node on a bucket has `store/ensemble.json`, and nothing else there | [yes](strict-tests.md) |
| `RebuildCommandTest`'s first case | it waits for the runs' checks. A batch's summary ignores `wait`, so under load the gate came too early | [yes](strict-tests.md) |
| `TreeLockTest` | it has a member of its own, in place of the fixture's, whose sessions end at any moment | [yes](strict-tests.md) |
| `GateBrowserTest`'s Cancel | its query is spelt otherwise than the suite's. It failed once under load, probably because it resumed that search and ended unseen. That cause is not proved | yes; [the race remained](nights-by-fingerprint.md#a-second-reading-of-the-changed-tests), and the query now has a budget without end |
| `test_all_old_programs_refuse_the_upgraded_cluster` | its second reading expects no doubt, since the first has accepted it | [yes](strict-tests.md) |

A review found the 428 of `Api`, `audit/api.py` and `audit/race_clients.py` **still laxer** than P53: any earlier `DELETE` of that path excuses it, whether or not the thing is back.

`stale-order-stops-all-background-work` can't set its case up: it deletes one batch again and again with plain calls, and the second gets 428. `BadRowsTest` and `OverlappingOrdersTest` stand in its place, and need no race. A copy of the script that dates those deletions exits 0.

`IncludesTest` expects a `skew` that may be meant for an included question to be refused, and `SharedSuitesTest` counts Raft's three new questions. Nobody else has checked the former yet.

## Restores in 3.1

A review found `LogHistory`, `LogProcessesTest` and two cases of `RebuildTest` weaker, since they forced a rebuild without requiring its refusal first. They now require it; nobody else has checked that yet.
The same review found `RebuildCommandTest` as strict, and `TreeImportTest` slightly narrower: it compares a binding with the resolved version, and not with `nightly@v1`.

## Other files

| was | why it can't be set up | now |
| --- | --- | --- |
| `quotation-without-a-banner-rejects-run` | its control, a quotation beside the logs and no manifest, is rejected by [the rule](other-files.md) | `OtherFilesTest.besideAManifestItIsNotRead` |
| `StrayLogsTest` | it accepted copies, quotations and binary files without a manifest | `OtherFilesTest` rejects all that it rejected, but for four files that are text and only named or marked as archives |

## Founding

Since [only `cluster init` founds a cluster](founding.md), no cluster stops for another's node, or gives way while it serves.

| was | now |
| --- | --- |
| `RebuildTest.aClusterThatWasFoundedInTheOldOnesPlaceStopsAndGivesWayToIt`, `theSecondClusterGoesOnWholeOnceTheFirstOnesDisksAreEmptied`, `aFolderOf30StopsASecondClusterOnlyAtItsOwnKeepers` | `FoundingTest.blankNodesServeNothingUntilInit`: a write founds no second cluster. After a mistaken `init`, `theFirstClusterComesBackOnceTheSecondOnesFoldersAreMovedAway` and `aClusterIsNotStoppedByAnothersNodes` |
| `RebuildTest.aClusterThatWasFoundedBeforeTheRestoredRunsCameGivesWayToTheirBackup`, and the end of `RebuildCommandTest.aScheduledBackupDoesNotReplaceTheGoodOneAfterAllDisksAreLost` | the rebuild is refused, and the steps that it names bring the same data back |
| `RebuildTest.aBlankClusterIsNeitherBackedUpNorFoundedByTheAttempt` | `FoundingTest`, for several nodes and for one |
| `LeaderDutiesTest.aLeaderWhoseMachineComesToLeadZooKeeperHandsOver` began as soon as the cluster was founded | it first waits 6 s. Keepers no longer follow a blank leader, which so sees a successor only at its second reading of their clocks. The limits are the same |

## The declared layout

| was | why it can't stand | now |
| --- | --- | --- |
| `SpreadTest.noPinIsAcknowledgedOnOneMachine…` | the rule has moved to the leader, which that simulation lacks | `LayoutGuardTest`, on the real log, for machines and zones |
| `aRunThatOneZoneHasTakenAlone…`, `aZoneThatIsLeftAloneTakesRuns…`, `aDeletedRunsBytesLeaveTheirPackThoughOneZoneIsLeft` | a zone that is left alone takes no run and no deletion | `nothingIsAcknowledgedInOnePlace…` with zones, `aZoneThatIsLeftAloneTakesRunsOnlyOnce…`, `uploadsGoOnWithoutAnyOnePlaceOfThree…` |
| `theOnlyMachineIsNotTakenForASecondOne…`, `norWhileASession…` | after the reboot no node had a former boot id or name, which is just how a second machine looks | the same faults, with nodes that keep their names. `oneWithANewKernelAndANewNameIsAnotherMachine` has the other case |

## Lock modes

| was | why it can't be set up | now |
| --- | --- | --- |
| `deadlock-suite-incomplete-on-late-grants` | its control logs no modes, and so fails | `SharedSuitesTest.thousandsOfLateGrantsAreDecided`: as many handovers and the same gap, with a mode |
| the rows of `theDeadlockSuitesPassOnlyWhatTheyCanSee` that told a handover from sharing by the waits before it | that inference is gone, and `deadlock.toml` fails every run without modes | rows with a mode that is missing, unknown or late, a shared grant that is overwritten, and a lock or transaction 0 |

## Recorded answers

| was | why it is wrong now | now |
| --- | --- | --- |
| `StoredGatesTest`, `ReadOnlyGateBrowserTest`, `LinesTest.theDigestKnowsOfAnyGatesSince` | they required the gravest of all gates, judged afresh, also of readers' | `StandingTest`, `StandingBrowserTest` and `LinesTest.noGatesSinceChangesTheDigestOfANight` require [the recorded answer](recorded-answers.md) |
| `BatchEndsTest`'s gate of a reader | a reader's gate reaches no command | its case is a gate that records no answer |
| `BatchGateTest.andThoseOfAKnownFailure` | its warning was of a string that another run has | the same steps, with a filter that selects nothing |
| `ReproductionTest.aMuteShowsItsAuthor`, one case of `NamedTokensTest`, two of `TwoUsersBrowserTest` | a mute, and a suite that is asked after the gate, don't change a standing | they repeat the gate after a mute, and gate after that suite is asked |
| the audit's "a later check of a batch counts in it" | a recheck is no part of a standing | it requires 0 after the recheck, and 1 once that suite is gated. Its batch declares its size, since a repeated gate would find it short of the line's later nights |
| four cases of `GateBrowserTest` | a batch that had changed, or whose issue was merged, was judged afresh, a question from the page had an exit code, and a rejected run was also missing | they expect the new words, and gate such a batch again |

## Plain writes and receipts

| was | why it can't be set up | now |
| --- | --- | --- |
| `ArrivalClockTest`, and the halves of `GuessedPositionsTest` with a guessed position | no call is dated back | `OvertakenCallsTest` has the other halves |
| `LateCallsTest.aCallWhoseClientIsCutOffUndoesNothing`, with plain calls | a plain call that only adds may now land late | the same with the header, for every route; and `aPlainCallWhoseClientIsCutOffRemovesAndReplacesNothing` and `norDoesOneThatIsHeldBackOnItsWay` without |
| `plainCallsThatUndoEachOtherAreServedAtOnceOnOldAndNewConnections`, `soIsEachKindOfWriteAtItsFirstAttempt`, `LateCallsRuleTest.aPlainDeletionOfABatchIsRepeatedFreely…` | such calls now get 428 | `aPlainCallGets428IfAndOnlyIfItRemovesOrReplaces` |
| the audit's rule "only what is back gets 428" | a first removal gets it too | "only what removes or replaces gets 428". The racing clients state the position of each write but a `DELETE`, whose first attempt stays plain |
| `RetryingSenderTest.anEmptyPatternIsSentOnlyIfNoSizeIsDeclared` | it stood for nodes of 3.0 | `upgrade/test_older_clients.py` |

## Open and closed bugs

| was | why it can't stand | now |
| --- | --- | --- |
| `pinned-run-blocks-new-batch`, with `CUTCHECK_LINE` set | a bug in 1 run of 1, and then in 0 of 1, is still open, so its second failing batch is excused before the case begins. Without the variable the script exits 0 | `RunIdentityTest`, unchanged, has two pinned runs. A second reader, model-labelled, found it as strict, and ran the script with a line for each of its two stories: it exits 0 |
| `rare-return-passes` | its counts are those of unchanged code too, so it still passes unless the fix is stated | `OpenAndClosedTest.oneRunWithAResolvedBugFailsUntilANightHasReportedIt` has the same counts, with `--resolve`. [Other changed tests](open-and-closed-bugs.md#tests-that-changed) |

## A second reading of the tests of 4.0

Model-labelled, by a reader who wrote none of the changes. It goes by the whole difference from 3.1 of the tests, their kits and the audit, up to `80f216a1`. The suites' simulators and fixtures were not read line by line.
Nobody else has checked what this reading itself has changed.

### Weaker, and no rule of 4.0 asks for it

| test | what it hid | now |
| --- | --- | --- |
| `RegressionsTest`'s first night's cap, 15 of 20 for 11; the upgrade's pull requests, which have only gross rises | **a false pass**: [older nights and mutes excuse more than they did](bugs/older-records-excuse-more.md) | [mended](older-records.md) |
| `MonthsOfNightsTest` played two projects for four, which no list says | nothing | four again |
| `RegressionsTest.fingerprintsThatAreLongDeadHideNoSurge` had one of its four forerunners' cases | nothing | all four, two of them with a mute |
| `FaultModelTest`'s reboot deleted the keeper's id, its damaged block came with lost rows, and its gate could exit with anything but 0 | nothing | the machine's memory goes, as at a reboot. The rows stay or go, and the gate must exit with 3 |
| `LateCallsTest` had no case for `resolve` | five of its tests failed | it has one |
| the audit's `upgrade` never founded its cluster | it could not begin | it does. That was not run |
| `LeaderDutiesTest`'s handover waits 6 s first | a later handover just after founding, and no loss | left so |
| `SpreadTest`'s two reboots keep the nodes' names | a refusal, and no loss. If a lone machine changes its boot id and all its names, it takes nothing until the nodes that did not return are drained | `oneWithANewKernelAndANewName…` requires that. Both old cases are just how a second machine looks, so they can't stand beside the declared layout |
| `SpreadTest`'s three cases of a zone that is left alone | a refusal, and no loss: two zones no longer bear the loss of one | stricter on what is acknowledged. It is a break, and needs its upgrade step |
| `SharedRunsTest`'s check of 3.0 | a check that goes on though its batches are cancelled | left so, since that only costs work |

### Weaker, because the rule has changed

| test | what passes or happens now |
| --- | --- |
| `RegressionsTest`'s three tests of a surge beside a fading bug. One was deleted | **two mended false passes are back**, since rates get one test. Ten fingerprints go from 10 runs of 100 to 50, and the gate passes. All seven cases are restored as they were, and pass since the rule has [bands](open-and-closed-bugs.md#bands) |
| its late way of a bug and its spread surge under a mute, `NightComparisonTest`'s faint returns, `LinesTest.deletingABatch…` | an unresolved bug returns unnoticed for longer: 4 of 4, 0 of 4 and 4 of 4 passes. The new cases pin the level from both sides |
| the two cases of undecided runs before a return | those runs count for nothing, where 3.1 took them for failed. Both cases still tell that from counting them as passed |
| `MonthsOfNightsTest` on unresolved returns | up to 2% of regressions may pass, and 10% in the hard workload, where only faint ones could. No limit is left on the absence before a miss, nor on the gates that fail for a returned bug's other fingerprints, which reach 36 of 2,014 where each fix is resolved. It is stricter on alarms by chance |
| `GateModelTest`, that another bug excuses nothing | other open bugs raise the least rate that is noticed. That they excuse no new fingerprint is still required |
| `StoredGatesTest` and the other tests of [recorded answers](#recorded-answers) | the last gate counts, and not the gravest. As strict for that rule |
| `LateCallsTest`'s paused node, for plain calls that add; the audit's rule on 428; its racing clients, which date most writes | a late plain upload, pin or request lands. It can bring back a deleted run, resume a check or **set a tag back**, which replaces what a client has set. The manual says so. `Api.send` repeats any 428, so only one case and the audit would notice a needless one |
| `ReceiptsTest`, for two reproductions | it has all their faults, and requires exit code 4 of a client with a receipt. One with none still gets the old state |
| `OtherFilesTest`, for four files | an empty `b.tgz` and an armoured `b.tar.gpg` pass with no warning, where 3.1 rejected them. That is now under "What is not promised". The other rejections are all there, and copies and quotations are rejected too |
| `RebuildTest`'s second clusters, and two rehearsals | after a mistaken `cluster init`, a returning node no longer stops the second cluster. The first one's data must still come back whole |
| `test_rolling.py`, the audit's `--older`, and the other tests of mixed versions | no older node runs beside 4.0. Their successors require the refusal, and every acknowledged run |
| the rehearsal with a backup of 3.0 | it leaves out runs that were packed later, as 3.1's manual does. Nothing requires that those packs are kept |

Trying that rule on other files also showed a log that neither version found: one whose quotes are written as `\u0022`. It is now rejected.

### As strict, or stricter

`LostWitnessTest`, `LayoutGuardTest` for the pin, `LogHistory`, `OvertakenCallsTest`, `RunIdentityTest`, `BadRowsTest`, `LostLogsTest`, `BatchEndsTest`, `VerifyCommandTest`, `ImportCommandTest`, `ObjectStoreTest`, `RebuildCommandTest`, the browser tests,
`SharedSuitesTest`'s rows of lock modes and its late grants, the upgrade's night with three clients, its meant differences, the chart's tests, and the queries that gained `default=0`.

### The proof of the gate's bound

| step of [the proof](../docs/issues.md#why-the-bound-holds) | in the code |
| --- | --- |
| the shares add up to 1 | yes, in `ErrorBudget`. Fingerprints of a dropped question stay open and keep their share, which only costs power |
| two counts for each fingerprint | yes. One that is open and muted must exceed both allowances, so it counts once |
| four tests together for each question | yes. `holdTogether` makes its second test only if the first has failed. **`holdToMerge` makes two more for each merge**, which the sum left out. One merge in a question gives just 1 in 100, and two give more. The manual now says so |
| an absence is one test | yes: Fisher's chance of the last gap is exact, and falls as the gap grows. Its level is that of the night that closed the bug, so this needs the same open bugs throughout. **`OlderNights` closes at 1 in 100 for each bug**, by an estimate and not a test. The manual now says so |
| a night that fails begins it anew | not quite. The sum bounds each gate's chance of being the first to fail since then. That bounds the share of false alarms over time only within a factor of two; the simulations give 0.1% to 0.3% |
| mutes | not proved, as the manual says |

The manual's table of least rates agrees with an independent computation.

### Zones and reboots, read again

Model-labelled, by reading only. Neither is weaker without need.

- P118 is stricter on what is acknowledged, and less available. With two zones, 3.1 went on in the zone that had most keepers, and so acknowledged what that zone's loss would take. To count against the declared zones is to refuse that. The changelog has the break.
- In 3.1's first reboot case, two nodes return with a new boot id and a new name, and the third stays away. Two disks that have moved to a second machine look the same. In its second case, no id, name or boot id is shared with the first node at all.

## Spans in files

| was | why it is wrong now | now |
| --- | --- | --- |
| the importer's tests, `CoarseClockTest` and `ImportCommandTest.importsSpans` imported spans with no count, and expected no warning | such a run is not sealed | they accept `uncounted-spans`, and expect what they did. `SpanCountsTest` has files with and without counts |
| `OtlpDoubtsTest`'s sound input had one span, and a count of 442 from another service | counts in files are now held against the spans | the count is that one span's |

The scripts that import files now pass under `--strict` for the new doubt alone. So all 18 were also run with `--accept uncounted-spans` added to each import, and kept their promise both ways.

## The whole run on 4.0

Model-labelled, by a reader who wrote none of the replacements but `JobQueueTest`. [The runs](reproductions-on-4.md) have their own page.

| reproduction | why it can't judge 4.0 | now | as strict? |
| --- | --- | --- | --- |
| `run-sealed-without-an-event` | **it exits 1**, though no write fails: it looks for `b.jsonl`, and the log is `b.cut` | `test_a_write_that_failed_in_another_program_stops_the_seal`. The script's other two cases still set up, and are refused | stricter: it has both encodings, and requires that `resume` is refused too. All its cases failed when the mark was ignored |
| `pinned-run-blocks-new-batch` | [as above](#open-and-closed-bugs) | `RunIdentityTest.theRunsThatPinsKeepOfEarlierBatchesAreNotInANewOnesWay` | yes, by reading. It pins two runs under long names, and also requires that neither counts. It lacks the script's control, a pin under the bare name, which the script still passes before it stops |
| `preempted-check-waits-five-minutes` has no script | its `JobQueueTest` was deleted with the jobs' owners, and no list said so. `LeaseQueueTest` has the order of grants, but not that of a machine's own line | a new `JobQueueTest` | stricter: no newer run may pass a check that is put back, where three could. It failed with the newest first. Nobody else has checked it |
| `long-job-restarts-for-ever`, `long-jobs-stolen-in-circles` | they can, but only on a core that searches 300 million cuts in 45 or 55 s | `EveryJobEndsTest` | yes, by its difference from 3.1: the same limits, with jobs that name no owner |

## Two reproductions on 4.1

Model-labelled, by a reader who wrote neither the fixes nor their tests. Neither script can exit 0 with `CUTCHECK_LINE=main`, since one of its batches then opens the bug for the next.
**They are not retired:** the tests that stand in for them are not as strict. Run both without that variable, which loses nothing. That reader ran them on 4.1 both ways, and without it each exits 0.

| reproduction | with the variable | what stands in | what that does not show |
| --- | --- | --- | --- |
| [`gateways-413-drops-small-runs-and-batch-passes`](bugs/gateways-413-drops-small-runs-and-batch-passes.md) | the gate of `limited` opens the bug, once the failing run arrives. The control `unlimited` is then excused, and the script exits 2 | `BatchUploaderTest.aRunThatAGatewayRefusesIsARejection`, which has more statuses | that `submit` falls back on single uploads, that they arrive, or that a real gate then fails. It has a mock, makes the single upload itself, and knows a rejection by its first words |
| [`submit-runs-out-of-heap-and-batch-passes`](bugs/submit-runs-out-of-heap-and-batch-passes.md) | the control `as-tar` opens the bug. So the gate of `as-folder` exits 0, and the script 1 | `ConversionsTest.aRunWhoseColumnsWouldFillTheHeapIsSentAsJson`, `BatchUploaderTest.soIsOneWhoseUploadThrows` | that the real limit is right, or that packing the JSON fits the heap: the first passes a limit of its own. The second asks only for a rejection, where the script asks for the verdict in 192 MiB |
