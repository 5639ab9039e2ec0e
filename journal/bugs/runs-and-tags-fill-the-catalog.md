# Runs and their tags could fill the catalog's heap

## How it showed

About 110 tiny runs, each uploaded 20 times with another tag of 6 KB, exhausted a node with a heap of 64 MB. So did 60 suites of 250 KB with 96 MB, far within their quota. No call was refused before. It takes the write token.

## Cause

Nothing bounded all runs together, nor batches, rejections, or the marks that even the deletion of an unknown name leaves. A fixed quota can't: it protects no smaller heap, and refuses a larger cluster that is sound.
Scans read all their records at once. A node held about seven more copies of all suites while it rewrote its file of the shared records.

## Fix

- Each ZooKeeper server's node measures its own tree every 50 ms (`CatalogGauge`), against a share of its own heap (`HeapShares`). If it is short of room it says so in an ephemeral znode under `/full`.
- `CallGuard`, which every transaction of a client's call passes, reads that with the call's marks. `Fullness` has three levels: ad-hoc queries stop first, then all that adds, and at last all but the deletion of what exists.
  Jobs, repair, expiry and rebuilds pass no guard, and go on.
- A check's record grows with its verdicts, which must not be refused. So it has that many blanks after it while it is open.
- Checks get less memory as the catalog grows beyond an eighth of the heap, which the operator had to see to.
- Records are read in parts that fit a sixteenth of the heap if each has all its tags. The shared records are streamed to and from their file, and count five times.

## Test

`FullCatalogTest` with a real node, `FullnessTest`, `HeapSharesTest`, `SharedRecordsFileTest`, `ZooKeeperLimitsTest.aCheckTakesTheRoomOfItsVerdictsWhenItIsAsked`, and `SchedulerTest.withLessMemoryLessIsAdmittedAndLargerWorkGoesAlone`.

## Cost

The smallest server that is up decides for all. A deleted run leaves about 1 KB until its retention is over, so deleting tiny runs frees little at once. An upload makes one more read, and a scan one round trip for each 200 records; neither is measured.
Older nodes neither say nor heed any of it. An external ensemble, and a server that is down, are [not guarded](unseen-heap-is-not-guarded.md).

## Review

First by its author. Three real nodes had 300, 300 and 88 MB. Through the larger two, 24 clients sent rejected uploads, tagged runs and checks of 300 peaks, each in a new batch, and then deleted unknown runs and batches.
Each kind got 503 in its turn, and no heap ran out. Reads, a backup and a batch's deletion went on, and the small node restarted and refused again.
By reading, a check lost its blanks when it was moved, or cancelled and asked again. That is mended. A catalog of the documented size was not built; `HeapSharesTest` only does the sum.

A second review: a real node counted 3.0 KB for a run with a suite of 32 questions, a batch and two tags, and 1.8 KB after its batch's deletion. Less the marks, which go, that is about 2.5 and 0.8 KB.
So 14 nights and their tombstones take about 900 of the 1,204 MiB at the documented heap. A third suite on every run would not fit.
A node of 54240ace was filled, and upgraded with a heap for which that was overfull. It refused uploads and pins; reads, a backup, a call to rebuild and the deletion of a pinned run and of batches worked, and then uploads did.
`FullnessTest` fails if a scan reads all at once. Broken: [suites-fill-the-catalog-for-good](suites-fill-the-catalog-for-good.md).
The read token could still [take all but the last eighth](queries-crowd-a-small-catalog.md) of a room that is smaller than `--query-space`.
`scripts/test-upgrade` passed from 54240ace and from 1.0, whose nodes meet the blanks there.
