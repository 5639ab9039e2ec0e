# A bucket's wrong bytes during a repeated upload lost the run

## Who found it

An independent test of a cluster on a faulty bucket.

## How it showed

On a real node. Two gets returned wrong bytes while the same logs came again in another tar. The pinned run became `lost` at once, and its sound object was deleted a retention later.

## Cause

`BucketStore.confirmTrace` declared the loss itself, without the hour that the sweep waits.

## Fix

It answers 503, and only the sweep declares logs lost. Their object is [no longer deleted](lost-runs-copy-returns-and-expires.md) either.

## Test

`BucketFaultsTest.anotherTarOfTheSameLogsDoesNotHastenTheirLoss`, which failed before.

## Cost

None.
