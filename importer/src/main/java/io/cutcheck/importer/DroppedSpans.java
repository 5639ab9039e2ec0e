package io.cutcheck.importer;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.protobuf.InvalidProtocolBufferException;
import io.opentelemetry.proto.common.v1.KeyValue;
import io.opentelemetry.proto.metrics.v1.Metric;
import io.opentelemetry.proto.metrics.v1.MetricsData;
import io.opentelemetry.proto.metrics.v1.NumberDataPoint;
import java.io.IOException;
import java.util.Set;

/** Reads the metrics in which an SDK counts the spans that it has dropped. */
final class DroppedSpans {
  private static final Set<String> COUNTERS =
      Set.of(
          "processedSpans",
          "otel.sdk.processor.span.processed",
          "otel.sdk.exporter.span.exported",
          "otlp.exporter.exported",
          "otel.sdk.span.started");

  private DroppedSpans() {}

  /** In an export of metrics, in any encoding. */
  static void findInExport(String source, byte[] export, ImportDoubts doubts)
      throws ImportException, IOException {
    byte[] bytes = new Decompressor(source, OtlpLimits.REQUEST.bytes()).decompress(export);
    if (COUNTERS.stream().noneMatch(new String(bytes, ISO_8859_1)::contains)) {
      return;
    }
    try {
      MetricsData.parseFrom(bytes).getResourceMetricsList().stream()
          .flatMap(resource -> resource.getScopeMetricsList().stream())
          .flatMap(scope -> scope.getMetricsList().stream())
          .forEach(metric -> find(source, metric, doubts));
    } catch (InvalidProtocolBufferException notProtobuf) {
      OtlpDecoder.decode(source, bytes, OtlpLimits.REQUEST, doubts);
    }
  }

  static void findInJson(String source, JsonNode resourceMetrics, ImportDoubts doubts)
      throws ImportException {
    for (JsonNode named : resourceMetrics.findParents("name")) {
      if (COUNTERS.contains(named.path("name").asText())) {
        Metric.Builder metric = Metric.newBuilder();
        new JsonMessageReader(source, source, new ImportDoubts())
            .fill(metric, named, new JsonMessageReader.JsonPath(null, "metrics"));
        find(source, metric.build(), doubts);
      }
    }
  }

  private static void find(String source, Metric metric, ImportDoubts doubts) {
    if (COUNTERS.contains(metric.getName())
        && metric.getSum().getDataPointsList().stream().anyMatch(DroppedSpans::countsDrops)) {
      doubts.add(
          DoubtKind.LOST_EVENTS,
          "%s: the metric %s counts spans that an SDK has dropped, so the run is not sealed; raise OTEL_BSP_MAX_QUEUE_SIZE"
              .formatted(source, metric.getName()));
    }
  }

  private static boolean countsDrops(NumberDataPoint point) {
    return (point.getAsInt() > 0 || point.getAsDouble() > 0)
        && point.getAttributesList().stream().anyMatch(DroppedSpans::meansDropped)
        && point.getAttributesList().stream().noneMatch(DroppedSpans::isOfAnotherSignal);
  }

  private static boolean meansDropped(KeyValue attribute) {
    String value =
        attribute.getValue().hasBoolValue()
            ? String.valueOf(attribute.getValue().getBoolValue())
            : attribute.getValue().getStringValue();
    return switch (attribute.getKey()) {
      case "error.type" -> true;
      case "dropped" -> "true".equals(value);
      case "success" -> "false".equals(value);
      case "otel.span.sampling_result" -> "DROP".equals(value) || "RECORD_ONLY".equals(value);
      default -> false;
    };
  }

  private static boolean isOfAnotherSignal(KeyValue attribute) {
    return attribute.getKey().equals("type")
        && Set.of("log", "metric").contains(attribute.getValue().getStringValue());
  }
}
