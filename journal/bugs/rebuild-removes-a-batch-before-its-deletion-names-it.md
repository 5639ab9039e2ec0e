# A rebuild removed a batch before its deletion had named it

## How it showed

A tester of [an earlier fix](healthy-rebuild-revives-a-deleted-binding.md#review) found it, on real nodes. One of about 50 batches that were deleted during a rebuild, and begun again, got the old start and the old suite version, and passed.

## Cause

By reading. The rebuild removed the empty batch, so the deletion's note named neither its start nor its bindings.

## Fix

A rebuild leaves a batch to a deletion that is under way (`NoteArchive.clearBatch`).

## Test

`WholeBatchDeletionTest.aRebuildLeavesTheBatchToADeletionThatIsUnderWaySoThatItIsNamed`. It failed without the fix. The tester's case rests on a race, so its passing shows little.

## Cost

One more read for each deleted batch in a rebuild.
