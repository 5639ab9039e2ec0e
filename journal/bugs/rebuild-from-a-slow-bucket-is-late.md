# A rebuild from a slow bucket misses the audit's ten minutes

Status: open. It costs only time.

## How it showed

One of the authors found it, in [the audit on Ceph](../promise-checks.md#runs), at `429873c2`. After the catalog was lost, a rebuild gave back 3,774 runs and exited with 0. The second, with a backup, had not ended when the audit's 600 s were up.
All runs and verdicts were read back. Ceph, five nodes and the clients shared five cores with builds, at a load of over 100.

## Cause

By reading; the bucket's times were not recorded. One node makes several passes over all runs, eight at a time, and each takes a few requests for a run.
Since that commit a rebuild also [reads the logs](rebuild-takes-damaged-logs-for-sound.md) of each run that it adds, and [an index](lasting-wrong-listings-hide-a-run.md), so it has become slower.

## Fix

None was tried. The nodes could share the runs, as they do on disks.

## Test

`OpenBugsTest.aRebuildFromASlowBucketKeepsTheAuditsPace`, which is expected to fail. It stands in for the audit: with 200 ms for each request, 64 runs take 48 s, where that pace allows 10.

## Cost

None.
