# Exports that had not reached the handler at the end were dropped in silence

## How it showed

A tester of the clients found it, on the real programs. A program wrote whole exports, and exited without reading the answers. In 6 of 16 imports spans were missing, the run was sealed, and three checks passed that should have failed.

## Cause

The listener waited only for requests that its handler had seen. Its stop closed connections that were not yet accepted, had unread bytes, or half a header.

## Fix

`OtlpConnector` first connects to itself, so that every earlier connection is accepted. It then waits until none has unread bytes, a begun request or an open stream. If that takes over ten seconds, the run is left unsealed.
Half a frame of HTTP/2 that would begin a stream can't be seen.

## Test

`OtlpReceiverTest.exportsThatWereSentBeforeTheEndAreKeptThoughNobodyAwaitsTheAnswers` and `anExportWhoseHeaderIsNotWholeAtTheEndLeavesTheRunUnsealed`. That fails without the fix. The tester's case no longer shows the bug.

## Cost

It asks Jetty's internal `HttpConnection` for its parser. Metrics that keep arriving without a pause leave the run unsealed too.

## Review

The first case passes. So do SIGTERM with eight unanswered exports over HTTP/1 and gRPC, and eight gRPC calls on one connection. Idle connections don't hold up the end.

Exports were still lost in silence if their sender exited before the listener had written to it: a gRPC call on a new connection, and six of eight pipelined requests. The run was sealed. A closed connection counts as quiet, whatever was left unparsed.

Since fixed: [otlp-export-of-a-closed-connection-is-dropped](otlp-export-of-a-closed-connection-is-dropped.md).
