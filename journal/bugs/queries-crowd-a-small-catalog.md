# The read token can take seven eighths of a small catalog's room

Status: open

## How it showed

By reading, and then by a test. Ad-hoc queries are refused only when seven eighths of [the catalog's room](runs-and-tags-fill-the-catalog.md) are taken. Uploads then have the last eighth, and get 503 after it,
until the runs that were asked expire or are deleted. Nothing is lost, and no answer is wrong.

## Cause

Their own quota, `--query-space`, is 256 MiB whatever the heap, so it does not bound them where the room is about that or less.

## Fix

None was tried. The quota could follow the heap, as that of [suites](suites-fill-the-catalog-for-good.md) does. Until then, give such nodes a smaller `--query-space`.

## Test

`SmallCatalogTest.adHocQueriesAreRefusedBeforeTheyCrowdTheCatalog`, which is expected to fail. It asks through a `JobSubmitter` with the default quota, and compares a real ZooKeeper server's bytes with the room of a heap of 64 MiB.
It starts no node with that heap.

## Cost

None.
