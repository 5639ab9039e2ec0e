package io.cutcheck.trace.compression;

import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import org.apache.commons.compress.compressors.gzip.GzipCompressorInputStream;

/** Reads gzip. The JDK's own reader ignores whatever follows a member, even one that is cut off. */
public final class Gzip {
  private Gzip() {}

  /** All members, end to end. Reading fails at anything else. */
  public static InputStream open(InputStream compressed) throws IOException {
    return GzipCompressorInputStream.builder()
        .setInputStream(compressed)
        .setDecompressConcatenated(true)
        .get();
  }

  /** The same, but zeros may follow the last member, as bsdtar writes them to a pipe. */
  public static InputStream openPadded(BufferedInputStream compressed) throws IOException {
    return GzipCompressorInputStream.builder()
        .setInputStream(compressed)
        .setDecompressConcatenated(true)
        .setOnMemberEnd(_ -> skipPadding(compressed))
        .get();
  }

  private static void skipPadding(BufferedInputStream in) throws IOException {
    in.mark(1);
    int next = in.read();
    if (next != 0) {
      in.reset();
      return;
    }
    while (next == 0) {
      next = in.read();
    }
    if (next > 0) {
      throw new IOException("there are zeros between gzip members");
    }
  }
}
