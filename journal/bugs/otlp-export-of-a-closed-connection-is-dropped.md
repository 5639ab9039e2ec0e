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

## Review

On the real programs the first case no longer shows the bug. The test fails on the code before the fix, and no older test was weakened.
Up to 140 gRPC exports, or 200 of HTTP/1, on one connection all arrived. So did 100 and 200 when the sender left an answer unread.
Of 200 gRPC exports, written before the listener's settings were read, about 160 arrived, and the run was sealed without a warning, six times of six. The likely cause is Jetty's limit of 128 streams.
