# A planted fault in the witness evaluator escaped every test

## How it showed

On seed 91000, `witness.MemberSelector:199 #2 inverted` confirmed a false `held`, and no committed claim caught it. The real checker misjudged nothing.

## Cause

The committed claims are a sample.

## Fix

That claim is kept. A new campaign, `scripts/plant-checker-bugs 133000`, ran after the last change to `verify`. Of 4,700 planted bugs five escaped, none in
`witness`, and their claims are kept too. 255 are still reached by no claim; nothing was done about those.

## Test

`FalseClaimsTest` and `CheckerBugsTest`, with `check/src/test/false-claims`.

## Cost

None.

## Review

`verify` has changed again since that campaign. Its first stage was repeated on seed 353000 for `witness` alone (`-Dclasses`), with 89,627 claims: of 325 planted bugs none escaped. The other packages were not tried on a new seed.

28 of those places were reached by no claim. Eight serve only the reasons of a verdict. Fifteen read the hints, which no claim has, but `CutEvaluatorTest` gives wrong ones at random: it failed for both of two bugs that were planted by hand in
`MemberSelector.selects`. One more, a key that is sought in a list of integers, could confirm a false `held`. `key-in-a-list.txt` now catches that, and was seen to. The last four change a constant, or an index, and were not tried.

After the last change to `verify`, at `d0c66166`, the whole of `scripts/plant-checker-bugs 670001` ran. Of 4,772 planted bugs two escaped, in `join` and `sums`. Their claims are kept, and then none escaped on CI's rounds. No claim reaches 300.
