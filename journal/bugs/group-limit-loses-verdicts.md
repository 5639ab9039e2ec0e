# The limit on groups of messages lost verdicts

## How it showed

On 240,000 messages, four sums of 40 aggregates were `incomplete` at any budget. 54240ace decides them in a heap of 4 GiB. No verdict was wrong.

## Cause

Each aggregate made groups of its own and kept them to the end, and [their limit](many-aggregates-fill-heap.md) ended the query.

## Fix

Aggregates that read the same share their groups (`Groupings`). At the limit the oldest are dropped, and made again if they are needed. So are all but the last four when an outermost aggregate is complete.
What is made beyond the limit costs steps, so the budget bounds it. All of this is counted, and none of it looks at the heap.

## Test

`LargeQueriesTest.theGroupsOfManyAggregatesAreNotAllKept` and `groupsThatWereDroppedAreMadeAgain`. The four sums have the statuses that 54240ace gives, in a heap of 500 MB.

## Cost

Two steps for each 8 bytes of groups beyond 256 MiB. One aggregate whose inner ones need more than that, all different, makes them again for each of its members, and with many members ends as `incomplete`.

## Review

Groups are a function of their key alone, and each query has its own, so neither order nor threads can matter. 2,760 questions on 14 small runs added up nested aggregates that differ in one field, literal, stage or fold.
All had the answers of a brute force, and the statuses and witnesses of 54240ace. A build that keeps one grouping, and [merges intervals](large-sum-fills-a-small-heap.md) after each one, gave the same verdicts on one thread as this one on three.
Large runs and small heaps were not tried again.
