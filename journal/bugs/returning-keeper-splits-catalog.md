# An epoch was used twice, and one server kept its own catalog

## How it showed

Two blank servers and one that lagged began epoch 2 again. A disk of the first epoch 2 returned, and the new writes were added to its tree.

## Cause

As in [keeper-from-before-a-rebuild-takes-over](keeper-from-before-a-rebuild-takes-over.md).

## Fix

See there. The two epochs have different marks.

## Test

`ForeignDiskTest.anEpochThatWasUsedTwiceIsToldApart`.

## Cost

See there.

## Review

Real nodes of 54240ace were split in this way, and then upgraded: [split-catalog-outlives-upgrade](split-catalog-outlives-upgrade.md).

The returning disk shows that the catalog [lacks acknowledged runs](restored-catalog-passes-without-its-runs.md), so a name that went to other logs meanwhile is 503 until the next rebuild.
The reproduction accepts that, but waits 10 s for each such answer, and so takes about 12 minutes.
