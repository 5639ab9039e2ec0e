package io.cutcheck.importer;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.protobuf.InvalidProtocolBufferException;
import io.opentelemetry.proto.common.v1.KeyValue;
import io.opentelemetry.proto.metrics.v1.Metric;
import io.opentelemetry.proto.metrics.v1.MetricsData;
import io.opentelemetry.proto.metrics.v1.NumberDataPoint;
import io.opentelemetry.proto.metrics.v1.ResourceMetrics;
import io.opentelemetry.proto.metrics.v1.ScopeMetrics;
import io.opentelemetry.proto.resource.v1.Resource;
import java.io.IOException;
import java.util.Set;

/** Reads the metrics in which an SDK counts the spans that it has started and dropped. */
final class DroppedSpans {
  private static final Set<String> COUNTERS =
      Set.of(
          "processedSpans",
          "otel.sdk.processor.span.processed",
          "otel.sdk.exporter.span.exported",
          "otlp.exporter.exported",
          SpanCounts.METRIC);

  private DroppedSpans() {}

  /** In an export of metrics, in any encoding. */
  static void findInExport(String source, byte[] export, SpanCounts counts, ImportDoubts doubts)
      throws ImportException, IOException {
    byte[] bytes = new Decompressor(source, OtlpLimits.REQUEST.bytes()).decompress(export);
    if (COUNTERS.stream().noneMatch(new String(bytes, ISO_8859_1)::contains)) {
      return;
    }
    try {
      for (ResourceMetrics resource : MetricsData.parseFrom(bytes).getResourceMetricsList()) {
        for (ScopeMetrics scope : resource.getScopeMetricsList()) {
          for (Metric metric : scope.getMetricsList()) {
            find(source, metric, doubts);
            counts.add(resource.getResource(), metric);
          }
        }
      }
    } catch (InvalidProtocolBufferException notProtobuf) {
      var spans = new SpanReader(source, doubts);
      new OtlpJsonDecoder(source, OtlpLimits.REQUEST, spans, counts, doubts)
          .decode(LosslessText.of(bytes));
    }
  }

  static void findInJson(
      String source, JsonNode resourceMetrics, SpanCounts counts, ImportDoubts doubts)
      throws ImportException {
    var reader = new JsonMessageReader(source, source, new ImportDoubts());
    var path = new JsonMessageReader.JsonPath(null, "metrics");
    for (JsonNode ofResource : resourceMetrics) {
      for (JsonNode named : ofResource.findParents("name")) {
        if (COUNTERS.contains(named.path("name").asText())) {
          Metric.Builder metric = Metric.newBuilder();
          reader.fill(metric, named, path);
          Resource.Builder resource = Resource.newBuilder();
          if (ofResource.hasNonNull("resource")) {
            reader.fill(resource, ofResource.get("resource"), path);
          }
          find(source, metric.build(), doubts);
          counts.add(resource.build(), metric.build());
        }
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
