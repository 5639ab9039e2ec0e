# A deletion's note destroys a run that an older version has acknowledged again

Status: open. LOST DATA.

## How it showed

In simulation, on disks and in a bucket. A run is deleted, and a restore brings its record back. A node of 54240ace acknowledges the same upload again, with the same batch and tags, while the cluster's clock
reads as it did at the run's last upload. A tick lasts up to a minute. The rebuild then deletes the run.

## Cause

An older version adds no token, so [a note goes by the record's clock, pin, tags and batches](rebuild-forgets-acknowledged-calls.md). Such a repeat changes none of them.

## Fix

None has been tried for this case. Left to try: a note spares every record without tokens, so that a deleted run may return instead.

## Test

`OpenDeletionBugsTest.aDeletionSparesARunThatAnOlderVersionHasAcknowledgedInTheSameTick` is expected to fail.
It writes the record as the older version does, and runs no such node. With the repeat a tick later, it passes.

## Cost

None yet.
