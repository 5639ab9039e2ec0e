package io.cutcheck.cli.runs;

import java.util.Map;

/** The variables that make an OpenTelemetry SDK keep its spans, and say how many it had. */
public final class SdkEnvironment {
  /** Some SDKs allocate their whole queue at the start. */
  private static final int QUEUED_SPANS = 1 << 18;

  /** An exporter may refuse many batches at once, and the listener takes 64 MiB in one. */
  private static final int SPANS_A_BATCH = 4096;

  /** They turn on the SDKs' own metrics, which count the spans that were started. */
  private static final Map<String, String> COUNTING =
      Map.of(
          "OTEL_EXPERIMENTAL_SDK_TELEMETRY_VERSION", "latest",
          "OTEL_GO_X_OBSERVABILITY", "true",
          "OTEL_NODE_EXPERIMENTAL_SDK_METRICS", "true",
          "OTEL_PYTHON_SDK_INTERNAL_METRICS_ENABLED", "true");

  /** Leaves only the export at shutdown, so that no earlier count passes for the last. */
  private static final int METRIC_INTERVAL_MILLIS = 2_000_000_000;

  private SdkEnvironment() {}

  public static void askForEverySpan(Map<String, String> environment) {
    environment.merge(
        "OTEL_BSP_MAX_QUEUE_SIZE",
        Integer.toString(QUEUED_SPANS),
        (theirs, ours) ->
            theirs.matches("\\d{1,18}") && Long.parseLong(theirs) > QUEUED_SPANS ? theirs : ours);
    environment.putIfAbsent("OTEL_BSP_MAX_EXPORT_BATCH_SIZE", Integer.toString(SPANS_A_BATCH));
    environment.replace("OTEL_TRACES_SAMPLER", "always_on");
    COUNTING.forEach(environment::putIfAbsent);
    if (!environment.containsKey("OTEL_EXPORTER_OTLP_METRICS_ENDPOINT")) {
      environment.put("OTEL_METRIC_EXPORT_INTERVAL", Integer.toString(METRIC_INTERVAL_MILLIS));
    }
  }
}
