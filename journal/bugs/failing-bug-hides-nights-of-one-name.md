# A bug that failed nights of one name hid the history of its question

## Who found it

A reading of the code.

## How it showed

In memory. A bug fell from 20 runs of 40 to 1, on nights of one name that failed for a second bug of its question. Once that was muted or fixed, 20 of 40 passed.

## Cause

Of an earlier attempt, every failure of a question with news was left out, lest the question's sum seem to have fallen.

## Fix

Only the fingerprints that were news are left out, and the sums that they are part of.

## Test

`RegressionsTest.nightsOfOneNameThatFailForOneBugStillTellOfAnother`, which failed before. `GateModel` shared the mistake, and follows.

## Cost

None.
