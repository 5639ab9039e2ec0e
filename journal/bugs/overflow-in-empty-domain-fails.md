# A term that no member reaches overflowed, and failed a valid query

## How it showed

With `ts` in nanoseconds, `all(ts(p) * 10 < … for k in p.deadline)` of a map with no keys ended as `failed`.

## Cause

The check for overflow skips a domain that is empty in the whole run, but the witness evaluator tests a condition before it gets to that domain.

## Fix

The evaluator takes such an aggregate for its constant.

## Test

`UnmeteredWorkTest.aTermThatNoMemberReachesDoesNotOverflow`.

## Cost

None.

## Review

Six more queries over `received` and `pairs`, with peaks and `definitely` among them, were decided and confirmed. A glob that matches nothing is `invalid`.
