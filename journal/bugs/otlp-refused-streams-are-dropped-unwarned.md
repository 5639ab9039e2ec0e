# Exports beyond 128 streams were dropped in silence

## How it showed

A tester of [an earlier fix](otlp-export-of-a-closed-connection-is-dropped.md) found it, on the real programs. A hand-made sender wrote 200 gRPC exports at once, without waiting for the listener's settings. About 160 arrived, and the run was sealed.

## Cause

Jetty refuses streams beyond its limit before any handler sees them.

## Fix

The limit is 10,000 on a connection. Exporters keep to a limit once they have heard of it. A sender that begins more than that before is told of the refusals, but the run may not be.

## Test

`OtlpReceiverTest.andHundredsOfStreamsThatBeginBeforeTheSenderHasHeardOfAnyLimit`. That fails without the fix. The tester's case no longer shows the bug.

## Cost

A connection may hold more streams, within the same window of bytes.

## Review

Run with the real program. The first case no longer shows the bug, and the test fails without the fix. Of 500 and of 1,500 exports at once, from a sender that then exits, fewer than 300 arrived; both times there was a warning, and `check --strict` exited with 2. More than 10,000 were not tried.
