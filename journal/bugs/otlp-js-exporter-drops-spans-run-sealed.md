# A run is sealed though JavaScript's exporter has dropped spans

## Who found it

An independent test of 3.1.

## How it showed

That exporter refuses an export while 30 are under way. Of 20,000 spans 15,360 arrived, and with the simple processor 30 of 100. The run was sealed, and a violation among the last spans passed `--strict`.

## Cause

The listener sealed a run unless it saw a sign of loss, and knew only some signs. [The fix before this one](otlp-sdk-drops-spans-run-sealed.md) had raised one queue.

## Fix

The listener seals only if the spans of each instance number what its SDK's `otel.sdk.span.started` says. That count is taken before every queue, sampler and exporter. With none, the run has the doubt `uncounted-spans`, which the user may accept.
`--exec` turns the count on, leaves only the metrics' export at shutdown, and raises the batch to 4,096 spans.

| tried with the real JavaScript SDK | arrived | the run |
| --- | --- | --- |
| a bare tracer provider, 20,000 spans | 20,000 | `uncounted-spans`; the violation is found |
| the same with the simple processor, 100 | 30 | `uncounted-spans` |
| `NodeSDK`, 20,000 | 20,000 | sealed; the violation is found |
| the same with the simple processor, 100 | 30 | `lost-events` |

The variables for Java, Python and Go were not tried with those SDKs. A wrong one costs a doubt, and no false pass.

Not chosen: only a larger batch, which moves the limit and does nothing for the simple processor.

Files were at first exempt, since Tempo and Jaeger have no count. But a file from which root spans were dropped is byte for byte that of a shorter run, so no importer can seal the one and not the other.
Now one rule holds for all inputs: the count comes from a listener, from metrics in JSON beside the traces, or from the folder that a listener has left. A failure still exits with 1 and a plain pass with 0. Only a pass under `--strict` needs the count, or `--accept uncounted-spans`.

## Test

`SpanCountsTest`, and `ImportCommandTest.spansThatNobodyHasCountedSealNoRunUnlessTheUserVouchesForThem`.

## Cost

With an SDK that sends no count, `check --strict` of a passing run exits 2 until the import has `--accept uncounted-spans`.
