# The OTLP importer invented order

## How it showed

Two writes that overlapped were `never_held`: once through a link that a waiting consumer added late, and once through a request that was
served after its caller had gone.

## Cause

`SpanConstraints` put a link before the span's start, and every shorter server span before its client's end.

## Fix

A link orders the span's end. No response is assumed for a call that was cancelled, timed out or got a 202, nor where the timestamps
contradict it: by more than the clocks' rounding for a call that records no response, and by over 5 ms for one that does. A backdated child
is treated like a link. Contradictions of over 5 ms earn a warning. A pid without a host no longer counts as naming an instance.
Spans can't show everything: a call that records neither a response nor that it gave up, and that ended after its server by the clocks, is
still taken to have waited for it.

## Test

`OtlpImporterTest.aLinkOrALateParentOrdersOnlyTheEndOfTheSpanThatWaited`, `aServerThatEndsAfterItsCallerHasGoneIsNotOrderedBeforeThat` and
`aPidWithoutAHostDoesNotTellInstancesApart`.

## Cost

Less order, so a `held` may be false where links were there from the start, or where clocks differ.

## Review

A server that answered, and ended its span up to 5 ms after its caller's by a perfect clock, was still ordered before that. The response now leaves no later than the call's end by the clocks, and at the
least after the server's start (`OtlpImporterTest.norIsOneThatAnsweredAndThenWentOnForAMoment`, which failed first). So a `held` may be false where a server's clock is ahead by a few milliseconds.
