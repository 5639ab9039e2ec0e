package io.cutcheck.importer;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.InvalidProtocolBufferException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.regex.Pattern;

/**
 * Decodes one input of OTLP in any of its forms, told apart by content. The layers are, from the
 * outside: compression, the Collector's length before each request, compression of that request,
 * and JSON or protobuf. Each but the last may be left out.
 */
final class OtlpDecoder {
  private static final Pattern JSON_START =
      Pattern.compile("\\s*(\\[\\s*)?(\\{\\s*[\"}].*)?", Pattern.DOTALL);
  private static final int SNIFFED_BYTES = 256;

  private final String source;
  private final ImportDoubts doubts;
  private final Decompressor decompressor;
  private final SpanReader spans;
  private final OtlpProtobufDecoder protobuf;
  private final OtlpJsonDecoder json;

  private OtlpDecoder(String source, OtlpLimits limits, SpanCounts counts, ImportDoubts doubts) {
    this.source = source;
    this.doubts = doubts;
    decompressor = new Decompressor(source, limits.bytes());
    spans = new SpanReader(source, doubts);
    protobuf = new OtlpProtobufDecoder(source, limits, spans);
    json = new OtlpJsonDecoder(source, limits, spans, counts, doubts);
  }

  static List<OtlpSpan> decode(
      String source, byte[] input, OtlpLimits limits, SpanCounts counts, ImportDoubts doubts)
      throws ImportException, IOException {
    OtlpDecoder decoder = new OtlpDecoder(source, limits, counts, doubts);
    byte[] bytes = decoder.decompressor.decompress(input);
    // No request is so long that its length would start with a line feed.
    if (bytes.length > 0
        && bytes[0] >= 0
        && bytes[0] < OtlpProtobufDecoder.FIRST_BYTE
        && !startsAsJson(bytes)) {
      decoder.decodeFrames(ByteBuffer.wrap(bytes));
    } else {
      decoder.decodeRequests(bytes);
    }
    // A listener may be sent an empty export, but a file was meant to have something.
    if (limits.equals(OtlpLimits.FILE)
        && decoder.spans.all().isEmpty()
        && !decoder.json.hasOtherSignals()) {
      doubts.add(
          DoubtKind.LOST_EVENTS,
          source
              + " has no span, as when its process has not flushed or a store has not found its"
              + " trace, so the run is not sealed");
    }
    return decoder.spans.all();
  }

  private void decodeFrames(ByteBuffer rest) throws ImportException, IOException {
    boolean hasHole = false;
    while (rest.hasRemaining()) {
      int at = rest.position();
      int length = rest.remaining() < Integer.BYTES ? -1 : rest.getInt();
      if (length < 0 || length > rest.remaining()) {
        throw new ImportException(
            "%s: the request at byte %d is shorter than its length says; the file is cut off, or is no OTLP"
                .formatted(source, at));
      }
      byte[] frame = new byte[length];
      rest.get(frame);
      hasHole |= length == 0;
      if (length > 0) {
        decodeRequests(decompressor.decompress(frame));
      }
    }
    if (hasHole) {
      doubts.add(
          DoubtKind.LOST_EVENTS,
          source
              + " has a stretch of zero bytes, as when its machine has lost power, so the run is"
              + " not sealed");
    }
  }

  private void decodeRequests(byte[] bytes) throws ImportException, IOException {
    // A protobuf request starts with the byte of a line feed, so JSON may start as it does.
    if (bytes.length > 0 && bytes[0] == OtlpProtobufDecoder.FIRST_BYTE) {
      try {
        protobuf.decode(bytes);
        return;
      } catch (InvalidProtocolBufferException e) {
        if (!startsAsJson(bytes)) {
          throw new ImportException(source + ": not OTLP traces in protobuf: " + e.getMessage());
        }
      }
    }
    json.decode(LosslessText.of(bytes));
  }

  private static boolean startsAsJson(byte[] bytes) {
    String start = new String(bytes, 0, Math.min(bytes.length, SNIFFED_BYTES), UTF_8);
    return JSON_START.matcher(start).matches();
  }
}
