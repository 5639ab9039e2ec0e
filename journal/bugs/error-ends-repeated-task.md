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

## Review

Every place in `cluster` that starts a thread or catches an `Error` was listed, and those of the dispatcher, the workers and the list of members were read. No error was injected into a running node.
Broken: an `Error` in one listener of `MemberList` was swallowed by its executor, and the other listeners never heard of that change. Now it ends the node, as in any task that is not repeated
(`MemberListTest.aListenerThatEndsInAnErrorKeepsTheNewsFromNoOther`). By reading, one failure to schedule an announcement ended all later ones, which is mended too, without a test.
