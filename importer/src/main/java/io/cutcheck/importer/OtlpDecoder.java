package io.cutcheck.importer;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdException;
import com.github.luben.zstd.ZstdInputStream;
import com.google.protobuf.InvalidProtocolBufferException;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.regex.Pattern;
import org.apache.commons.compress.compressors.gzip.GzipCompressorInputStream;

/** Decodes OTLP in any of its forms, told apart by content: JSON or protobuf, compressed or not. */
final class OtlpDecoder {
  private static final byte[] GZIP_MAGIC = {0x1F, (byte) 0x8B};
  private static final byte[] ZSTD_MAGIC = {0x28, (byte) 0xB5, 0x2F, (byte) 0xFD};
  private static final Pattern JSON_START =
      Pattern.compile("\\s*(\\{\\s*[\"}].*)?", Pattern.DOTALL);
  private static final int SNIFFED_BYTES = 256;

  private OtlpDecoder() {}

  static List<OtlpSpan> decode(String source, byte[] input, OtlpLimits limits)
      throws ImportException, IOException {
    byte[] bytes = decompress(source, input, limits.bytes());
    // A protobuf request starts with the byte of a line feed, so JSON may start as it does.
    if (bytes.length > 0 && bytes[0] <= OtlpProtobufDecoder.FIRST_BYTE && bytes[0] >= 0) {
      try {
        return new OtlpProtobufDecoder(source, limits).decode(bytes);
      } catch (InvalidProtocolBufferException e) {
        String start = new String(bytes, 0, Math.min(bytes.length, SNIFFED_BYTES), UTF_8);
        if (!JSON_START.matcher(start).matches()) {
          throw new ImportException(source + ": not OTLP traces in protobuf: " + e.getMessage());
        }
      }
    }
    return OtlpJsonDecoder.decode(
        source, LosslessText.of(bytes).replaceFirst("\\A\uFEFF", ""), limits);
  }

  private static byte[] decompress(String source, byte[] input, int maxBytes)
      throws ImportException {
    boolean gzip = startsWith(input, GZIP_MAGIC);
    if (!gzip && !startsWith(input, ZSTD_MAGIC)) {
      return input;
    }
    try (InputStream in = gzip ? gzipMembers(input) : zstdFrames(input)) {
      byte[] bytes = in.readNBytes(maxBytes);
      if (in.read() >= 0) {
        throw new ImportException(source + ": over " + maxBytes + " bytes when decompressed");
      }
      return bytes;
    } catch (IOException e) {
      String why = Objects.toString(e.getMessage(), "it is cut off");
      throw new ImportException(source + ": can't be decompressed: " + why);
    }
  }

  /** The JDK's own reader ignores whatever follows a member, unless that begins as one. */
  private static InputStream gzipMembers(byte[] input) throws IOException {
    return GzipCompressorInputStream.builder()
        .setInputStream(new ByteArrayInputStream(input))
        .setDecompressConcatenated(true)
        .get();
  }

  /** The library's stream takes a later frame that is cut off for a clean end. */
  private static InputStream zstdFrames(byte[] input) throws IOException {
    try {
      for (int at = 0; at < input.length; ) {
        at += (int) Zstd.findFrameCompressedSize(input, at);
      }
    } catch (ZstdException e) {
      throw new IOException("it is damaged or cut off", e);
    }
    return new ZstdInputStream(new ByteArrayInputStream(input));
  }

  private static boolean startsWith(byte[] bytes, byte[] prefix) {
    return bytes.length >= prefix.length
        && Arrays.equals(bytes, 0, prefix.length, prefix, 0, prefix.length);
  }
}
