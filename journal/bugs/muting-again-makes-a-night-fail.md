# Muting an issue again lowered its rate

## Who found it

An independent check of clients' records against the promises.

## How it showed

A night that had passed was then escalating.

## Cause

Clean nights were pooled with the others, and the new rate replaced the old.

## Fix

Only nights that are alike are pooled, and a fingerprint that is still there keeps the higher of its two rates.

## Test

`RegressionsTest.mutingAgainLowersNoRate`, which fails on 3.0.

## Cost

To lower a rate, unmute first.
