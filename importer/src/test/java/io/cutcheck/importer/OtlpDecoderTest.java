package io.cutcheck.importer;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.github.luben.zstd.Zstd;
import com.google.protobuf.ByteString;
import io.opentelemetry.proto.collector.trace.v1.ExportTraceServiceRequest;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.Test;

class OtlpDecoderTest {
  private static final OtlpLimits LIMIT = new OtlpLimits(1_000, 1_000);

  /** The lengths include the one at which a protobuf request starts as JSON might, with "\n{". */
  @Test
  void everyFormOfARequestGivesTheSameSpans() throws Exception {
    for (int length = 1; length < 150; length++) {
      String name = "x".repeat(length);
      byte[] json =
          """

          {"resourceSpans":[{"scopeSpans":[{"spans":[
            {"traceId":"AB","spanId":"0C","name":"%s","endTimeUnixNano":"7"}]}]}]}
          """
              .formatted(name)
              .getBytes(UTF_8);
      List<OtlpSpan> expected = decode(json);
      assertThat(expected).extracting(OtlpSpan::id).containsExactly("ab/0c");
      byte[] proto = protobuf(name);
      byte[] framed = ByteBuffer.allocate(4 + proto.length).putInt(proto.length).put(proto).array();
      for (byte[] form : List.of(proto, framed, gzip(proto), gzip(json), Zstd.compress(framed))) {
        assertThat(decode(form)).isEqualTo(expected);
      }
    }
  }

  @Test
  void damagedAndOversizedInputIsRefused() throws Exception {
    byte[] proto = protobuf("work");
    assertThatThrownBy(() -> decode(Arrays.copyOf(proto, 12)))
        .hasMessageStartingWith("in: not OTLP traces in protobuf");
    assertThatThrownBy(() -> decode(Arrays.copyOf(gzip(proto), 20)))
        .hasMessageStartingWith("in: can't be decompressed");
    assertThatThrownBy(() -> decode(gzip(new byte[LIMIT.bytes() + 1])))
        .hasMessageContaining("over 1000 bytes");
  }

  @Test
  void soIsDamageAfterTheFirstCompressedPart() throws Exception {
    byte[] proto = protobuf("work");
    for (byte[] part : List.of(gzip(proto), Zstd.compress(proto))) {
      byte[] two = ByteBuffer.allocate(2 * part.length).put(part).put(part).array();
      assertThat(decode(two)).hasSize(2);
      for (int length = part.length + 1; length < two.length; length++) {
        byte[] cutOff = Arrays.copyOf(two, length);
        assertThatThrownBy(() -> decode(cutOff))
            .hasMessageStartingWith("in: can't be decompressed");
      }
      two[part.length] = 0;
      assertThatThrownBy(() -> decode(two)).hasMessageStartingWith("in: can't be decompressed");
    }
  }

  private static List<OtlpSpan> decode(byte[] input) throws Exception {
    return OtlpDecoder.decode("in", input, LIMIT, new SpanCounts(), new ImportDoubts());
  }

  private static byte[] protobuf(String name) {
    ExportTraceServiceRequest.Builder request = ExportTraceServiceRequest.newBuilder();
    request
        .addResourceSpansBuilder()
        .addScopeSpansBuilder()
        .addSpansBuilder()
        .setTraceId(ByteString.fromHex("ab"))
        .setSpanId(ByteString.fromHex("0c"))
        .setName(name)
        .setEndTimeUnixNano(7);
    return request.build().toByteArray();
  }

  private static byte[] gzip(byte[] bytes) throws IOException {
    ByteArrayOutputStream out = new ByteArrayOutputStream();
    try (OutputStream gzip = new GZIPOutputStream(out)) {
      gzip.write(bytes);
    }
    return out.toByteArray();
  }
}
