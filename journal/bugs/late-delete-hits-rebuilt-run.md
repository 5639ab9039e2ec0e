# late-delete-hits-rebuilt-run

## How it showed

A deletion that the store carried out late destroyed a run that had been rebuilt, acknowledged again and pinned.

## Cause

Files were deleted before their manifests, so a rebuild adopted them, and a repeated upload relied on the old object.

## Fix

Manifests are deleted first. A repeated upload puts its bytes under a new key, unless they differ from the stored tar. A restored catalog still lists such a run,
so a pin copies the logs to a new key too, and gets 503 if they are gone. If the catalog shows no sign of a restore or a rebuild, it waits for that for only 2 s. On disks it has them confirmed if a [note](rebuild-forgets-acknowledged-calls.md) tells of a deletion.

## Test

`WrongBucketTest.aDeletionThatTakesEffectLateHitsNoRunThatWasAcknowledgedSince`; `CallsAfterLossTest.aDeletionThatTakesEffectLateSparesARunThatWasPinnedAfterARestore`
and `aRunWhoseLogsALostDeletionHasDestroyedCannotBePinned`.

## Cost

A repeated upload costs a put in place of a download, and its copy stays for as long as the run. In a bucket, a new pin costs a download and such a copy. Not measured.

## Review

After a restore, a pin was acknowledged for logs whose deletion or expiry was on its way. That is mended as above.
