# A call that was held back on its way undid later ones

Status: open for clients that do not send the header

## How it showed

A request that a proxy or a partition had held back, with its close, reached a node that had never stood still. It was taken for new, and undid what its client had done since.

## Cause

A call's [arrival](late-calls-undo-later-ones.md) was the moment at which a node read it. `Expect: 100-continue` is no way out: half the calls have no body, a proxy may answer it itself, and clients send the body anyway after a while.

## Fix

Before each attempt at a write, the Java and Python clients ask for the catalog's position, and send it as `Cutcheck-Sent-At`. That is then the call's arrival. It is exact, so such a call
is also safe across pauses of any length, and is not dated back by a node that has just stood still.

A request without the header, as from `curl` or the page, is judged as before. [No node can do better](late-calls-undo-later-ones.md#fix).

## Test

`LateCallsTest.aCallThatIsHeldBackOnItsWayUndoesNothingIfItSaysWhenItWasSent`, for every writing route; `RetryingSenderTest` and `test_client.py` for the clients.
`open-bugs/held-back-call-undoes-later-ones/reproduce` shows what is left.

## Cost

One more round trip and one more barrier for each write of these clients (not measured). `GET /v1/cluster/position` and the header are new. Older nodes answer 404 and ignore the header, and are written to as before.
