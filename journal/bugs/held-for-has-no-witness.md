# A `held` that starts with `for` had no witness

## Who found it

A review of the promises.

## How it showed

`for k in keys("waits"): definitely …` was `held` with no `witness`, though every `held` is promised one.

## Cause

Each binding holds at cuts of its own, and none was chosen.

## Fix

The witness is a true cut of the first binding that is false at the full cut, or else that cut. The checker confirms that it is consistent, and true for a binding, before it is published. Stored verdicts stay as they are, and `verify` still confirms those of an older engine in full.

## Test

`VerifyCommandTest.aForThatHeldHasAWitnessThatIsChecked`, which failed first. `GraphFormsTest` holds each such witness against brute force.

## Cost

The witness is checked under `--no-certify` too. If the budget does not reach to its witness, it is `incomplete`.
