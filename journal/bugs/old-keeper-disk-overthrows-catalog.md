# An old disk never caught up after a rebuild, and then won

## How it showed

A machine was restored from before a rebuild. It could not follow a leader of a lower epoch, and won the next election.

## Cause

As in [keeper-from-before-a-rebuild-takes-over](keeper-from-before-a-rebuild-takes-over.md).

## Fix

See there. The disk is set aside as soon as the others have answered.

## Test

`ForeignDiskTest.disksFromBeforeARebuildGiveWayToAMajorityAndNeverDisplaceALiveDisk`, and `EnsembleSurveyTest`.

## Cost

See there.

## Review

With real nodes, two disks from before a rebuild came back while the third server had lost its restart marker too. All three now wait, and name each history's last election.
Once the two folders were moved away, every node gave the later run's verdict. See [what is left](keeper-from-before-a-rebuild-takes-over.md#fix).

Where the old disks win all the same, for a clock that was set back, no answer is wrong. Two real servers were given their disks from before a rebuild, and the third none.
The nodes' `store` folders were of the later catalog, so all three answered 503 and asked for a rebuild, which brought the later run back.
