# A restore turned a final verdict into `cancelled`

## Who found it

An independent test of restores.

## How it showed

A check had `held` and `cancelled`. After `rebuild --backup` it had `cancelled` twice.

## Cause

The restore drops all verdicts, and took a cancellation to be of every question.

## Fix

Only the questions that the cancellation had stopped stay so. The others are checked again.

## Test

`RestoredVerdictsTest.whatWasFinalBeforeACancellationIsCheckedAgain`.

## Cost

None.
