# A `definitely` search took heap in proportion to its frontier

## How it showed

With the budget that it suggested itself, a search on 128 processes ran out of a heap of 200 MB, and was `failed`. No verdict was wrong.

## Cause

`LevelStore` keeps two unpacked rows for every chunk of two levels, and kept a handle for every chunk of all. `LevelSearch` had 128 units in flight
whatever their size.

## Fix

The search ends as `incomplete`, and suggests no budget, once that index passes 48 MiB. It is counted from the chunks and never from the heap, so
it ends at the same place on every machine. The handles of finished levels are spilled with their cuts. No unit is sent while those in flight
come to about 32 MiB. An ad-hoc `definitely` with a raised budget reserves 96 MiB more (`QuestionMemory`); a suite's check reserves nothing for it.

## Test

`SafePointsTest.aSearchOfSchedulesEndsBeforeItFillsTheHeap`.

## Cost

A search whose two levels have more than about 100,000 chunks of wide cuts, or 500,000 of narrow ones, is `incomplete` where a large heap might have decided it.
Fewer large units are in flight at once, so such a search may use fewer nodes. Neither was timed.

## Review

Searches on 24, 128 and 512 processes, with a budget of 100 billion and one thread, ended as `incomplete` in a heap of 200 MB, after 13 to 138 s, and suggested no budget. Nothing broke.
The relative, the units in flight on a cluster, was only read: they are bounded by bytes, and the index is counted in the units' order, whoever runs them.
