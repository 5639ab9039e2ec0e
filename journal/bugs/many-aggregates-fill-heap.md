# Many aggregates over messages filled the heap

## How it showed

A sum of 200 counts over 120,000 messages ran out of 1 GiB, and was `failed`.

## Cause

Each aggregate's groups of messages were not counted. An `EventLoop` also held on to its last members after their memory had been released.

## Fix

The groups have a limit of their own, of 256 MiB, at which the query is too large to write out. The loop lets go of its members. A join's columns have a
limit too, in proportion to the run; no query was seen to fill the heap with those, and that limit was [at first too low](join-limit-loses-verdicts.md).

The limits count entries, and arrays grow in leaps, so the heap may be up to three times as large: 600 sums over a map of 30,000 changes a process
still ran out of 700 MB, and 200 fitted in 1 GiB.

## Test

`SafePointsTest.manyAggregatesOverManyMessagesDoNotFillTheHeap`.

## Cost

A query with more than about six million groups of messages in all is `incomplete`, unless a join decides it.

## Review

Forty questions on 480,000 events and 240,000 messages were held against 54240ace, with up to 1,500 operands, 24 variables and 40 aggregates. [The join's limit lost six verdicts](join-limit-loses-verdicts.md), which is mended.
The limit on groups costs two: a sum of 40 aggregates, in each of which nearly every message is a group of its own, is `incomplete` at any budget, where 54240ace decided it in a heap of 4 GiB. A sum of 10 is decided.
