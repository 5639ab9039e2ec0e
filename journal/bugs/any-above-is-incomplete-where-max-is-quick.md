# any-above-is-incomplete-where-max-is-quick

## How it showed

A question about lost records ended `incomplete` on 200,000 operations if it was spelt `any(r.offset > s.offset …)`, and was decided if it was spelt with `max`.

## Cause

The two `any`s became one join, and the engine tested the aggregate about `s` only after it had paired `s` with each `r`.

## Fix

It tests such an aggregate before the pairing, once it has counted that the pairs outnumber the cases. [More](../join-cliffs.md).

## Test

`CostlySpellingsTest.aLostItemBelowOneThatCameOut`.

## Cost

A copy of each batch, in the joins to which it applies.
