# `--margin` was wrong for a query with `before`

## How it showed

A query that holds under a skew of 5 was given a margin of 100.

## Cause

The bisection assumes that a larger bound only adds cuts, but it also makes `before` false of more pairs. "It did not happen" rested on the converse.

## Fix

`BeforePolarity` finds which way `before` can move a predicate. Where it can help, there is no margin, and the diagnosis says why. Where it can
hinder, `never_held` under the tightest skew no longer counts as "did not happen".

## Test

`DiagnoserTest.aQueryThatBeforeHelpsHasNoMargin` and `whatATighterBoundHidesThroughBeforeMayHaveHappened`.

## Cost

Such queries get no margin.

## Review

Of 750 random queries on three small runs, with `before` under `not`, `==`, conditions, filters, counts and arithmetic, 139 got a margin. Each was the least skew under which `check --skew` found it held.
