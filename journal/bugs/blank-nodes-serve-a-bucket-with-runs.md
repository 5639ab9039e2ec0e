# Blank nodes served a bucket that had lost its archive

## Who found it

An independent test of the operator's tools.

## How it showed

A node lost its folder, and its bucket all but `runs/`. The node became ready, and answered 404 for a confirmed run.

## Cause

Before founding a cluster, the leader looked for runs on the members' disks, but in a bucket only for an archive.

## Fix

If there is no older catalog to upgrade, it also lists the bucket's `runs/`. A file of a run stops the cluster until it is rebuilt, from a backup or with `--force`. Other objects stop nothing.

## Test

`RebuildTest.blankNodesFoundNoClusterOnABucketThatHasOnlyRunsLeft`. Three real nodes were started twice on such a bucket, and polled from their first moment. Every answer was 503.

## Cost

One listing each time that a blank cluster is examined. To begin afresh under a used prefix, `runs/` must be emptied too.
