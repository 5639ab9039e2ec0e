# A lost run's copy came back, and was deleted

## Who found it

A review of the source.

## How it showed

On simulated nodes. Pinned runs counted as lost, and a sound copy then turned up. They stayed lost. After `--retention` the copy was deleted, if it was a pack or lay in a bucket.

## Cause

A loss erased where the logs had been. The sweeper of disks guessed that from the folder's name, which says nothing of a pack, and the bucket's did not look.

## Fix

The catalog remembers the place (`LostLogs`). A sweep that finds a sound copy gives the runs their logs back (`RecoverFile`), and repair copies it. Any other file in that folder stays for as long as the lost run does.

Runs that were lost under 3.0, or in mid-upgrade, have no such row. They are [found by their hashes](run-lost-under-3.0-stays-lost.md).

## Test

`LostLogsTest`, on disks and in a bucket, which failed before. `RenamedDisksTest` now expects the run back, where it expected the copy to lie aside. On real nodes with one copy, four runs were lost by the drain of a dead node, and came back with their reports when it returned.

## Cost

Two rows for each lost run. A bucket's sweep reads a damaged copy each time.
