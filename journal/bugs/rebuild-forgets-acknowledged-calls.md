# rebuild-forgets-acknowledged-calls

## How it showed

A rebuild dropped checks and ad-hoc queries that had been accepted, undid cancellations and resumptions, and brought deleted runs back.

## Cause

Checks reached the manifests in the background, manifests could not order a cancellation and a resumption, and tombstones were only in the catalog.

## Fix

Asking for a check and cancelling wait for the manifests. A check's record counts its `turns`, and the higher count wins.

The other calls wait for a **note**: a small record that never changes, on two nodes that lie apart (three are asked) or in the bucket. There are four kinds: a run's deletion,
the clearing of a batch's rejections, an ad-hoc query, and a rejection. A rebuild makes the deletions again, then reads the manifests, and then adds what only notes have.

- **A deletion hits only what it has seen.** No count or clock survives a restore, so each repeated upload and each pin adds a random token to the run's record, and each rejection has
  a random id. A note names those. A later upload has another nonce or token, so no note can take it, whatever its logs are, and nobody has to be asked for that.
- A manifest is dropped only for a record that has seen its token. Before, the same logs sufficed, so a restored run could swallow its successor and then be deleted. The simulation found that.
- The deletion's transaction leaves the note under `/deleting` until it is stored. So a repeated call, also for a batch, and the coordinators find what a failed one has left.
- When the workers change, and before a drain ends, each node hands its notes to the three that rank first for their names.
- A node that binds to a restored catalog puts its lost rejections back at once, so that the batch does not pass until the rebuild.
- A batch's note also names its start and its bindings, so that a stale copy does not choose the questions of the next batch of that name.
- A cancellation comes back also if the check has got further verdicts meanwhile, and those stay.
- Deleting a run or a batch that a restored catalog is known to lack gets 503 until the rebuild, which would undo it.
- A note goes after `--retention`, and a query's also with its run. Its key has the catalog and the clock from which that counts; under another catalog it is dated anew.

## Test

`CallsAfterLossTest`, and `RecoverySimulationTest`, which mixes all calls with faults and with three lost or restored catalogs in a row; both on disks and in a bucket.
`JobSubmitterTest.aCheckAndItsCancellationAreInTheManifestWhenTheyReturn`, `aQueryIsInANoteWhenItReturns`, `CatalogArchiveTest.theLaterOfACancellationAndAResumptionComesBack`,
`aCancellationComesBackThoughTheCheckHasGotFurtherVerdictsSince`, and on a real node `RecoveryTest.deletionsQueriesAndTagsThatARestoreHasLostAreMadeAgain`.

## The waits in `RecoverySimulationTest`

Two waits were added after early seeds had failed. Neither hid a broken promise, but each left something untested, so both were replaced.

- It waited for the manifest after every upload and verdict. A verdict that misses its manifest is computed again, as docs/operations.md said before this fix too. Now it waits after half of the verdicts only,
  and those must come back. Any other must come back unchanged, or its job must be in a queue. That the second result is the same is for `DeterminismTest`: here the client publishes it again.
  By reading, it could differ only if the catalog is lost in that moment and another engine version then decides it.
- On a bucket it waited 30 s before a rebuild, because late heartbeats can have one refused. So no late request ever landed during a rebuild. Now it rebuilds after 3 s or more,
  and repeats a rebuild that is refused for a rival only if that began in the first 30 s.

In this form 300 histories passed on each medium.

## Cost

A batch's check or cancellation writes a manifest for each unfinished run before it answers. A deletion, a new ad-hoc query and a rejection wait for two synced files or one put,
and get 503 without. A deletion takes one more transaction, and a batch's takes all that for each run. A record grows by 20 bytes for each token, up to 64.

Older nodes store no notes, and drop `turns`, `acks` and `ids`; such copies are not ordered, and what is in doubt stays. So does a run that returns from a disk
which was away for more than 64 repeated uploads and pins. With all other fixes, the calls that write [take 3.4 times as long](../earlier-figures.md#what-the-fixes-of-21-cost), and a deletion 61 ms where it took 11.

Fixed since: [rebuild-cancels-check-asked-again](rebuild-cancels-check-asked-again.md).

## Review

Attacked on real nodes, one of them of the older version, and in simulation, on disks and in a bucket. Each of these is mended, and has its test in `CallsAfterLossTest`.
The third and the last were shown only in simulation.

- [A batch's deletion after a restore destroyed a pinned run](restored-batch-takes-pinned-run.md).
- A note destroyed a run that an older version had pinned or acknowledged again after a restore, since its record has no token. Such a record is now hit only if the deletion has seen
  its clock, pin, tags and batches, or a later run has had its name. A repeat that changes none of those, within one tick of the clock, leaves no trace in an older version ([fixed since](note-takes-older-versions-repeat.md)).
- A run that was deleted after a restore came back with the next loss, if the first had lost an acknowledgement. A deletion now asks the store for those, as a pin does, so a silent replica can cost it 2 s.
- An upload that was rejected more than 32 times came back after any restart, in the next batch of that name. A cleared rejection's note now clears those that it names.
- A reader got a new note for an unfinished query with each tick of the clock, and each stayed for `--retention`. The sweep, every ten minutes, now keeps only the last.

Two ways back for a deleted run were left, and have been closed since. One is [a rebuild from a disk](long-absent-disk-returns-deleted-run.md) that was away for longer than `--retention`, which then
could not be told from the only one that has the run. The other is [a bucket's catalog](latest-catalog-returns-deleted-run.md) that was restored, deleted the run, and gave way to the latest state again before any rebuild: that is just what a copy beside its owner looks like, so such a catalog now refuses deletions.

`StoreSimulationTest.aMisleadingBucketCostsOnlyTimeEvenInARebuild` failed in two of about 750 histories. In the one that was traced, a verdict's commit had failed after taking effect, so no manifest followed before the restore.
That is [fixed](lost-reply-keeps-verdict-from-manifest.md). The test lets a verdict be computed again, as documented, only if its node was killed.
