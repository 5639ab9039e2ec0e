# submit ran out of heap, and the batch passed

## Who found it

An independent test of the logging libraries.

## How it showed

A folder that `check` decided in 128 MiB could not be converted in 256. Its batch had neither the run nor a rejection.

## Cause

The conversion held whole logs in memory, and an `Error` told the batch nothing.

## Fix

A conversion may hold a sixth of the heap, divided by the cores. Beyond that, or if it fails in any way, the JSON is sent. Any failure [reaches the batch](gateways-413-drops-small-runs-and-batch-passes.md).

## Test

`ConversionsTest.aRunWhoseColumnsWouldFillTheHeapIsSentAsJson`, `BatchUploaderTest.soIsOneWhoseUploadThrows`.

## Cost

Such a run is stored as compressed JSON, which is larger and slower to check.
