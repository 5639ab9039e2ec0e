# The read token could take seven eighths of a small catalog's room

## How it showed

A reviewer found it by reading, and then by a test. Ad-hoc queries were refused only when seven eighths of [the catalog's room](runs-and-tags-fill-the-catalog.md) were taken. Uploads then had the last eighth, and got 503 after it,
until the runs that were asked expired or were deleted. Nothing was lost, and no answer was wrong.

## Cause

Their own quota, `--query-space`, is 256 MiB whatever the heap, so it did not bound them where the room is about that or less.

## Fix

Each ZooKeeper server's node tells its room in an ephemeral znode under `/room` (`CatalogGauge`, `CatalogRoom`). Ad-hoc queries get `--query-space`, but no more than a quarter of the smallest room.

## Test

`SmallCatalogTest.adHocQueriesAreRefusedBeforeTheyCrowdTheCatalog`, which fails without the quota's change. It asks through a `JobSubmitter` with the default quota, and compares a real ZooKeeper server's bytes with the room of a heap of 64 MiB.
That server now runs the gauge, as a node's does.

## Cost

One more read for each new query. Below about 2 GiB of heap, fewer queries fit than before, and a higher `--query-space` needs more heap too. Those asked already stay.
Older nodes neither tell their room nor heed it. An external ensemble, and a server that is down, are [not guarded](unseen-heap-is-not-guarded.md).

## Review

Run once with a real server of 80 MiB and a larger node, with 16 callers of long and then short queries. They were refused after about 1,750, the catalog was never crowded, an upload was taken,
and deleting runs made room again. The changed test is as strict as before: the same loop and bound, now asserted. It fails without the quota's change. Nothing was found.
