package io.cutcheck.importer;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;

/**
 * One OpenTelemetry span, from either encoding. An id is the trace's id and the span's, in hex.
 * Times are in nanoseconds. Attributes that are lists or maps are left out.
 *
 * @param parent null for a root
 * @param cutShort whether its SDK says that it has dropped events or attributes
 */
record OtlpSpan(
    SpanOrigin origin,
    String id,
    String parent,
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
  private static final int GRPC_CANCELLED = 1;
  private static final int GRPC_DEADLINE_EXCEEDED = 4;
  private static final int HTTP_ACCEPTED = 202;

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
          resource.containsKey("service.instance.id")
              ? Stream.of("service.instance.id")
              : Stream.of("host.name", "process.pid");
      String process =
          keys.map(resource::get)
              .filter(Objects::nonNull)
              .map(part -> "@" + part)
              .reduce(service, String::concat);
      return new SpanOrigin(process, service, scope, resource);
    }

    /** Whether two instances would have different names. In containers, all may have one pid. */
    boolean namesItsInstance() {
      return resource.containsKey("service.instance.id")
          || resource.containsKey("process.pid") && resource.containsKey("host.name");
    }
  }

  /** Null if there is no span id. */
  static String id(String traceId, String spanId) {
    return spanId.isEmpty() ? null : traceId + "/" + spanId;
  }

  String process() {
    return origin.process();
  }

  /** The ids of the spans that this one refers to: its parent, and those it links to. */
  List<String> causes() {
    return Stream.concat(Stream.ofNullable(parent), links.stream()).distinct().toList();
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
        && !leftEarly();
  }

  /** Whether the call was cancelled, timed out, or was only told that its request is accepted. */
  private boolean leftEarly() {
    return has("rpc.grpc.status_code", GRPC_CANCELLED)
        || has("rpc.grpc.status_code", GRPC_DEADLINE_EXCEEDED)
        || has("http.response.status_code", HTTP_ACCEPTED)
        || has("http.status_code", HTTP_ACCEPTED);
  }

  private boolean has(String attribute, int value) {
    return Integer.toString(value).equals(String.valueOf(attributes.get(attribute)));
  }

  /** Whether the span records a response, which a call that was abandoned does not. */
  boolean gotResponse() {
    return attributes.containsKey("http.response.status_code")
        || attributes.containsKey("http.status_code")
        || has("rpc.grpc.status_code", 0);
  }
}
