# A restore can undo a tag or a joining that an older version has acknowledged

Status: [gone since 3.0](../one-history.md#what-became-of-21s-32-known-issues): no older node runs beside a new one. This file is about 2.1.
Its state then: open. Two attempts have failed, and no complete fix is possible. A batch can pass without a run that it had.

## How it showed

By reading, with [the fix for rejoined batches](restore-drops-run-from-rejoined-batch.md), and then in simulation. After the copy of the catalog, a node of an older version gives a tag a new value,
or puts a run into a deleted batch again within the tick of the run's last upload, which lasts up to a minute. After the restore and the rebuild the record is as in the copy.

## Cause

Such a call leaves no token, and that joining does not move the clock. Its manifest then equals a stale one from before an older version's second deletion of the batch.

## Fix

None can be complete, since an older version leaves the same bytes in histories that need opposite answers.

- A run returns to a deleted batch, which is deleted again, and the node is killed before it stores the manifest. The catalog is copied and restored: the batch must stay deleted.
  If the run had returned once more after the copy, it must be in the batch. The catalog is the same copy, and the manifests are the same. So it is for a tag that is 1, 2 and 1 again.
- If nodes of 2.0 run after the restore, they overwrite the later manifest, in whatever tick it was written. On three real ones a run was put into a deleted batch again and its tag changed, over a minute after the copy.
  20 s after the restore, every file in every `store` folder was as before that call.

For tags of a later tick, letting the clock decide was built: `RecordMerger` took the value of a copy without tokens whose clock was further, unless the record had a token for that tag.
In simulation that brought the value back after a restore, on disks and in a bucket. But it broke the rebuild of a lost catalog, which starts each record's clock anew, so that any stale copy is further.
In a bucket the rebuild itself ended with the tag's earlier value, and on disks a stale copy did so afterwards. Both are right without the change, so it was taken out.

To list the run as rejected, as the review proposes, was built too. `MissingRuns.note` listed it as `lost` in each batch that a manifest was in and the record had left, if one of the two had no tokens,
and the manifest's clock was no earlier and it had left that batch as often. It was tried in simulation, with the older version's writes imitated. On disks the batch had the rejection after the restore, before the rebuild and after it. In a bucket it had none at either time.
And it failed a sound upgrade, with no restore and no kill. A run returned to a deleted batch, one node was stopped, an older version deleted the batch again, and a new batch of that name got a good run.
When the node came back, its stale manifest gave that new batch a rejection, for a run that was never in it. Without the change it has none. A rolling upgrade stops each node in turn, so it was taken out.

Taking the manifest's side for a batch was not built. A sound cluster of mixed versions would report a loss, and bring back a deleted batch with only its shared runs, which could pass.

## Test

`UnorderedCopiesTest.alsoWithinTheTickOfItsLastUpload`, which is expected to fail. In `TwinHistoriesTest`, `aLostReturnToABatchLooksLikeItsSecondDeletion` and `aLostValueOfATagLooksLikeAnEarlierOne` play the first pairs, with the older version's writes imitated, and compare the disks.

## Cost

None.

## Review

A tester who did not write the proof read it, and ran its tests; nothing was run on real nodes. No difference between the histories was found, so no fix can always give the right tag or batch.
The first pair does not show that the batch must be able to pass: to list the run as rejected there would be safe in both, at the cost of a false alarm after a kill. Where 2.0 has overwritten the manifests, nothing is left to go by. That listing has been tried since, as told above.
