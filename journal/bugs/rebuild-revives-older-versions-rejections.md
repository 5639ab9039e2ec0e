# A rebuild gives a batch the rejections of a deleted one that an older version had recorded

WRONG: a sound batch does not pass. Nothing is lost.

## How it showed

A tester of the operator's tools found it, on three real nodes. 2.0 rejects an upload, all nodes are upgraded, the batch is deleted, and a later batch of its name gets a sound run.
A rebuild of the healthy cluster, from a copy of the shared records that is up to a minute old, gave that batch the rejection.

## Cause

An older version's rejections have no ids, so the deletion's note could not name them, and `BatchTable.restore` put them back.

## Fix

The deletion makes up an id for each, from the run's name, the batch's start, and the mark that changes [whenever an older version is seen](note-takes-older-versions-repeat.md). So it does not name one that such a version records later.
The mark may change or be lost with the catalog, so a batch that goes also gets a second id for each, from the rejection's clock and problem. Copies and backup files bring back none that these name,
and the rebuild takes them out of a restored catalog if their batch was deleted and the mark is the same.

## Test

`OlderRejectionsTest`, on disks and in a bucket. The tester's case was run again on three real nodes, with 54240ace.

## Cost

Two more reads when rejections are cleared or restored; not measured. On a cluster that has had an older version, a batch's note has two more ids for each rejection, up to 25,000.

In doubt a rejection comes back: after a restore from before the upgrade or while older nodes are about, and after a restore or a loss if a pinned run has kept its batch in being.
If an older version refuses a run again in a restored batch that had been deleted, in the same words and at the same tick of the clock, its record is the deleted one's, and a second loss of the catalog drops it.

## Review

Read by a tester who did not write it, and the original case was run on three real nodes: it passes. No other case was tried, nor the test without the fix. No existing test was changed.
