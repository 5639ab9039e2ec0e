# A fixed seed was refused on its 101st night

## Who found it

An independent test saw it once.

## How it showed

The same logs under the same name joined 100 batches, and the next one got a rejection.

## Cause

A run may be in 100 batches, and each upload renewed it, so that none expired.

## Fix

An upload that may be renamed is stored as `RUN@BATCH` then. The old run is no longer renewed.

## Test

`OtherNamesTest.aRunThatIsInAllTheBatchesThatItMayBeGetsItsOtherName`.

## Cost

Those logs are stored and checked again. An upload without `qualify` keeps the limit.
