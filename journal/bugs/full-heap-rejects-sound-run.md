# A heap that another worker had filled rejected a sound run

## Who found it

A review of the source.

## How it showed

In a unit test, in which the reader gets one `OutOfMemoryError` while a check holds its permit. The run was within the limit, and was rejected as `too_large`. It was not seen on a real node.

## Cause

After a full heap a run is read again with half the limit, since it is taken to be the cause. But if the limit was under the node's whole memory, other work ran beside it.

## Fix

A reading that can end in that rejection reserves all of the node's memory, so no check runs beside it.

## Test

`UploadValidatorTest.aRunIsNotRejectedForAHeapThatAnotherWorkerHasFilled`.

## Cost

A run that is estimated at over half the limit has the node to itself while it is validated. Not timed. Calls outside the scheduler can still fill the heap.
