# A listener whose stop timed out threw its run away

## How it showed

With an export still arriving ten seconds after SIGTERM, `import otlp --listen` exited 4 and wrote nothing. Now and then an idle gRPC
connection did the same, which made `OtlpReceiverTest.theJavaSdkCanExportToIt` flaky.

## Cause

Jetty's graceful stop also waits for connections to close, and throws when its time is up. Nothing caught that.

## Fix

`OtlpReceiver.close` no longer uses the graceful stop. It waits up to ten seconds for a moment with no export under way, then closes all
connections, and never throws. An export that is cut off counts as refused, so the run is written, unsealed.

## Test

`OtlpReceiverTest.anExportThatOutlastsTheStopIsCutOffAndTheOthersAreKept`.

## Cost

None. The test takes the ten seconds.

## Review

Six exporters sent spans, and one more stalled in mid-body, while the listener got SIGTERM, SIGINT or SIGKILL. Each of the 12,312 acknowledged spans
was in the run, after SIGKILL by importing `run.exports`, and no run was sealed. The two older tests that changed are stricter than before: a killed
command now must exit 4, and a 404 must count as a refusal.
