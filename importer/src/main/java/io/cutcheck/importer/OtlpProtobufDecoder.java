package io.cutcheck.importer;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.WireFormat;
import io.cutcheck.importer.OtlpSpan.SpanEvent;
import io.cutcheck.importer.OtlpSpan.SpanOrigin;
import io.cutcheck.importer.OtlpSpan.SpanRole;
import io.opentelemetry.proto.collector.trace.v1.ExportTraceServiceRequest;
import io.opentelemetry.proto.common.v1.AnyValue;
import io.opentelemetry.proto.common.v1.KeyValue;
import io.opentelemetry.proto.trace.v1.ResourceSpans;
import io.opentelemetry.proto.trace.v1.ScopeSpans;
import io.opentelemetry.proto.trace.v1.Span;
import io.opentelemetry.proto.trace.v1.Status;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** Decodes OTLP's protobuf encoding, with OpenTelemetry's own protocol classes. */
final class OtlpProtobufDecoder {
  /** A request starts with the tag of its only field. */
  static final byte FIRST_BYTE = 0x0A;

  /** As deep as protobuf's own parser goes. */
  private static final int DEEPEST = 100;

  private final String source;
  private final OtlpLimits limits;
  private long fields;

  OtlpProtobufDecoder(String source, OtlpLimits limits) {
    this.source = source;
    this.limits = limits;
  }

  /** Decodes one request, or several that each follow their length, as the Collector saves them. */
  List<OtlpSpan> decode(byte[] bytes) throws IOException, ImportException {
    List<OtlpSpan> spans = new ArrayList<>();
    ByteBuffer rest = ByteBuffer.wrap(bytes);
    if (bytes[0] == FIRST_BYTE) {
      addSpans(rest, spans);
      return spans;
    }
    while (rest.hasRemaining()) {
      int length = rest.remaining() < Integer.BYTES ? -1 : rest.getInt();
      if (length < 0 || length > rest.remaining()) {
        throw new InvalidProtocolBufferException("a request is shorter than its length says");
      }
      addSpans(rest.slice(rest.position(), length), spans);
      rest.position(rest.position() + length);
    }
    return spans;
  }

  /** Walks a message without building it. */
  private void countFields(CodedInputStream in, Descriptor type, int depth)
      throws IOException, ImportException {
    for (int tag; (tag = in.readTag()) != 0; ) {
      if (++fields > limits.fields()) {
        throw limits.tooManyFields(source);
      }
      int wireType = WireFormat.getTagWireType(tag);
      if (depth > DEEPEST
          || wireType == WireFormat.WIRETYPE_START_GROUP
          || wireType == WireFormat.WIRETYPE_END_GROUP) {
        throw new InvalidProtocolBufferException("it has groups, or is nested too deeply");
      }
      FieldDescriptor field = type.findFieldByNumber(WireFormat.getTagFieldNumber(tag));
      if (wireType == WireFormat.WIRETYPE_LENGTH_DELIMITED
          && field != null
          && field.getType() == FieldDescriptor.Type.MESSAGE) {
        int outer = in.pushLimit(in.readRawVarint32());
        countFields(in, field.getMessageType(), depth + 1);
        in.popLimit(outer);
      } else {
        in.skipField(tag);
      }
    }
  }

  private void addSpans(ByteBuffer request, List<OtlpSpan> spans)
      throws IOException, ImportException {
    countFields(
        CodedInputStream.newInstance(request), ExportTraceServiceRequest.getDescriptor(), 0);
    for (ResourceSpans resource :
        ExportTraceServiceRequest.parseFrom(request).getResourceSpansList()) {
      if (resource.getScopeSpansCount() == 0 && !resource.getUnknownFields().asMap().isEmpty()) {
        throw new ImportException(
            source + ": its spans are in no field of OTLP 1; use a newer exporter");
      }
      Map<String, Object> about = attributes(resource.getResource().getAttributesList());
      // Lists and the like make no variables, but tell instances apart.
      for (KeyValue pair : resource.getResource().getAttributesList()) {
        AnyValue value = pair.getValue();
        if (value.hasArrayValue() || value.hasKvlistValue() || value.hasBytesValue()) {
          about.putIfAbsent(pair.getKey(), HexFormat.of().formatHex(value.toByteArray()));
        }
      }
      for (ScopeSpans scope : resource.getScopeSpansList()) {
        SpanOrigin origin = SpanOrigin.of(about, scope.getScope().getName());
        scope.getSpansList().forEach(span -> spans.add(span(origin, span)));
      }
    }
  }

  private static OtlpSpan span(SpanOrigin origin, Span span) {
    return new OtlpSpan(
        origin,
        id(span.getTraceId(), span.getSpanId()),
        id(span.getTraceId(), span.getParentSpanId()),
        span.getLinksList().stream()
            .map(link -> id(link.getTraceId(), link.getSpanId()))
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
        span.getStatus().getCode() == Status.StatusCode.STATUS_CODE_ERROR,
        attributes(span.getAttributesList()),
        span.getEventsList().stream().map(OtlpProtobufDecoder::event).toList(),
        span.getDroppedEventsCount() != 0
            || span.getDroppedAttributesCount() != 0
            || span.getEventsList().stream().anyMatch(it -> it.getDroppedAttributesCount() != 0));
  }

  private static SpanEvent event(Span.Event event) {
    return new SpanEvent(
        event.getTimeUnixNano(), event.getName(), attributes(event.getAttributesList()));
  }

  private static Map<String, Object> attributes(List<KeyValue> pairs) {
    Map<String, Object> attributes = new LinkedHashMap<>();
    for (KeyValue pair : pairs) {
      AnyValue value = pair.getValue();
      switch (value.getValueCase()) {
        case INT_VALUE -> attributes.put(pair.getKey(), value.getIntValue());
        case BOOL_VALUE -> attributes.put(pair.getKey(), value.getBoolValue());
        case STRING_VALUE -> attributes.put(pair.getKey(), value.getStringValue());
        case DOUBLE_VALUE -> attributes.put(pair.getKey(), Double.toString(value.getDoubleValue()));
        default -> {}
      }
    }
    return attributes;
  }

  private static String id(ByteString traceId, ByteString spanId) {
    HexFormat hex = HexFormat.of();
    return OtlpSpan.id(hex.formatHex(traceId.toByteArray()), hex.formatHex(spanId.toByteArray()));
  }
}
