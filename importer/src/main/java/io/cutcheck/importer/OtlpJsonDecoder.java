package io.cutcheck.importer;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.core.StreamReadFeature;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.protobuf.ByteString;
import io.cutcheck.importer.JsonMessageReader.JsonPath;
import io.opentelemetry.proto.trace.v1.ResourceSpans;
import java.io.IOException;
import java.util.Map;

/**
 * Decodes OTLP's JSON encoding: export requests in a row or in a list, as they are or as Tempo's
 * and Jaeger's APIs wrap them.
 */
final class OtlpJsonDecoder {
  private static final ObjectMapper JSON =
      new ObjectMapper().enable(DeserializationFeature.USE_BIG_DECIMAL_FOR_FLOATS);

  private final String source;
  private final OtlpLimits limits;
  private final SpanReader spans;
  private final SpanCounts counts;
  private final ImportDoubts doubts;
  private long tokens;
  private boolean otherSignals;

  OtlpJsonDecoder(
      String source, OtlpLimits limits, SpanReader spans, SpanCounts counts, ImportDoubts doubts) {
    this.source = source;
    this.limits = limits;
    this.spans = spans;
    this.counts = counts;
    this.doubts = doubts;
  }

  /** Whether it has passed over metrics, logs or profiles. */
  boolean hasOtherSignals() {
    return otherSignals;
  }

  void decode(String text) throws ImportException, IOException {
    long mostTokens = Math.max(1, 2 * limits.fields() - tokens);
    JsonParser parser =
        JsonFactory.builder()
            .streamReadConstraints(
                StreamReadConstraints.builder().maxTokenCount(mostTokens).build())
            .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
            .build()
            .createParser(text);
    try (parser) {
      while (parser.nextToken() != null) {
        String place = source + ":" + parser.currentTokenLocation().getLineNr();
        if (JSON.readTree(parser) instanceof JsonNode request) {
          addRequest(place, request, null);
        }
      }
      tokens += parser.currentTokenCount();
    } catch (JsonProcessingException e) {
      if (parser.currentTokenCount() > mostTokens) {
        throw limits.tooManyFields(source);
      }
      throw new ImportException(
          source,
          e.getLocation() == null ? 1 : e.getLocation().getLineNr(),
          "not JSON: " + e.getOriginalMessage());
    } catch (NumberFormatException e) {
      throw new ImportException(source + ": " + e.getMessage());
    }
  }

  /** Spans under any other key must not pass for an empty export. */
  private void addRequest(String place, JsonNode request, JsonPath path) throws ImportException {
    if (request.isArray()) {
      for (int index = 0; index < request.size(); index++) {
        addRequest(
            place,
            request.get(index),
            new JsonPath(path == null ? new JsonPath(null, "") : path, index));
      }
      return;
    }
    if (!request.isObject()) {
      throw noSpans(place, "a value", request);
    }
    for (Map.Entry<String, JsonNode> entry : request.properties()) {
      JsonNode value = entry.getValue();
      JsonPath below = new JsonPath(path, entry.getKey());
      if (JsonMessageReader.isEmpty(value)) {
        continue;
      }
      switch (JsonMessageReader.plainName(entry.getKey())) {
        case "resourcespans", "batches" -> addResources(place, value, below);
        case "result", "trace" -> addRequest(place, value, below);
        case "resourcemetrics" -> {
          otherSignals = true;
          DroppedSpans.findInJson(source, value, counts, doubts);
        }
        case "resourcelogs", "resourceprofiles" -> otherSignals = true;
        case "dictionary", "metrics" -> {}
        case "status", "message" -> doubtPartial(place, request);
        default -> skip(place, request, entry.getKey());
      }
    }
  }

  private void addResources(String place, JsonNode list, JsonPath path) throws ImportException {
    if (!list.isArray()) {
      throw new ImportException("%s: %s is %.80s; expected a list".formatted(place, path, list));
    }
    JsonMessageReader reader = new JsonMessageReader(source, place, doubts);
    for (int index = 0; index < list.size(); index++) {
      ResourceSpans.Builder resource = ResourceSpans.newBuilder();
      reader.fill(resource, list.get(index), new JsonPath(path, index));
      spans.add(resource.build(), ByteString::toStringUtf8);
    }
  }

  /** Tempo says so when it has cut a large trace short. Any other status is a server's error. */
  private void doubtPartial(String place, JsonNode response) throws ImportException {
    if (!response.has("trace")) {
      throw noSpans(place, "the answer %.200s".formatted(response), response);
    }
    if (!response.path("status").asText().equals("COMPLETE")) {
      doubts.add(
          DoubtKind.LOST_EVENTS,
          "%s: the store calls this trace partial, so the run is not sealed: %.200s"
              .formatted(place, response.path("message").asText()));
    }
  }

  private void skip(String place, JsonNode request, String key) throws ImportException {
    if (request.get(key).isContainerNode() || !request.has("resourceSpans")) {
      throw noSpans(place, "\"%.80s\"".formatted(key), request);
    }
    doubts.add(
        DoubtKind.SKIPPED_INPUT,
        "%s: OTLP's request has no field \"%.80s\", so that is not read".formatted(source, key));
  }

  private static ImportException noSpans(String place, String where, JsonNode request) {
    String other = "";
    if (request.path("data").path(0).has("spans") || request.has("processes")) {
      other = " This is Jaeger's own format; its /api/v3/traces gives OTLP";
    } else if (request.has("localEndpoint")) {
      other = " This is Zipkin's format; the Collector's zipkin receiver converts it";
    } else if (request.has("SpanContext") || request.has("context") && request.has("parent_id")) {
      other = " This is what an SDK's console exporter prints; use an OTLP exporter";
    }
    return new ImportException(
        "%s: no spans can be read from %s; OTLP's JSON has an object with the list \"resourceSpans\" there.%s"
            .formatted(place, where, other));
  }
}
