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
