# Disks that were replaced in a row lost the runs' manifests

## How it showed

A tester who followed up leads found it. Three nodes with 300 runs got empty disks, each once the last was ready and `under_replicated` was 0. They had all logs then, and 38 to 80 manifests.
When the `keeper` folders were lost too, the rebuild exited with 0, and 220 runs came back without their batches, pins and checks. In one try five nights with a failing run passed.
After one replaced disk, runs that had expired could come back too, with no batch.

## Cause

Catching up, repair and drains copied logs and reports. The manifest was left to the node's next scan, or to a write for which nobody waited.

## Fix

All three ask a node to hold the run. One that has no manifest now stores the catalog's before it answers (`Replicator.holdWithManifest`). So it is not ready, and does not count as a replica, without it.
If the run goes while it is copied, the node stores the manifest from before, by which it knows the logs for a deleted run's.

A recruit of an earlier version gets its manifest as before. A node that is killed between the two writes adds it in the scan with which it starts.

## Test

`ReplacedDisksTest.aCopyComesWithItsManifest`. Its catch-up and its repair fail without the fix. Its drain passed before too, since the later write came in time.

## Cost

A repaired copy costs two readings of the run's records, and the manifest's write comes sooner. Every review of a run reads its manifest on each replica. Not measured.
A node that can't reach the catalog takes no repaired copies. No format or call has changed.

## Review

Run on three real nodes. Both first cases pass. So do three replacements with a kill in each, while copies had logs and no manifest yet (120 runs). The test was not run without the fix.
Three nodes of 1.0 were upgraded in turn with empty `store` folders, and each had all manifests when it was ready. One of ten runs that were deleted through 1.0 during the copying came back from its logs alone in a later rebuild. That such a run can come back is a documented limit.

One fault was found, and was open at the time of this review: a node with an *old* `store` folder is ready while most of its manifests are stale. After three of those in a row and a lost catalog, 55 and 59 of 300 runs lacked a pin and a batch, and the rebuild exited with 0. It is [fixed](old-disks-keep-stale-manifests.md) now.
