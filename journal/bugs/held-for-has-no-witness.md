# A `held` that starts with `for` has no witness

## Who found it

A review of the promises.

## How it showed

`for k in keys("waits"): definitely …` is `held` with no `witness`, though P3 promises one for every `held`. The language's manual and the contract say that this form has none.

## Cause

Each binding holds at cuts of its own, so no one cut shows the verdict. The checker confirms its proof instead.

## Fix

One was made, and undone. It gave a confirmed cut of one binding. An independent test of it found that 3.0's `verify` refuses such a true verdict, and that it goes against the contract.
A verdict also became `incomplete` if its budget did not reach to the witness. The verdict was never wrong without one, so the fix was the worse of the two.

## Test

`GraphReportsTest` requires the documented form. Since 4.0 the contract says that this is no fault: such a verdict has a confirmed proof, and no one cut could be its witness.

## Cost

None.
