# The disks of an upgraded cluster were taken for blank

## Who found it

An independent test of 3.0 on real processes.

## How it showed

A restore, or one wrong `--keepers`, deleted pinned runs of a cluster that had begun under 2.1.

## Cause

Such a cluster has a UUID for its id, and `DiskMark` knew only marks of 16 digits.

## Fix

One function reads marks of both forms. A disk whose runs are all set aside is no longer blank either. Marks are read again before each removal, since a folder may be copied under a running node.

## Test

`OneDiskTest`.

## Cost

One listing of `store` for each removal.
