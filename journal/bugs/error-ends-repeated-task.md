# An `Error` ended a repeated task for good

## How it showed

A task that threw `StackOverflowError` or `NoClassDefFoundError` once was never run again.

## Cause

`BackgroundTasks`, `JobDispatcher.dispatchNext` and `Replicator.answer` caught no `Error` but `OutOfMemoryError`.

## Fix

They catch all. One that no repetition can cure ends the process: see [out-of-memory-wedges-node](out-of-memory-wedges-node.md).

## Test

`BackgroundTasksTest`.

## Cost

None.
