# Many aggregates over messages filled the heap

## How it showed

A sum of 200 counts over 120,000 messages ran out of 1 GiB, and was `failed`.

## Cause

Each aggregate's groups of messages were not counted. An `EventLoop` also held on to its last members after their memory had been released.

## Fix

The groups have a limit of their own, of 256 MiB, at which [the oldest are dropped](group-limit-loses-verdicts.md). The loop lets go of its members. A join's columns have a
limit too, in proportion to the run; no query was seen to fill the heap with those, and that limit was [at first too low](join-limit-loses-verdicts.md).

An aggregate's intervals still took [more than they were charged](large-sum-fills-a-small-heap.md), which is mended.

## Test

`SafePointsTest.manyAggregatesOverManyMessagesDoNotFillTheHeap`.

## Cost

Beyond about six million groups of messages in all, making them costs steps.

## Review

Forty questions on 480,000 events and 240,000 messages were held against 54240ace, with up to 1,500 operands, 24 variables and 40 aggregates. [The join's limit lost six verdicts](join-limit-loses-verdicts.md), which is mended.
[The limit on groups lost two](group-limit-loses-verdicts.md), which is mended too.
