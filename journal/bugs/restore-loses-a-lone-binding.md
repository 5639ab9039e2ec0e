# After a restore, a batch's bare suite name passed to a later edit

Status: [gone since 3.0](../one-history.md#what-became-of-21s-32-known-issues): nothing is merged, and a catalog that went back serves nothing. This file is about 2.1.
Its state then: fixed in part; the limits below are open. WRONG. P8, P60.

## How it showed

A tester of the core found it on three real nodes. A night's failing run was uploaded against `s@v1`, and the catalog was copied. `PUT /v1/batches/night/checks/s` bound `s` to version 1, and the suite was edited to a milder one.
After a restore of the copy, the same call bound `s` to the edit. The rebuild kept that, and the night's gate passed.

## Cause

Nodes put lost versions of suites back at once, but bindings only in the rebuild. [The guard](restore-binds-the-wrong-version.md) holds only where the batch lacks something else too, and this call had added no run and no check.

## Fix

`CatalogArchive.recall`, by which disks and the bucket put suites back, now puts the bindings of bare names back too. It runs on sound clusters as well, where a copy may be stale. So `SuiteBindingTable.recall` overwrites nothing, and takes a binding only if

- the copy has the same start for the batch as the catalog, and
- the binding was made after the last deletion of that name, or in it, that the catalog knows of, and the copy shows no later one. The receipts tell that.

## Test

`LaterBindingTest.aBindingThatNoRunShowsIsBackWithTheEditThatFollowedIt`, on disks and with a bucket, for a first and a later batch of a name, failed without the fix.
`butASoundCatalogTakesNoneFromADeletedBatch` guards the other side. The tester's script was run again on real nodes with disks: the night kept version 1, and its gate failed.
Its two other forms, a binding by an upload that got 409 and a suite that was deleted meanwhile, were not run again.

## Cost

Each recall, as when a node joins, lists the bindings twice; not measured. No format changes.

## Limits

By reading. A binding still waits for the rebuild, and the name can be bound anew before that, if the restored catalog lacks the batch itself, or no node that is up has a copy with both the binding and the batch's start.
A copy gets the start in the background, after the binding.

The first was then tried in simulation, not on real nodes. If the lacking batch has a run, the guard refuses, and the rebuild brings the binding back (`ifTheRestoredCatalogLacksTheBatchItsNamesWaitForTheRebuild`).
If its only run was deleted, on disks the guard lets the name be bound to the edit, and the rebuild keeps that. With a bucket the name is unbound after the rebuild.
`alsoIfItsOnlyRunWasDeleted` shows both, and is expected to fail. No fix was tried. The second limit has no test.

## Review

A tester who had not written it reran the first case, which passed. On three real nodes, with disks and with a bucket, batches were deleted and begun anew while a node was away. Each later batch took the new version
when that node returned, and after a restore and its rebuild. On disks the node had its stale copy both times. A batch that had expired passed on no binding at such a return either. Not run: older nodes, and the test without the fix.

One gap showed with and without this fix, once each, and [is open](restore-binds-later-night-to-expired-ones-version.md). The restored catalog had a batch with a bound name. That batch had expired since, and a later one of its name had bound the next version. After the rebuild the name meant the old version there.
A batch whose pinned run had outlived its deletion also kept its old version, with and without the fix, and without a restore.
