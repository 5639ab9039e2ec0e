# A deletion's note destroys a run that an older version has acknowledged again

LOST DATA.

## How it showed

In simulation, on disks and in a bucket. A run is deleted, and a restore brings its record back. A node of 54240ace acknowledges the same upload again, with the same batch and tags, while the cluster's clock
reads as it did at the run's last upload. A tick lasts up to a minute. The rebuild then deletes the run.

## Cause

An older version adds no token, so [a note goes by the record's clock, pin, tags and batches](rebuild-forgets-acknowledged-calls.md). Such a repeat changes none of them.

## Fix

54240ace writes nothing at all for such a repeat, so no record can tell. The catalog now has a random mark (`OlderVersions`) that changes whenever a node sees a member of an older version,
or opens a catalog that only those have had. A deletion's note has the mark of its time. If the catalog's is the same, or it has none, the deletion stands as before.
Otherwise the run stays, under a new nonce and token, as long as its logs are stored: a repeat would have stored them again. Such a note also spares the copies that an older version has written.

## Test

`DeletionLimitsTest.aDeletionSparesARunThatAnOlderVersionHasAcknowledgedInTheSameTick` and `butNotIfItsLogsAreGoneOrNoOlderVersionHasBeenAboutSince`.
They make the catalog calls of an older node, and of the node that sees it. Once on three real nodes, one of 54240ace, the repeated run stayed and another deleted one did not return.
Nor did runs that 54240ace had stored, after a restore from before the upgrade. [A second loss](second-loss-hides-older-versions-repeat.md) takes the mark away, and has a fix of its own.

## Cost

After a restore or a loss in a cluster of mixed versions, or a restore from before the upgrade, a deleted run returns if its logs were not cleaned up yet. A new znode, `/older-versions`,
which each node writes every 15 s during an upgrade, and one more read for each deletion (not measured).

## Review

The tests call `noteOlderVersion` by hand. A real member of 54240ace does lead to that call: both upgraded nodes of three then stored their doubt. One test now leaves it to the simulated nodes.
