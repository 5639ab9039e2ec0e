# restore-overwrites-shared-records

## How it showed

A minute after a restore, the nodes had overwritten their copies of later edits and rejected uploads.

## Cause

The copy was replaced by what the catalog had, but for its issues.

## Fix

`SharedRecordsMerger` keeps suites for good, and a batch's bindings and rejections until the batch has a tombstone or their retention is over. A rebuild restores bindings only
for batches that exist. A node with no runs that joins another cluster which has some puts its copy away.

## Test

`SharedRecordsAfterLossTest`.

## Cost

A znode for each deleted batch, `/deleted/…/batch,NAME`, and a read before each write of the bucket's copy; not measured. An older node leaves no such tombstone, so a rebuild may bring back the
rejections of a batch that it deleted.

## Review

An edit between the restore and the rebuild was tried on a real node, and the rebuild undid it: [rebuild-undoes-edit-after-restore](rebuild-undoes-edit-after-restore.md), fixed.
