# A batch can pass without an upload that was not read as one

Status: fixed

## How it showed

In a review of [a gate's rejections](batch-recheck-passes-rejected-runs.md), and then on a real node. After each of these, a later gate on the batch exits 0:

- `PUT /v1/runs/9%?batch=B` gets 400.
- `PUT /v1/runs/a/pin?batch=B`, meant for a run named `a/pin`, gets 404. If there is a run `a`, it gets 204 as a pin of that, so not even its sender sees a failure.

Neither name is legal. It takes a sender that puts such a name into the path without encoding it.

## Cause

Jetty refuses the first request line before any route or token is seen. The second is another call, which ignores the batch and the body. The review names more of both kinds.

## Fix

For the first, the name is escaped before Jetty decodes it (`Router.readable`), so the call reaches its route, shows its token, and is refused as any illegal name is.
A request that is no HTTP at all, such as one with a blank in its path, names no batch and can leave nothing in one. Its batch is then short of its declared size.
For the second, a `PUT` that names a batch, and has a body or a `from`, is an upload whatever its path looks like.

## Test

`BatchGateTest.andOfOneWhoseNameMakesItAPinOrACheck` failed without the fix. `andOfOneWhoseNameCannotBeDecoded` has eight names of the first kind, and `aRequestThatCannotBeReadAtAllLeavesItsBatchShort` the rest.

## Cost

A pin or a check that is sent with both a `batch` and a body, which it has no use for, gets 400 and leaves a rejection.

## Review

The second fix, on three real nodes: 14 names, each sent in nine ways (chunked, with `Expect`, as HTTP/1.0, with `from`, with a bad tag). Every call with a body got 400 and left one rejection, which the same logs under a legal name mended.
Pins and checks with a body and no batch, or a batch and no body, still work. The test fails without the fix.

One gap was found. An upload to `a/pin` or `a/checks/b` that has a `from`, and also a badly encoded parameter, got 400 and left its batch untold: `Router.hasLogs` failed on the parameters first. An empty body without `from` is still a pin or a check.
