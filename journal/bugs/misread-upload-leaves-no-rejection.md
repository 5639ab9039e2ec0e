# A batch can pass without an upload that was not read as one

Status: open

## How it showed

In a review of [a gate's rejections](batch-recheck-passes-rejected-runs.md), and then on a real node. After each of these, a later gate on the batch exits 0:

- `PUT /v1/runs/9%?batch=B` gets 400.
- `PUT /v1/runs/a/pin?batch=B`, meant for a run named `a/pin`, gets 404. If there is a run `a`, it gets 204 as a pin of that, so not even its sender sees a failure.

Neither name is legal. It takes a sender that puts such a name into the path without encoding it.

## Cause

Jetty refuses the first request line before any route or token is seen. The second is another call, which ignores the batch and the body. The review names more of both kinds.

## Fix

None was tried. For the first, none is possible behind Jetty's parser: a call that shows no right to write must leave nothing in a batch, or any stranger could fail a night.
For the second, a pin or a check that names a batch could be refused and noted there. Until then, encode names, and check that the batch has as many runs as were sent.

## Test

`BatchGateTest.andOfOneThatReachesNoRouteOrAnotherCall`, which is expected to fail.

## Cost

None.
