# A rebuild from a slow bucket misses the audit's ten minutes

Status: [gone since 3.0](../one-history.md#what-became-of-21s-32-known-issues): the bucket has a log. This file is about 2.1.
Its state then: open. It costs only time.

## How it showed

One of the authors found it, in [the audit on Ceph](../promise-checks.md#runs), at `429873c2`. After the catalog was lost, a rebuild gave back 3,774 runs and exited with 0. The second, with a backup, had not ended when the audit's 600 s were up.
All runs and verdicts were read back. Ceph, five nodes and the clients shared five cores with builds, at a load of over 100.

## Cause

By reading; the bucket's times were not recorded. One node makes several passes over all runs, eight at a time, and each takes a few requests for a run.
Since that commit a rebuild also [reads the logs](rebuild-takes-damaged-logs-for-sound.md) of each run that it adds, and [an index](lasting-wrong-listings-hide-a-run.md), so it has become slower.

## Fix

None was tried. The nodes could share the runs, as they do on disks.

## Test

`OpenBugsTest.aRebuildFromASlowBucketKeepsTheAuditsPace`, which is expected to fail. It stands in for the audit: with 200 ms for each request, 64 more runs add 23 s to the rebuild of a sound cluster, where that pace allows 10.
Its first form counted the 11 s that any rebuild takes too, which a reviewer pointed out.

## Cost

None.

## Review

The test was run, also with other sizes, but not the audit. In simulated time, 0, 8, 64 and 128 runs took 11, 27, 48 and 71 s. From 64 to 128 that is 0.37 s a run, where the audit allows 0.16, so the slowness shows.
But an empty bucket already takes more than the test's 10.2 s. So it is stricter than the audit, and would go on failing even if runs took no time. Its 200 ms were not measured on Ceph.
It does not lose the catalog, so it adds no run and does not time the reading of their logs. After a loss, 64 runs took 89 s.

## Review

By reading, the test's second form is rightly looser than its first, which could never pass. It puts no limit on the time that any rebuild takes.
