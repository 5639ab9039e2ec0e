# `verify` exited 0 on a false verdict that the checker could not settle

## How it showed

In a report on 300,000 events, three of ten `held` were edited to `never_held` or `avoidable` without being refused: they were "not confirmed", which exits 0.
A forged gap made such a verdict "confirmed in part". So was a `definitely held` whose false witness was too costly to evaluate.

## Cause

Anyone can drop `"proofs": true`, or write a gap, and alone the checker is far weaker than the engine.

## Fix

What the checker leaves open, `verify` has the engine decide again (`SecondOpinion`), with the default budget, the suite's or `--budget`, whichever is largest.
If that contradicts the verdict, it is refused. If that is `incomplete`, `verify` exits 3. So exit 0 means that each decided verdict was confirmed in full, or
was reached again. Nothing is called confirmed on the engine's word. Its `bindings` serve as hints, so a hard witness is confirmed without `--proofs` too.
The witness of a `definitely` must be confirmed whatever its proof admits.

## Test

`VerifyCommandTest.neitherAForgedGapNorTheLackOfAProofExcusesAFalseVerdict` and `aHardWitnessIsConfirmedWithoutProofsAndAFalseOneOfDefinitelyDoesNotPass`.

## Cost

Verifying such a verdict takes a check more. A true one that needs a larger budget than `verify` is given, and that the checker can't finish, exits 3 where it exited 0.

## Review

One way round it was left. Without `--suite`, a refusal became "not confirmed", and exit 0, whenever the query used as a key a name that the run lacks, however false the verdict.
Now the checker must confirm it in full with such names as integers, or as strings; otherwise `verify` exits 3 and asks for the suite
(`VerifyCommandTest.butOneThatIsFalseWhateverThatTypeDoesNotPass`, which failed first). So a true verdict that needs names of both types exits 3 without `--suite`.
