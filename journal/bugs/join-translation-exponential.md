# A short query with many extremes filled the heap

## How it showed

23 `max` in one aggregate, on five events.

## Cause

Each extreme doubles a comparison, and any number were allowed inside one outer aggregate.

## Fix

A comparison is rewritten by members only if its nest has at most 4 extremes and 12 aggregates. The second count includes the copies made further in,
so they can't multiply from level to level. Otherwise it is evaluated as written.

## Test

`UnmeteredWorkTest.manyExtremesInOneAggregate`.

## Cost

A larger nest is no longer turned into a join of its members.

## Review

Sums of 23 extremes or `abs`, and six kinds of arithmetic nested 14 and 22 deep, ended within seconds under a budget of 0.
