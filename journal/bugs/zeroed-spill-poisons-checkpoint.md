# zeroed-spill-poisons-checkpoint

## How it showed

After a spill file had been overwritten with zeros, a `definitely` question was `failed` for good, also when asked again after a restart.

## Cause

Zeros read as an empty block with a sound checksum, and went into the checkpoint. The search by levels never fell back from a checkpoint that it could not read. The checksum did not cover a block's place either.

## Fix

`DiskSpill`'s checksum covers a number drawn for each file, the block's place and its length, and is never 0. `LevelSearch` decodes a whole checkpoint
before it uses it, and refuses one that is cut off, has a chunk that does not add up, or has no cut at all, which would have read as `held`.
Both kinds of search then tell the session (`refuseCheckpoint`), so that the next checkpoint replaces it though it has fewer steps. That also heals those that are stored already.
A checkpoint that an older node built from a sound block at the wrong place can't be told from a good one.

## Test

`DiskSpillTest.neitherZerosNorASoundBlockFromAnotherPlacePass`, `DeterminismTest.aCheckpointThatCannotBeReadIsRefusedAndChangesNothing`, and the end of the first test of `SearchCheckpointsTest`.

## Cost

One more pass over at most 32 MiB when a search resumes; not measured. No stored format changes.

## Review

The code and its tests were read, and nothing was found. No new case was run.
