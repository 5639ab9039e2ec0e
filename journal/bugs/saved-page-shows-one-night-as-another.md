# A saved page showed its own night under another's name

## Who found it

An independent test of the page, in Chromium.

## How it showed

The link to the night before led to tonight's results.

## Cause

The batch's screen took the saved digest for any name.

## Fix

Any other name gets "That is on the cluster". An earlier night's example is no link.

## Test

`GateBrowserTest.aSavedPageHasNoOtherNight`, which fails on 3.0.

## Cost

None that was seen.
