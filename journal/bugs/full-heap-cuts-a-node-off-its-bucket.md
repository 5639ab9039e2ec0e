# A full heap cut a node off from its bucket for good

## Who found it

A review of the source.

## How it showed

With a mock of a bucket. After an `OutOfMemoryError` inside one call, the next failed with "Connection pool shut down".

## Cause

Apache's client closes its pool on any `Error`, and a node outlives a full heap.

## Fix

`RenewedHttpClient` makes a new client then.

## Test

`ServiceQuirksTest.aFullHeapInOneCallCostsNoLaterOne`, which fails without the renewal.

## Cost

None.
