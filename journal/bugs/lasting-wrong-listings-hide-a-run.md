# lasting-wrong-listings-hide-a-run

Status: open

## How it showed

In simulation. The catalog was lost, and the bucket left a run out of every listing while it was rebuilt. The rebuild reported no failure, and the run's batch was shown without it.
Such a store breaks what [promises.md](../../docs/promises.md#on-an-object-store) asks of it.

## Cause

After the catalog is lost, only the bucket knows of the run.

## Fix

None is possible for a store that may be wrong in any answer (but see the review). A rebuild ends after finitely many answers. If each is the one that the bucket would have given without that upload, the rebuild can't tell the two apart, and must succeed for the sound bucket.
An index or a chain of hashes would lie in that bucket too, and could be answered in the same way.

What could be done [is done](wrong-listing-is-believed.md#review): it takes five wrong listings and no right one, and the run's logs stay for a retention time even if those go on. The first sweep that sees the run counts it as `set_aside`, and another rebuild brings it back.

## Test

`OpenBugsTest`, expected to fail.

## Cost

None.

## Review

The argument holds for a store that may also answer gets as it would have without the upload, as a lagging copy does. It is too strong for one whose listings alone are wrong, as in the test: an index that is found by gets would tell.
That was not built. Without conditional puts, each acknowledgement would need a numbered key of its own, and [such numbers](count-misses-the-last-moments.md#fix) refused sound uploads when they were tried for the count.
An index that is written now and then would miss the latest runs, and could not tell a run that has since expired from a hidden one.
