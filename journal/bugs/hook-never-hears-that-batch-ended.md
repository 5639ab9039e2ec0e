# A hook never got `batch.ended`

## Who found it

An independent test of the clients and hooks, on a real node.

## How it showed

A hook with `--line` missed the end of a batch that got its line only at the gate, if another hook existed. So did the first hook that was added while a batch filled.

## Cause

An end was marked as announced for the batch, not for each hook. And a batch was watched only from a declaration, a stop or a gate on.

## Fix

The mark is for each hook, and whatever is sent to a batch with a declared size has it watched.

## Test

`BatchEndsTest`, which fails without the fix.

## Cost

An upload to such a batch reads the hooks. A new hook hears of an old batch's end if that is gated or sent anything again.
