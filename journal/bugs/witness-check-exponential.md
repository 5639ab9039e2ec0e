# Checking the witness of a deeply nested query filled the heap

## How it showed

Ten levels of `all(a and b … if …)`, on five events.

## Cause

`ExprCompiler` splits such an aggregate into up to four, each with a copy of the filters, in which it split again.

## Fix

It does not split one whose filters have another that could be split, so no part is copied more than four times.

## Test

`UnmeteredWorkTest.aWitnessOfAggregatesThatAreNestedInTheirFilters`.

## Cost

The outer aggregate of such a pair can't look up the equalities of each part.

## Review

Ten other kinds of condition, nested 14 and 22 deep in filters and bodies, ended within seconds under a budget of 0.
