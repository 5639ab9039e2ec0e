# Reading the deepest legal proof could overflow the stack

## How it showed

`ProofTest.theDeepestProofsThatJsonAllowsAreReadWithoutOverflowingTheStack` passed alone, but often failed after the module's other tests,
also at 54240ace.

## Cause

`JsonReader.tree` took four frames for each level of up to a thousand. Presumably those are much larger once the quick compiler has had
them.

## Fix

`JsonReader.tree` keeps a stack of its own.

## Test

That test, unchanged. Run with all of the module's tests, it failed five times of five before, and passed five of five after.

## Cost

None is known; speed was not measured.

## Review

Read, and its test run alone. `cutcheck verify` refused, with a reason and no overflow, proofs with lists or objects 990 and 100,000 deep, a mixed list, a null and a fraction. It confirmed the unchanged one. Nothing was found.
