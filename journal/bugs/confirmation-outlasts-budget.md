# The checker's confirmation ran for minutes outside the budget

## How it showed

On 384 events, a question had no verdict after 70 s, and could not be cancelled.

## Cause

`ConjunctSlice.conjunctsOf` scanned every disjunct for each conjunct, and charged no meter.

## Fix

It intersects sets, in linear time, and charges for each conjunct.

## Test

`UnmeteredWorkTest.theConfirmationOfAWideDisjunction`.

## Cost

A few more steps are counted, so the engine has a new name.

## Review

Fifty shapes of wide, deep and long queries were asked with a budget of 0, on runs from 144 to 240,000 events and of up to 128 processes, with the time between
safe points measured. That found [long-expression-outlasts-budget](long-expression-outlasts-budget.md) and [many-aggregates-fill-heap](many-aggregates-fill-heap.md).
`SafePointsTest` keeps 22 of the shapes. The slowest that remains, counts nested 30 deep on 128 processes, takes 27 s, with a safe point at least every second.
On a real node, a long expression, a join of histories and a search of schedules each left the core idle three seconds after their `DELETE`.
