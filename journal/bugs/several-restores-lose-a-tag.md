# A tag can still get an earlier value after several restores

Status: open. LOST DATA: a tag's last value. No fix has been attempted, for lack of time.

## How it showed

In `CallsBeforeRebuildTest.andAfterRandomUploadsAndRestores`, on disks: seven uploads of one run, with right clocks, between random restores and rebuilds. It was not tried on real nodes.

The first form of [another fix](restored-deletion-clears-a-later-rejection.md) read the catalog once more for each batch in a rebuild. With that, seed 14 ended with `t=v5` for `t=v6`.
Without that fix, seed 23 fails on the run's tags too, so the bug is older. The test plays seeds 0 to 19.
That fix now leaves out the read for a batch without rejections, and those twenty pass again. This does not mend the bug, and any change in a rebuild's steps may bring it into them.

## Cause

Not known. It is of the kind that [an earlier fix](second-restore-loses-a-reuploaded-runs-tag.md) was meant to end.

## Test

`CallsBeforeRebuildTest.evenInTheHistoryThatLosesATag` plays seed 23, and is expected to fail. It rests on that seed, so a pass alone shows nothing.
