# A long expression cost no more steps than a short one

## How it showed

With a budget of 0, `count(max(m.a, 0, 1, …) > 0 for m in sent)` with 60,000 operands on 200,000 messages had no verdict after 40 s. Nested in another
aggregate, it would have taken hours.

## Cause

The witness's evaluator charged a member by what is read of it, and writing out charged a fixed price. Neither counted the operators. Evaluating a part of a
query, as a reason does for each message of an event, was not charged at all.

## Fix

`CompiledExpr` knows its size, and each use pays for what is beyond 128 operators. In writing out, each part of a query beyond the 256th pays for each use.

## Test

`SafePointsTest.aLongExpressionCostsStepsForEachMember` and `writingOutALongExpressionCostsStepsForEachMember`.

## Cost

A very long query takes more steps, and may need a budget where it needed none.

## Review

Seven kinds of query with 30,000 operands, and one with 60,000, were run with a budget of 0 on 200,000 messages. All ended, and all but an `avoidable` were `incomplete`.
Most took 20 to 33 s, on two shared cores and with only the quick compiler, and twice the operands took no longer. So the work is bounded, but not small.
