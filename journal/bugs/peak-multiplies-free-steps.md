# A peak got the free steps anew for each question of its climb

## How it showed

96 s on 11,001 events, with a budget of 0.

## Cause

Each question made a new `Budget`, and each witness a new meter.

## Fix

All questions of a peak draw on the free steps of three, and so do its evaluations. Then the budget pays, and the peak ends as `incomplete`, with its
bounds.

## Test

`UnmeteredWorkTest.aPeakSharesItsFreeStepsAmongItsQuestions`.

## Cost

A peak with a long and dear climb now needs a budget, and may be `incomplete` where it was `measured`.

## Review

With a budget of 0, six variants on 11,001 events ended as `incomplete` in 12 to 21 s, where one question took 5 s: `lowest`, a skew, a maximum, `--proofs`,
and for the relative two expressions that are quadratic to evaluate. Two peaks on 120,000 and 480,000 events took 3 and 7 s. Nothing broke there.
The first peak is still `incomplete` at the default budget, and `measured` at 64 times that, in 90 s. So 2.0's verdict on it had lost [its proof](upgrade-drops-proofs.md) and [its way back](lost-witness-is-not-found-again.md), which is mended.
