# late-delete-hits-rebuilt-run

Status: open

## How it showed

A deletion that the store carried out late destroyed a run that had been rebuilt, acknowledged again and pinned.

## Cause

Files were deleted before their manifests, so a rebuild adopted them, and a repeated upload relied on the old object.

## Fix

Manifests are deleted first. A repeated upload puts its bytes under a new key, unless they differ from the stored tar. A restored catalog still lists such a run,
and a pin alone does not save it.

## Test

`WrongBucketTest.aDeletionThatTakesEffectLateHitsNoRunThatWasAcknowledgedSince`.

## Cost

A repeated upload costs a put in place of a download, and its copy stays for as long as the run. Not measured.

## Review

After a restore, a pin is acknowledged for logs whose deletion is on its way: `OpenBugsTest.aDeletionThatTakesEffectLateSparesARunThatWasPinnedAfterARestore`, expected to fail.
No fix of that was attempted. The pin would have to copy the logs to a new key.
