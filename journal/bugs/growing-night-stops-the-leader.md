# Recording one night again and again made the leader exit

## Who found it

An independent test of tokens and limits, on real nodes.

## How it showed

About 25 calls of 4 MiB by a team's token grew one row to 100 MB. The leader ran out of heap while it encoded that, and exited.

## Cause

Nothing bounded a row, and an `OutOfMemoryError` in a command ended the leader's thread.

## Fix

`Transaction` refuses any command or background step that would write a row of over 16 MiB. A request that runs out of heap fails by itself, and a block is never made of a part of a command's changes.

`NightCheck` refuses a night with a question or failure that its batch does not have. A gate reads at most 16 MiB of nights. One that 3.0 has let grow beyond that is never decoded, excuses nothing, and is replaced if its gate is repeated.

## Test

`BadRowsTest.aCommandThatWouldMakeARowTooLargeChangesNothing` and `NightCheckTest`, which fail without the fix.

## Cost

A call that would pass the limit gets 503. If the only run with some failure is deleted between a gate and its night, the night gets 409, and the gate must be repeated.
