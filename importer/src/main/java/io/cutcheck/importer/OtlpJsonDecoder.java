package io.cutcheck.importer;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.core.StreamReadFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.cutcheck.importer.OtlpSpan.SpanEvent;
import io.cutcheck.importer.OtlpSpan.SpanOrigin;
import io.cutcheck.importer.OtlpSpan.SpanRole;
import java.io.IOException;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Decodes OTLP's JSON encoding: one export request, or several in a row. Protobuf's own JSON parser
 * can't be used, because OTLP writes ids in hex where that parser expects base64.
 */
final class OtlpJsonDecoder {
  private static final ObjectMapper JSON = new ObjectMapper();

  /** The keys that may stand where a list of spans is left out, as it is when it is empty. */
  private static final Set<String> BESIDE_SPANS =
      Set.of(
          "resource",
          "scope",
          "instrumentationLibrary",
          "schemaUrl",
          "resourceMetrics",
          "resourceLogs",
          "resourceProfiles",
          "dictionary");

  /** Reading a number takes time in the square of its length. */
  private static final int LONGEST_NUMBER = 100;

  private OtlpJsonDecoder() {}

  static List<OtlpSpan> decode(String source, String text, OtlpLimits limits)
      throws ImportException, IOException {
    List<OtlpSpan> spans = new ArrayList<>();
    var constraints = StreamReadConstraints.builder().maxTokenCount(2 * limits.fields()).build();
    JsonParser parser =
        JsonFactory.builder()
            .streamReadConstraints(constraints)
            .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
            .build()
            .createParser(text);
    try (parser) {
      while (parser.nextToken() != null) {
        JsonNode request = JSON.readTree(parser);
        if (request != null) {
          for (JsonNode resource : parts(source, request, "resourceSpans")) {
            addSpans(source, resource, spans);
          }
        }
      }
    } catch (JsonProcessingException e) {
      if (parser.currentTokenCount() > constraints.getMaxTokenCount()) {
        throw limits.tooManyFields(source);
      }
      throw new ImportException(
          source,
          e.getLocation() == null ? 1 : e.getLocation().getLineNr(),
          "not JSON: " + e.getOriginalMessage());
    } catch (NumberFormatException e) {
      throw new ImportException(source + ": " + e.getMessage());
    }
    return spans;
  }

  private static void addSpans(String source, JsonNode resource, List<OtlpSpan> spans)
      throws ImportException {
    Map<String, Object> about = attributes(resource.path("resource"));
    // Lists and the like make no variables, but tell instances apart.
    for (JsonNode attribute : resource.path("resource").path("attributes")) {
      JsonNode value = attribute.path("value");
      if (value.has("arrayValue") || value.has("kvlistValue") || value.has("bytesValue")) {
        about.putIfAbsent(attribute.path("key").asText(), value.toString());
      }
    }
    String old = "instrumentationLibrarySpans";
    boolean isOld = resource.has(old) && resource.path("scopeSpans").isEmpty();
    for (JsonNode scope : parts(source, resource, isOld ? old : "scopeSpans")) {
      SpanOrigin origin = SpanOrigin.of(about, scope.path("scope").path("name").asText());
      parts(source, scope, "spans").forEach(span -> spans.add(span(origin, span)));
    }
  }

  /** The list under the key. Spans under any other key must not pass for an empty export. */
  private static JsonNode parts(String source, JsonNode owner, String key) throws ImportException {
    JsonNode list = owner.path(key);
    if (list.isArray()) {
      return list;
    }
    Optional<String> other =
        owner
            .propertyStream()
            .filter(entry -> !entry.getValue().isNull() && !BESIDE_SPANS.contains(entry.getKey()))
            .map(Map.Entry::getKey)
            .findFirst();
    if (other.isPresent() || !owner.isObject()) {
      throw new ImportException(
          "%s: no spans can be read from %s; OTLP's JSON has an object with the list \"%s\" there"
              .formatted(source, other.map("\"%.80s\""::formatted).orElse("a value"), key));
    }
    return list;
  }

  private static OtlpSpan span(SpanOrigin origin, JsonNode json) {
    return new OtlpSpan(
        origin,
        id(json, "spanId"),
        id(json, "parentSpanId"),
        json.path("links")
            .valueStream()
            .map(link -> id(link, "spanId"))
            .filter(Objects::nonNull)
            .toList(),
        json.path("name").asText(),
        role(json.path("kind")),
        json.path("startTimeUnixNano").asLong(),
        json.path("endTimeUnixNano").asLong(),
        isEnum(json.path("status").path("code"), 2, "STATUS_CODE_ERROR"),
        attributes(json),
        json.path("events").valueStream().map(OtlpJsonDecoder::event).toList(),
        json.path("droppedEventsCount").asLong() != 0
            || Stream.concat(Stream.of(json), json.path("events").valueStream())
                .anyMatch(owner -> owner.path("droppedAttributesCount").asLong() != 0));
  }

  private static SpanEvent event(JsonNode json) {
    return new SpanEvent(
        json.path("timeUnixNano").asLong(), json.path("name").asText(), attributes(json));
  }

  private static SpanRole role(JsonNode kind) {
    if (isEnum(kind, 2, "SPAN_KIND_SERVER")) {
      return SpanRole.SERVER;
    }
    return isEnum(kind, 3, "SPAN_KIND_CLIENT") ? SpanRole.CLIENT : SpanRole.OTHER;
  }

  private static Map<String, Object> attributes(JsonNode owner) {
    Map<String, Object> attributes = new LinkedHashMap<>();
    for (JsonNode attribute : owner.path("attributes")) {
      String key = attribute.path("key").asText();
      attribute
          .path("value")
          .forEachEntry(
              (type, value) -> {
                switch (type) {
                  case "intValue" -> attributes.put(key, integer(key, value));
                  case "boolValue" -> attributes.put(key, value.asBoolean());
                  case "stringValue" -> attributes.put(key, value.asText());
                  case "doubleValue" -> attributes.put(key, Double.toString(value.asDouble()));
                  default -> {}
                }
              });
    }
    return attributes;
  }

  /** Exporters write one as a number or as a string. Jackson would make 0 of anything else. */
  private static long integer(String key, JsonNode value) {
    String text = value.asText().length() > LONGEST_NUMBER ? "" : value.asText();
    try {
      return value.isNull() ? 0 : new BigDecimal(text).longValueExact();
    } catch (NumberFormatException | ArithmeticException _) {
      throw new NumberFormatException(
          "the intValue of \"%.80s\" is %.80s, which is no integer of 64 bits"
              .formatted(key, value));
    }
  }

  private static String id(JsonNode owner, String key) {
    return OtlpSpan.id(
        owner.path("traceId").asText("").toLowerCase(Locale.ROOT),
        owner.path(key).asText("").toLowerCase(Locale.ROOT));
  }

  /** Exporters write an enum as its number or as its name. */
  private static boolean isEnum(JsonNode value, int number, String name) {
    return value.asInt() == number || value.asText().equals(name);
  }
}
