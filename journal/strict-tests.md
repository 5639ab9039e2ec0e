# Are the tests as strict as they were?

Model-reviewed, by somebody who wrote none of them. "Ran" is said where a test was run; all else was only read.

## Changes since 3.0

| test | how | outcome |
| --- | --- | --- |
| 428 in `Api` | ran | It could hide a wrong 428, since any earlier `DELETE` of the path excused one. The repetition is gone, and the clean-up of `LateCallsTest`, which rightly got some, is dated |
| 428 in `audit/api.py` and `race_clients.py` | read | **Open**, likewise. No rule reads `dated_after_428`. One must require a deletion and a return that may both have come before. `RunIdentityTest` holds P53 without faults (ran) |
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
| T1 to T8, T16 to T18, T20 | neither | Not reviewed here |
