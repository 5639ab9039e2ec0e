# A shared check goes on after one batch has cancelled and the other is deleted

## Who found it

An independent test of the fixes for batches, on a real node.

## How it showed

Two batches shared an endless check. One cancelled, the other was deleted, and the check still ran.

## Cause

Deleting a batch drops its wish, and stops no job.

## Fix

None. The contract says that only a cancellation makes a verdict `cancelled`, and checkers of clients' records hold that against the time of the call. Repeating the cancellation stops the job, as docs/http.md now says.

## Test

The model of `CommandHistoriesTest` has this behaviour.

## Cost

The search keeps its cores until then.
