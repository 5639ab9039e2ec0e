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
