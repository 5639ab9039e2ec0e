# A run was sealed though its SDK had dropped a burst of spans

## Who found it

An independent test of the clients and connectors.

## How it showed

Of 3,000 spans 2,560 arrived, and an overlap among the last passed `--strict`.

## Cause

An SDK's queue holds 2,048 by default. The importer discarded the metric that counts the rest.

## Fix

`--exec` raises the queue to 262,144, and switches an inherited sampler off. `DroppedSpans` reads the SDKs' counters, from exports and from JSON files, and a drop leaves the run unsealed. An SDK that drops root spans and exports no such metric leaves no trace of them.

## Test

`ImportCommandTest.theCommandsSdkIsToldToKeepEverySpan`, `OtlpReceiverTest.spansThatAnSdkCountsAsDroppedLeaveTheRunUnsealed`, `OtlpDoubtsTest`.

## Cost

An SDK that allocates its whole queue takes more memory.
