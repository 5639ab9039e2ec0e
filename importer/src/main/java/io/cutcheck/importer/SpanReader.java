package io.cutcheck.importer;

import static java.util.stream.Collectors.joining;

import com.fasterxml.jackson.databind.node.TextNode;
import com.google.protobuf.ByteString;
import io.cutcheck.importer.OtlpSpan.SpanEvent;
import io.cutcheck.importer.OtlpSpan.SpanOrigin;
import io.cutcheck.importer.OtlpSpan.SpanRole;
import io.opentelemetry.proto.common.v1.AnyValue;
import io.opentelemetry.proto.common.v1.KeyValue;
import io.opentelemetry.proto.trace.v1.ResourceSpans;
import io.opentelemetry.proto.trace.v1.ScopeSpans;
import io.opentelemetry.proto.trace.v1.Span;
import io.opentelemetry.proto.trace.v1.SpanFlags;
import io.opentelemetry.proto.trace.v1.Status.StatusCode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Base64;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import java.util.regex.Pattern;

/** Makes spans of OTLP's messages, from either encoding, and refuses those that make no sense. */
final class SpanReader {
  /** A span that lasts longer has a time that was left unset, or is in another unit. */
  private static final long LONGEST_SPAN = Duration.ofDays(365).toNanos();

  /** A sampler's threshold, or the older p-value, in the trace state. Zero keeps every trace. */
  private static final Pattern SAMPLED = Pattern.compile("(^|,)\\s*ot=([^,]*;)?(th|p):0*[1-9a-f]");

  private final String source;
  private final ImportDoubts doubts;
  private final List<OtlpSpan> spans = new ArrayList<>();

  SpanReader(String source, ImportDoubts doubts) {
    this.source = source;
    this.doubts = doubts;
  }

  List<OtlpSpan> all() {
    return spans;
  }

  /**
   * @param idText how an id's bytes are written
   */
  void add(ResourceSpans resource, Function<ByteString, String> idText) throws ImportException {
    Map<String, Object> about = attributes(resource.getResource().getAttributesList());
    for (ScopeSpans scope : resource.getScopeSpansList()) {
      SpanOrigin origin = SpanOrigin.of(about, scope.getScope().getName());
      for (Span span : scope.getSpansList()) {
        String trace = idText.apply(span.getTraceId());
        String id = OtlpSpan.id(trace, idText.apply(span.getSpanId()));
        if ((id == null ? "has no spanId" : faultOf(span)) instanceof String fault) {
          throw new ImportException(
              "%s: the span \"%.80s\"%s %s"
                  .formatted(source, span.getName(), id == null ? "" : " (" + id + ")", fault));
        }
        spans.add(
            span(
                origin,
                id,
                OtlpSpan.id(trace, idText.apply(span.getParentSpanId())),
                span,
                idText));
      }
    }
  }

  /** Null if there is none. */
  private static String faultOf(Span span) {
    long start = span.getStartTimeUnixNano();
    long end = span.getEndTimeUnixNano();
    if (start < 0
        || end < 0
        || span.getEventsList().stream().anyMatch(it -> it.getTimeUnixNano() < 0)) {
      return "has a %s before 1970 or after 2262, as a time that was never set may be"
          .formatted(
              start < 0 ? "startTimeUnixNano" : end < 0 ? "endTimeUnixNano" : "timeUnixNano");
    }
    if (end == 0) {
      return "has no endTimeUnixNano";
    }
    if (end < start) {
      return "ends before it starts: startTimeUnixNano is %d, and endTimeUnixNano %d"
          .formatted(start, end);
    }
    if (end - start > LONGEST_SPAN) {
      return start == 0
          ? "has no startTimeUnixNano"
          : "lasts over a year: startTimeUnixNano is %d, and endTimeUnixNano %d"
              .formatted(start, end);
    }
    if (span.getStatus().getCode() == StatusCode.UNRECOGNIZED) {
      return "has the status code %d; OTLP has 0, 1 and 2"
          .formatted(span.getStatus().getCodeValue());
    }
    return span.getKind() == Span.SpanKind.UNRECOGNIZED
        ? "has the kind %d; OTLP has 0 to 5".formatted(span.getKindValue())
        : null;
  }

  private OtlpSpan span(
      SpanOrigin origin, String id, String parent, Span span, Function<ByteString, String> idText) {
    Map<String, Object> attributes = attributes(span.getAttributesList());
    if (signOfSampling(span, attributes) instanceof String sign) {
      doubts.add(
          DoubtKind.LOST_EVENTS,
          "by its %s, %s samples its traces, so the run is not sealed; keep them all"
              .formatted(sign, origin.service()));
    }
    if (String.valueOf(attributes.get("@jaeger@warnings")).contains("spans, showing first")) {
      doubts.add(
          DoubtKind.LOST_EVENTS,
          "Jaeger has cut a trace off at its limit on spans, so the run is not sealed");
    }
    StatusCode status = span.getStatus().getCode();
    return new OtlpSpan(
        origin,
        id,
        parent,
        hasRemoteParent(span),
        span.getLinksList().stream()
            .map(
                link ->
                    OtlpSpan.id(idText.apply(link.getTraceId()), idText.apply(link.getSpanId())))
            .filter(Objects::nonNull)
            .toList(),
        span.getName(),
        switch (span.getKind()) {
          case SPAN_KIND_CLIENT -> SpanRole.CLIENT;
          case SPAN_KIND_SERVER -> SpanRole.SERVER;
          default -> SpanRole.OTHER;
        },
        span.getStartTimeUnixNano(),
        span.getEndTimeUnixNano(),
        status == StatusCode.STATUS_CODE_ERROR
            || status == StatusCode.STATUS_CODE_UNSET && CallOutcome.isMarkedAsError(attributes),
        attributes,
        span.getEventsList().stream()
            .map(
                it ->
                    new SpanEvent(
                        it.getTimeUnixNano(), it.getName(), attributes(it.getAttributesList())))
            .toList(),
        span.getDroppedEventsCount() != 0
            || span.getDroppedAttributesCount() != 0
            || span.getDroppedLinksCount() != 0
            || span.getEventsList().stream().anyMatch(it -> it.getDroppedAttributesCount() != 0));
  }

  /** The field that says so, or null. Honeycomb's samplers write a SampleRate. */
  private static String signOfSampling(Span span, Map<String, Object> attributes) {
    if (SAMPLED.matcher(span.getTraceState()).find()) {
      return "traceState";
    }
    if (attributes.get("SampleRate") instanceof Long oneIn && oneIn > 1) {
      return "SampleRate";
    }
    return namesASampler(attributes) ? "sampler.type" : null;
  }

  /** Whether one of Jaeger's clients says that it does not keep every trace. */
  private static boolean namesASampler(Map<String, Object> attributes) {
    return switch (String.valueOf(attributes.get("sampler.type"))) {
      case "ratelimiting", "lowerbound" -> true;
      case "probabilistic" -> !String.valueOf(attributes.get("sampler.param")).matches("1(\\.0*)?");
      default -> false;
    };
  }

  /** Older SDKs set no flags, and then only the kind tells. */
  private static boolean hasRemoteParent(Span span) {
    return (span.getFlags() & SpanFlags.SPAN_FLAGS_CONTEXT_HAS_IS_REMOTE_MASK_VALUE) != 0
        ? (span.getFlags() & SpanFlags.SPAN_FLAGS_CONTEXT_IS_REMOTE_MASK_VALUE) != 0
        : span.getKind() == Span.SpanKind.SPAN_KIND_SERVER
            || span.getKind() == Span.SpanKind.SPAN_KIND_CONSUMER;
  }

  Map<String, Object> attributes(List<KeyValue> pairs) {
    Map<String, Object> attributes = new LinkedHashMap<>();
    for (KeyValue pair : pairs) {
      Object value = value(pair.getValue());
      if (attributes.put(pair.getKey(), value) instanceof Object first && !first.equals(value)) {
        doubts.add(
            DoubtKind.CHANGED_ATTRIBUTES,
            "the attribute \"%.80s\" has two values at once, and only the last is kept"
                .formatted(pair.getKey()));
      }
    }
    return attributes;
  }

  private static Object value(AnyValue value) {
    return switch (value.getValueCase()) {
      case INT_VALUE -> (Object) value.getIntValue();
      case BOOL_VALUE -> value.getBoolValue();
      case DOUBLE_VALUE -> value.getDoubleValue();
      case STRING_VALUE -> value.getStringValue();
      case BYTES_VALUE -> Base64.getEncoder().encodeToString(value.getBytesValue().toByteArray());
      case ARRAY_VALUE ->
          value.getArrayValue().getValuesList().stream()
              .map(SpanReader::json)
              .collect(joining(",", "[", "]"));
      case KVLIST_VALUE ->
          value.getKvlistValue().getValuesList().stream()
              .map(pair -> new TextNode(pair.getKey()) + ":" + json(pair.getValue()))
              .sorted()
              .collect(joining(",", "{", "}"));
      default -> "";
    };
  }

  private static String json(AnyValue value) {
    return switch (value.getValueCase()) {
      case STRING_VALUE, BYTES_VALUE -> new TextNode(value(value).toString()).toString();
      case VALUE_NOT_SET -> "null";
      default -> AttributeVariables.asInteger(value(value)).toString();
    };
  }
}
