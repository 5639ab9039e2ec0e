package io.cutcheck.importer;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;

/**
 * One OpenTelemetry span, from either encoding. An id is the trace's id and the span's, in hex.
 * Times are in nanoseconds. An attribute is a Long, Double, Boolean or String.
 *
 * @param parent null for a root
 * @param remoteParent whether its parent, if it has one, is in another process
 * @param cutShort whether its SDK says that it has dropped events, links or attributes
 */
record OtlpSpan(
    SpanOrigin origin,
    String id,
    String parent,
    boolean remoteParent,
    List<String> links,
    String name,
    SpanRole role,
    long start,
    long end,
    boolean failed,
    Map<String, Object> attributes,
    List<SpanEvent> events,
    boolean cutShort) {

  private static final int ENTRY_BYTES = 128;

  /** OpenTelemetry's span kind, as far as it decides order. */
  enum SpanRole {
    CLIENT,
    SERVER,
    OTHER
  }

  record SpanEvent(long time, String name, Map<String, Object> attributes) {}

  /** The service instance that recorded a span, and the instrumentation library within it. */
  record SpanOrigin(String process, String service, String scope, Map<String, Object> resource) {
    static SpanOrigin of(Map<String, Object> resource, String scope) {
      String service = resource.getOrDefault("service.name", "unknown_service").toString();
      Stream<String> keys =
          hasInstanceId(resource)
              ? Stream.of("service.instance.id")
              : Stream.of("host.name", "process.pid");
      String process =
          keys.map(resource::get)
              .filter(Objects::nonNull)
              .map(part -> "@" + part)
              .reduce(service, String::concat);
      return new SpanOrigin(process, service, scope, resource);
    }

    private static boolean hasInstanceId(Map<String, Object> resource) {
      return !resource.getOrDefault("service.instance.id", "").equals("");
    }

    SpanOrigin named(String name) {
      return new SpanOrigin(name, service, scope, resource);
    }

    /** Whether two instances would have different names. In containers, all may have one pid. */
    boolean namesItsInstance() {
      return hasInstanceId(resource)
          || resource.containsKey("process.pid") && resource.containsKey("host.name");
    }
  }

  /** Null if there is no span id, for which some exporters write zeros. */
  static String id(String traceId, String spanId) {
    return spanId.chars().allMatch(digit -> digit == '0') ? null : traceId + "/" + spanId;
  }

  OtlpSpan withOrigin(SpanOrigin other) {
    return new OtlpSpan(
        other,
        id,
        parent,
        remoteParent,
        links,
        name,
        role,
        start,
        end,
        failed,
        attributes,
        events,
        cutShort);
  }

  OtlpSpan withIds(String own, String parents) {
    return new OtlpSpan(
        origin,
        own,
        parents,
        remoteParent,
        links,
        name,
        role,
        start,
        end,
        failed,
        attributes,
        events,
        cutShort);
  }

  String process() {
    return origin.process();
  }

  /** Roughly what it takes on the heap, apart from its origin, which spans share. */
  long memoryBytes() {
    return memoryBytes(id + parent + name, attributes)
        + links.stream().mapToLong(link -> memoryBytes(link, Map.of())).sum()
        + events.stream().mapToLong(event -> memoryBytes(event.name(), event.attributes())).sum();
  }

  static long memoryBytes(String text, Map<String, Object> attributes) {
    long bytes = 2 * ENTRY_BYTES + text.length();
    for (var attribute : attributes.entrySet()) {
      bytes += ENTRY_BYTES + attribute.getKey().length() + attribute.getValue().toString().length();
    }
    return bytes;
  }

  long duration() {
    return end - start;
  }

  /** Whether this is a call that may have waited for its answer, and the other span served it. */
  boolean calls(OtlpSpan served) {
    return id.equals(served.parent)
        && role == SpanRole.CLIENT
        && served.role == SpanRole.SERVER
        && !failed
        && CallOutcome.of(attributes) != CallOutcome.LEFT_EARLY;
  }

  /** Whether the span records a response, which a call that was abandoned does not. */
  boolean gotResponse() {
    return CallOutcome.of(attributes) == CallOutcome.ANSWERED;
  }
}
