# A late cancellation undid a drain

## How it showed

`DELETE /v1/cluster/drain` waited in a paused node until a later drain had said that its nodes may go. They then took runs again, and were destroyed with them.

## Cause

See [late-calls-undo-later-ones](late-calls-undo-later-ones.md).

## Fix

That of [late-calls-undo-later-ones](late-calls-undo-later-ones.md): starting and cancelling a drain each yield to any other of the two. `may_go` is false while nothing drains.

## Test

`LateCallsTest`; `MarkTableTest.aCallDoesNotYieldToItself`.

## Cost

See [late-calls-undo-later-ones](late-calls-undo-later-ones.md).

## Review

With real nodes, a plain cancellation was held back after its connection had been made, until a later drain had begun. It got 503, and the drain stayed ([why](held-back-call-undoes-later-ones.md)).
