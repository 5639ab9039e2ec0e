# rebuild-forgets-acknowledged-calls

Status: open

## How it showed

A rebuild dropped checks that had got 202, undid cancellations and resumptions, and brought deleted runs back.

## Cause

Checks reached the manifests in the background, manifests could not order a cancellation and a resumption, and tombstones are only in the catalog.

## Fix

**In part.** Asking for a check and cancelling wait for the manifests. A check's record counts its `turns`, and the higher count wins.

**Still open:** deletions and ad-hoc queries; neither was attempted. A stored tombstone must not destroy a run that a restored catalog has acknowledged again under the
same nonce, so it needs a count of acknowledgements in the record first. A manifest for each query would make a run's thousands of queries quadratic.

## Test

`JobSubmitterTest.aCheckAndItsCancellationAreInTheManifestWhenTheyReturn`, `CatalogArchiveTest.theLaterOfACancellationAndAResumptionComesBack`.

## Cost

A batch's check or cancellation writes a manifest for each unfinished run, 32 at once, before it answers; not measured. `turns` is new; once an older node has dropped it, that check's copies are not ordered.
