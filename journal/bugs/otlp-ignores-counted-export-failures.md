# A run was sealed though its SDK counted failed exports or unsampled spans

## Who found it

An independent test of the clients and connectors.

## How it showed

Such runs passed `--strict`. The metrics were written for the test, under names that the Java SDK has.

## Cause

`DroppedSpans` lacked two counters.

## Fix

It reads `otlp.exporter.exported`, for spans only, and `otel.sdk.span.started`.

## Test

`OtlpDoubtsTest`: two new inputs failed first.

## Cost

None.
