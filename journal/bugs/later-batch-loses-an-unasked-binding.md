# After a loss of the catalog, a later batch lacks a binding that a deleted one of its name had too

Status: open. No verdict is wrong, and no batch is split between two versions.

## How it showed

In simulation, on disks and in a bucket. A batch is deleted, and a later one of its name binds the same version of a suite. None of its runs has that check, as when the upload was rejected or the run deleted.
The catalog is then lost at once, or is restored to before the deletion at any later time. After the rebuild the name is unbound, so the next upload would be asked the suite's latest version.
A loss 700 s later kept the binding, and so did a run that was asked it.

## Cause

A deletion's note names a binding by its name and version, which the later batch's has too. Only a run's check or the batch's start tells the two apart, and the first copy of a binding has no start.
That such a copy is passed over came with [rebuild-frees-a-live-binding](rebuild-frees-a-live-binding.md).

## Fix

None. If a copy without a start is believed again, the test below passes. But by reading, a stale copy then gives a deleted batch's version to a later one, also in the rebuild of a sound cluster.
A binding needs an identity of its own in the notes, the manifests and the shared records.

## Test

`OpenBugsTest.aLaterBatchKeepsABindingThatNoneOfItsRunsShows`, which is expected to fail.

## Cost

None.
