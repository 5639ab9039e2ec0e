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
| two lines of `differences.py` | read | The places are right, since an open check ends. **Open:** they take any value. They can't be required to grow, since both versions end that check by themselves, and each has been seen to fall |
| `IncludesTest` | read | Only additions since 3.0 |
| `LogHistory`, `LogProcessesTest`, `RebuildTest` | read | Right: they require the refusal before they force, and the same calls afterwards. Blank keepers now cost a `--force` |
| `aNodeThatKnowsOnlyEarlierRestores…` | read | As strict about loss, **weaker about availability**: the second case requires a stop, and empties the node. That is [the fix's cost](bugs/forced-rebuild-leaves-no-margin.md) |
| `withCopies` | read | All six cases have 3.0's numbers |
| `stale-order-stops-all-background-work` | read | Its 428 is right by P53. Of its replacements only the cases' names were read, which cover both causes |
| the three that run alone | read | No loss or wrong answer is hidden. Two hold work against the clock. **Open:** the reserve's test still depends on free space, and its failure's cause is unproved. It needs a volume of its own |

## Doubts about 3.0's tests

| | how | outcome |
| --- | --- | --- |
| T9, tests not held against 2.1 | read | `SecuredClusterTest`, `SuitesAsCodeTest` and `DocumentsTest` were unchanged, and `HttpApiTest` stricter. **Open:** `BatchGateTest`, the page's tests |
| T11, narrower replacements | ran | New: `RebuildCommandTest.afterARebuildRunsExpireUnlessTheyWerePinned`. It passed once, and no bug was planted. **Open:** renewed ages, the proof, the listing |
| T12, fixes without a test | read | `RunTarsTest` has the damaged tar, and `RebuildTest` repeats a rebuild from a backup, though it does not require the interruption. **Open:** the home page after an unmute |
| T13, expected failures | read | Two are in `open-bugs` again. `TreeImportTest` and `test_upgrade.py` have the fix of the third |
| T14, `Api` repeats a 503 | read | **Open:** `LateCallsTest` notices a frequent wrong refusal, not a rare one |
| T10 and T19 | read | **Open:** most meant differences take any value, the archive plays 40 histories, and `ArchitectureTest` names four classes |
| T15, `MonthsOfNightsTest` | ran, by the author of the change | Both doubts were right. Rare regressions are [missed](bugs/rare-return-passes.md), which is why seed 9000 failed. The unsplit aim of one false alarm a month, and both of 3.0's bounds on them, [fail at every size](bugs/unchanged-code-fails-the-gate.md): there are 9 to 13. All these now run as expected failures, and none is skipped. On any seed, no new bug, surge or short night may pass, and 3.0's workload keeps 3.0's bounds on misses. The fitted bounds are unchanged, and apply to their own seeds alone. **Open:** nobody else has checked this |
| T1, T3, T8, T16 to T18, T20 | neither | Not reviewed here |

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
