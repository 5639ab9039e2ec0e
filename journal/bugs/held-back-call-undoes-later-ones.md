# A call that was held back on its way undid later ones

Status: for clients that do not send the header, see [the later fix](late-plain-delete-destroys-new-run.md)

## How it showed

A request that a proxy or a partition had held back, with its close, reached a node that had never stood still. It was taken for new, and undid what its client had done since.

## Cause

A call's [arrival](late-calls-undo-later-ones.md) was the moment at which a node read it. `Expect: 100-continue` is no way out: half the calls have no body, a proxy may answer it itself, and clients send the body anyway after a while.

## Fix

Before each attempt at a write, the Java and Python clients ask for the catalog's position, and send it as `Cutcheck-Sent-At`. That is then the call's arrival. It is exact, so such a call
is also safe across pauses of any length, and is not dated back by a node that has just stood still.

The page asks once for each click, so that its own repetitions after a 503 can't undo a later click either.

Without the header, a node has one more thing to go by: the connection. A client sends its first request as soon as it has connected, so one that comes a second or more later counts from the connection's opening.
That covers a partition that begins after the handshake, and a proxy that connects and then stalls. A request that is delivered together with its close changes nothing anyway.

What is left is a plain request that comes on a new connection, or as a later one on an open one, with no close behind it. It is byte for byte, and moment for moment, the call of a client who means it now, so a node
that refused it would refuse that client for ever. To date a later request by the answer before it would refuse sound clients that keep connections to several nodes.

Nor can a node demand the header only where the loss is worst, for deleting a pinned run. "Pin, then a plain `DELETE`" is the documented way to remove one (P56), and is the very sequence that the open test's node sees. The `Date` header is no help: `curl` sends none.

## Test

`LateCallsTest.aCallThatIsHeldBackOnItsWayUndoesNothingIfItSaysWhenItWasSent`, for every writing route; `RetryingSenderTest` and `test_client.py` for the clients, and `NightsBrowserTest` for the page.
`LateCallsTest.aPlainCallThatIsHeldBackAfterItsClientHasConnectedUndoesNothing`.
`open-bugs/held-back-call-undoes-later-ones/reproduce` shows what is left.

## Cost

One more round trip and one more barrier for each write of these clients (not measured). `GET /v1/cluster/position` and the header are new. Older nodes answer 404 and ignore the header, and are written to as before.
A proxy that opens connections ahead of need may get one 503, for a call that could undo one which came since.

## Review

With real nodes, 400 plain calls that undid each other through three nodes were all served, and so were calls on reused connections, and on ones that had been open and unused for 25 s.
A first request on a connection that was opened 2 s before the run was stored got the one 503, and was served when repeated. A batch that was so refused stayed whole.

The tests' client `Api.send` now repeats a "could undo" once, with the header. That was **less strict**: no test with real nodes would have noticed if plain calls were refused as a rule, for instance on each reused connection.
The repetition [has gone since](../strict-tests.md). A node that has stood still refuses rightly, and any other must serve them. `LateCallsTest.plainCallsThatUndoEachOtherAreServedAtOnceOnOldAndNewConnections` demands that of pins, and `soIsEachKindOfWriteAtItsFirstAttempt` of thirteen calls in a row, since a reviewer found the first too weak. Neither notices a rare refusal. `ArrivalClockTest` says when a call is dated back.

## Fixed in 4.0

[A plain write may only add](../plain-writes.md): any that would remove or replace what a client has set gets 428. `ArrivalClock` and the record of earlier removals are gone.
The tests are `LateCallsTest.norDoesOneThatIsHeldBackOnItsWay` and `aPlainCallGets428IfAndOnlyIfItRemovesOrReplaces`. It costs a script that deletes with `curl` a header.
