# Retired tests and reproductions

Black-box tests and reproductions that could no longer set their case up on the catalog with [one history](one-history.md), and what stands in their place.

## Calls and the node

| was | why it can't be set up | now |
| --- | --- | --- |
| `FullCatalogTest.uploadsAreRefusedBeforeTheHeapIsFullAndDeletingMakesRoom` | it waited for the 503 that kept ZooKeeper's tree within the heap. The rows are on disk, and that bound is gone | `aCatalogThatIsLargerThanTheHeapStillServes`: the same heap of 96 MB takes all 800 uploads that were the old test's upper limit, and 105 MB of suites. The old checks follow: the verdict, the listing, the deletion, no `OutOfMemoryError`. `SuiteNamesTest` has the bound on suites' texts |
| `BatchGateTest.andOfOneThatReachesNoRoute` | it was expected to fail, and counted as skipped | `andOfOneWhoseNameCannotBeDecoded` must pass, with its name and seven more |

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
