# count-misses-the-last-moments

## How it showed

In simulation, with a bucket, and only for what was acknowledged since its count last went up, which was every 2 s.

- A copy of the bucket that lacked only such objects passed for it, if all nodes were stopped and pointed there.
- A catalog that had lost only such records was not known to be behind. It showed their batches without them until the sweep had found them.

## Cause

[The count](bucket-copy-passes-for-the-store.md) was the same before and after such a write.

## Fix

An acknowledgement waits for a number that was begun after its writes (`BucketCounter.raise`). A first attempt took a number for each, refused 3 of 300 uploads, and left numbers faster than they were deleted. Now:

- The callers on one node share a round (`SharedRounds`). It reads the count, waits 50 ms, and takes any higher number: another node's, if there is one. So nobody loses a race, and the cluster begins at most 20 a second.
- Whoever has put a number deletes the one 50 below it.
- A round needs no listing, but for the first of a session. It looks whether the next number is there already, so that writers can't take a catalog past another cluster's count.
- A call is not acknowledged if its session has ended since before its writes: the next may be with a catalog that has lost it.
- A catalog that is behind must not count on, yet serves. It keeps a second count (`interim-counts/`), so a copy or a further restore that lacks one of its calls is known too.

## Test

`LastMomentsTest`. Its first two cases were expected failures before.

## Cost

Each round is a get, a put and a deletion, and two writes to the catalog. Verdicts do not wait for it. New: `interim-counts/` and the znode `/bucket-interim-count`, and two listings when a node binds.
Every restore that has lost a call now takes the 5 s of watching. Nodes of 1.0 and 2.0 raise no count.

Measured once each, with three real nodes on four cores of a machine that was overloaded, and a service in memory on loopback. A real service adds its time for a put.

| | before | after |
| --- | --- | --- |
| an upload by one client, median of 30 | 100 ms | 134 ms |
| 300 uploads by 60 clients | 5.0 s, none refused | 4.8 s, none refused |
| numbers begun meanwhile, and left in the bucket | 2 and 10 | 49 and 50 |
| deleting their batch | 4.2 s | 5.2 s |

## Review

Nothing was broken. A number is begun in the catalog before it is put, so a crash between the two can't make the catalog look behind.

- In simulation, 60 histories of six writers, with kills, pauses, elections, lost replies and a bucket that fails, is slow or misleads: the second count was never begun, no deletion was refused, and fewer than 55 numbers were left
  (`noCrashElectionOrFailingBucketMakesASoundCatalogLookBehind`).
- Three real nodes were upgraded from 2.0 one by one under load, each was killed, the count's puts hung for 20 s, half of its requests failed, and all were killed at once. All 496 acknowledged runs that were not deleted were readable,
  each deletion succeeded, and no node said that its catalog was older. The same was not tried from 1.0.
