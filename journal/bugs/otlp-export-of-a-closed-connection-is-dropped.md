# Exports of a sender that had gone were dropped in silence

## How it showed

A tester of [an earlier fix](otlp-export-unseen-at-stop.md#review) found it, on the real programs. A program wrote one gRPC export, or eight on one HTTP/1 connection, and exited. Spans were missing, and the run was sealed.

## Cause

The listener's first write to the closed peer failed, and Jetty closed the connection with requests unread.

## Fix

A write that fails is dropped, and reading goes on.

## Test

`OtlpReceiverTest.soAreSeveralOnOneConnection`. That fails without the fix. The tester's case no longer shows the bug.

## Cost

None.
