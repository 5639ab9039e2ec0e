# A forced rebuild left no room for the lost blocks

## Who found it

A review of the fixes to restores.

## How it showed

In a simulated cluster, a second restore landed about 5,000 positions beyond the first, where 3.0 left 2³⁰. A busy lost history, or a clock that has been set back, would have had its positions and ids used again.

## Cause

The [jump by the time of day](second-restore-reuses-positions.md) took the clock's position whenever that was ahead at all.

## Fix

It lands on the clock's position plus as many whole jumps of 2³⁰ as put it a jump beyond all that is known. So two restores from one backup still land apart.

That can't also put every restore above all earlier ones. Restore backup A, then a backup of the result, and then A again, minutes apart. The first and the third know the same but for those minutes, and the second must be 2³⁰ above the first.
Ids have room for 128 jumps, so minutes can't be worth one. A node of the second restore therefore stops the third, and a rebuild then took the higher history, without `--force`.
So a rebuild now asks each keeper for the last forced rebuild in its rows. If the history that it would take lacks one, it refuses, with `--force` too, and names the nodes of both.
The keepers may have lost their rows too, and `--force` then took the abandoned restore though a holder had the one in use. So a rebuild also reads a snapshot of each archive that ends below its own restore.

The stop stays open. The same disks result if the higher restore is the later one, made with a clock that was behind, and the keepers are then put back. There the stop is right, and only the time of day tells the two apart.
Ordering restores by that alone was tried in 769438a4, and caused this bug. For 4.0 it was read again and left: to serve on would turn a loud stop into a silent loss in the second case.

## Test

`RebuildTest.restoresLeaveRoomForWhatWasLostAndLandApartThoughTheBackupIsAheadOfTheClock`, and `aNodeThatKnowsOnlyEarlierRestoresUndoesNothing`.
The second case of the latter required that the returning node stop nothing, which only a smaller margin can give. With the same faults it now requires the stop and both refusals, and then the same calls. Four real nodes did the same, and kept a run that was pinned after the third restore.

`forceTakesNoAbandonedRestoreThoughOnlyAHolderKnowsTheOneInUse` failed before. `aNodeOfAnAbandonedRestoreWithHigherPositionsStopsNothing` is expected to fail.

## Cost

That stop. A holder of an abandoned lower restore that has not caught up makes a rebuild refuse, as a keeper does. If no member's rows or archive know the lower one, nothing tells the two restores apart, and `--force` takes the higher one.
