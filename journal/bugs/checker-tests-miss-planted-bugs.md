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
