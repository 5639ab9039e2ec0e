# Do the regression tests fail on the old code?

## The problem

An independent check of `0a21eca` found some thirty defects. Each got a fix and a test, but several tests had only been seen to fail on a later commit, and for
three defects only the old behaviour had been reproduced by hand. A test that never saw its defect may not be able to.

## What was done

Each test, as it stood at `2da0e4fb`, was compiled against the classes of `0a21eca` and run there. A failure counts only if it is the defect itself, and not
a missing method or route. Where a test had to be adapted, the last column says how. No class of the product was changed.

| defect | test | on `0a21eca` | adapted |
| --- | --- | --- | --- |
| `submit` replaces the night's suite | `NightlyHabitsTest.submitChecksItsOwnFile…` | the night's own PUT gets 409: "the suite shared has other content" | two earlier assertions, on new names of versions, left out |
| | `.withinABatchABareName…` | `never_held` for `held` | |
| a second cluster takes the bucket | `BucketOwnershipTest`, all 3 | the rebuild is not refused; an acknowledged run is lost; nothing says "taken over" | today's simulation classes, less two calls of new methods |
| | `ObjectStoreTest.aSecondCluster…` | the rebuild is not refused | the old way to start the S3 server |
| a rebuild deletes what it restored | `StoreSimulationTest.whatARebuildHasRestored…`, `.whatOnlyABackupHad…` | the pin is lost, in 3 of 4 cases; the first passes on a bucket | the same simulation classes |
| a 1.0 node drops pins and tags | `MixedVersionsTest.pinsAndTagsOutlive…` | both are gone | a field read by reflection |
| the write token can rebuild and drain | `SecuredClusterTest.aCallNeedsATokenOfItsRole` | 200, 400 and 204 for 403 | there is no `ADMIN`, so the next role above `WRITE` stands in |
| an edited backup forges a verdict | `RecoveryTest.anEditedBackup…` | `never_held` for `held` | |
| a wrong glob, `p.x != p.x`, no events | `EmptyPassesTest.warns`, all 24, `.warnsOfARunWithNoEvents` | no warning | |
| true at the last cut, yet `incomplete` | `BoundedWorkTest.aQueryThatIsTooLarge…` | `incomplete` for both `possibly`; the `definitely` passes | |
| one rule ends all planning | `PlanningStepsTest.aJoinThatRunsOut…` | `incomplete`, "too large to write out" | |
| a nested `in` list ignores the budget | `BoundedWorkTest.nestedListsDoNotMultiply` | neither case ends in 5 minutes | |
| 12 s of planning for 11 cuts | `PlanningStepsTest.planningForAFewCutsIsShort` | 103 million steps, for a limit of 10 | |
| the checker gives up on 76 events | `PastFailuresTest.aCountOfNested…` | confirmed only in part | |
| and on an `unset` key | `.aKeyMayBeUnset` | in part, in 5 of 6 cases | |
| it overflows | `.arithmeticMayOverflow…` | a true witness is refused, in 1 of 3 cases | its second half, on the new join, left out |
| it refuses a legal key | `.aKeyMayHaveALoneSurrogate` | "Broken surrogate pair" | |
| one error discards the report | `CheckerTest.anErrorOnOneQuestion…` | the error comes out of `report` | statuses compared as words |
| three false sentences of reasons | `TippingEventTest.aReasonClaimsNothing…` | each of the three is printed | alone in its class, and with soft assertions to see all three |
| two of diagnoses | `DiagnoserTest.whereEqualTimestamps…`, `.theOtherSideOfAnOr…` | "did not happen"; "all the rest is true" | |
| "whatever the budget" suggests one | `CheckCommandTest.aQueryThatNoBudgetDecides…` | "Try a budget of 1000" | new: the earlier test stopped at the engine's decision |
| a bug in the checker passes its tests | `FalseClaimsTest.onTheFirstRounds` | passes as it is; with the reviewer's bug, confirms a false `never_held` on 51 processes | less one step of proofs that is new, and the old name of another |
| a node joins before its port opens | `JoiningAndLeavingTest.aRestartedNode…` | a member refuses the connection | |
| a hung disk keeps its session | `.aNodeLeavesWhileItsDiskHangs…` | still a member after 120 s | |
| a late upload undoes a cancel | `StoppingWorkTest.anUploadThatEndsLate…`, `.callsThatAPausedNodeReads…` | `running` for `cancelled` | |
| no alert for the store, or for all nodes dead | `deploy/alerts-test.yml` | six expected alerts don't fire | |
| many map keys get 503 | `SmallHeapTest` | 503, "ran out of memory", for 422 | |
| no temporary folder | `TemporaryFolderTest` | 500, "Cannot unpack libzstd-jni" | |
| a small gzip exhausts the OTLP listener | `OtlpReceiverTest.anExportOfMillions…` | 200 for 400: all its parts are built | |
| it accepts a foreign Host | `.aWebPageCannotAddSpans` | 200 for 403 | |

## What this does not show

- The witness evaluator's length was no behaviour. `ArchitectureTest` fails on `0a21eca` only because the package that it guards is not there.
- `FailedQuestionTest` fails there only because its failpoint is new, and `OtlpImporterTest.spansThatWouldFillTheHeap…` needs a limit that is new. Neither is counted.
- The alerts fail because the rules are missing. That the store's metric rises is tested in `ObjectStoreTest`, and that case was not run on the old code.
- Three tests use a small stand-in for the case that was reported: a cubic sum for Tollgate's `q35`, an error thrown by the test for the checker's overflow in a
  report, and an export that the test's heap can hold.
