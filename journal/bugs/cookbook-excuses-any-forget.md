# `acknowledged_but_lost` excused any drop that was labelled `forget`

## Who found it

A review of the earlier fixes.

## How it showed

It passed a `forget` that undid the payment, and a payment that came back as aborted.

## Cause

The label alone was taken as proof.

## Fix

The drop must be the last that the participant has of the payment, and its balance must be what its `apply` events made it.

## Test

`CookbookTest.aDisguisedBugIsFound`: two new lines failed first.

## Cost

The recipe also reads `balance`.
