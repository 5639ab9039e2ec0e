# A question that was asked on the page failed its night

## Who found it

An independent test of the page, in Chromium.

## How it showed

The batch opened as failed from then on.

## Cause

The question's suite counted like any other.

## Fix

The node lists it as `exploratory`, and the page and `digest` leave those out of a batch's standing. It is known by the page's form of name and of question, so those that are stored already are covered. It counts if it was gated, or is the batch's only suite.

## Test

`GateBrowserTest.whatABatchWasAskedOnItsPageCountsOnlyOnceItIsGated`, which fails on 3.0.

## Cost

Whoever wants it to count must gate it by name.
