package io.cutcheck.importer;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdException;
import com.github.luben.zstd.ZstdInputStream;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.HexFormat;
import java.util.Map;
import java.util.Objects;
import org.apache.commons.compress.archivers.tar.TarArchiveInputStream;
import org.apache.commons.compress.compressors.gzip.GzipCompressorInputStream;

/** Decompresses the parts of one input, told by their content, within one limit for them all. */
public final class Decompressor {
  /** By their first bytes. */
  private static final Map<String, String> OTHER_PACKINGS =
      Map.of(
          "504b0304", "a zip archive",
          "fd377a58", "compressed with xz",
          "04224d18", "compressed with lz4",
          "ff060000", "compressed with snappy",
          "425a6839", "compressed with bzip2");

  private final String source;
  private final int maxBytes;
  private int bytesLeft;

  public Decompressor(String source, int maxBytes) {
    this.source = source;
    this.maxBytes = maxBytes;
    this.bytesLeft = maxBytes;
  }

  /** Returns what is not compressed as it is. */
  public byte[] decompress(byte[] input) throws ImportException {
    String start = HexFormat.of().formatHex(input, 0, Math.min(input.length, Integer.BYTES));
    if (OTHER_PACKINGS.containsKey(start)) {
      throw new ImportException(
          "%s: it is %s; unpack it, or use gzip or zstd"
              .formatted(source, OTHER_PACKINGS.get(start)));
    }
    boolean gzip = start.startsWith("1f8b");
    // pzstd starts with a skippable frame.
    boolean zstd = start.equals("28b52ffd") || start.startsWith("5") && start.endsWith("2a4d18");
    byte[] plain = gzip || zstd ? inflate(input, gzip) : input;
    if (TarArchiveInputStream.matches(plain, plain.length)) {
      throw new ImportException(source + ": it is a tar; unpack it, and name its folder");
    }
    return plain;
  }

  private byte[] inflate(byte[] input, boolean gzip) throws ImportException {
    try (InputStream in = gzip ? gzipMembers(input) : zstdFrames(input)) {
      byte[] bytes = in.readNBytes(bytesLeft);
      if (in.read() >= 0) {
        throw new ImportException(source + ": over " + maxBytes + " bytes when decompressed");
      }
      bytesLeft -= bytes.length;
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
}
