package io.cutcheck.importer;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;

/** One span in OTLP's JSON encoding, where a number may be a string and an enum may be a name. */
record OtlpSpan(JsonNode json, String process, String service) {
  String id() {
    return id(json, "spanId");
  }

  /** Null for a root. */
  String parent() {
    return json.path("parentSpanId").asText().isEmpty() ? null : id(json, "parentSpanId");
  }

  List<String> links() {
    return json.path("links").valueStream().map(link -> id(link, "spanId")).toList();
  }

  String name() {
    return json.path("name").asText();
  }

  long start() {
    return json.path("startTimeUnixNano").asLong();
  }

  long end() {
    return json.path("endTimeUnixNano").asLong();
  }

  boolean failed() {
    return is(json.path("status").path("code"), 2, "STATUS_CODE_ERROR");
  }

  /** Whether this is a call that evidently lasted until the other span had served it. */
  boolean waitedFor(OtlpSpan served) {
    return is(json.path("kind"), 3, "SPAN_KIND_CLIENT")
        && is(served.json.path("kind"), 2, "SPAN_KIND_SERVER")
        && !failed()
        && end() - start() >= served.end() - served.start();
  }

  /** The attributes of a resource, span or span event, without those that are lists or maps. */
  static Map<String, Object> attributes(JsonNode owner) {
    Map<String, Object> attributes = new LinkedHashMap<>();
    for (JsonNode attribute : owner.path("attributes")) {
      String key = attribute.path("key").asText();
      attribute
          .path("value")
          .forEachEntry(
              (type, value) -> {
                switch (type) {
                  case "intValue" -> attributes.put(key, value.asLong());
                  case "boolValue" -> attributes.put(key, value.asBoolean());
                  case "stringValue", "doubleValue" -> attributes.put(key, value.asText());
                  default -> {}
                }
              });
    }
    return attributes;
  }

  private static String id(JsonNode owner, String key) {
    return (owner.path("traceId").asText() + "/" + owner.path(key).asText())
        .toLowerCase(Locale.ROOT);
  }

  private static boolean is(JsonNode value, int number, String name) {
    return value.asInt() == number || value.asText().equals(name);
  }
}
