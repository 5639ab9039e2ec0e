package io.cutcheck.importer;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.UnknownFieldSet;
import com.google.protobuf.WireFormat;
import io.opentelemetry.proto.collector.trace.v1.ExportTraceServiceRequest;
import io.opentelemetry.proto.trace.v1.ResourceSpans;
import io.opentelemetry.proto.trace.v1.ScopeSpans;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;

/** Decodes OTLP's protobuf encoding, with OpenTelemetry's own protocol classes. */
final class OtlpProtobufDecoder {
  /** A request starts with the tag of its only field. */
  static final byte FIRST_BYTE = 0x0A;

  /** Where OTLP had its spans for a while before 1.0, in the same form. */
  private static final int OLDER_SCOPES = 1000;

  /** As deep as protobuf's own parser goes. */
  private static final int DEEPEST = 100;

  private final String source;
  private final OtlpLimits limits;
  private final SpanReader spans;
  private long fields;

  OtlpProtobufDecoder(String source, OtlpLimits limits, SpanReader spans) {
    this.source = source;
    this.limits = limits;
    this.spans = spans;
  }

  /** Adds no span unless all of the request can be parsed. */
  void decode(byte[] request) throws IOException, ImportException {
    countFields(
        CodedInputStream.newInstance(request), ExportTraceServiceRequest.getDescriptor(), 0);
    List<ResourceSpans> resources = new ArrayList<>();
    for (ResourceSpans resource :
        ExportTraceServiceRequest.parseFrom(request).getResourceSpansList()) {
      resources.add(resource.getScopeSpansCount() == 0 ? withOlderScopes(resource) : resource);
    }
    for (ResourceSpans resource : resources) {
      spans.add(resource, id -> HexFormat.of().formatHex(id.toByteArray()));
    }
  }

  private ResourceSpans withOlderScopes(ResourceSpans resource)
      throws IOException, ImportException {
    UnknownFieldSet unknown = resource.getUnknownFields();
    if (unknown.asMap().keySet().stream().anyMatch(number -> number != OLDER_SCOPES)) {
      throw new ImportException(
          "%s: its spans are in none of OTLP's fields of ResourceSpans, but in %s"
              .formatted(source, unknown.asMap().keySet()));
    }
    ResourceSpans.Builder current = resource.toBuilder();
    for (ByteString scope : unknown.getField(OLDER_SCOPES).getLengthDelimitedList()) {
      countFields(scope.newCodedInput(), ScopeSpans.getDescriptor(), 0);
      current.addScopeSpans(ScopeSpans.parseFrom(scope));
    }
    return current.build();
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
}
