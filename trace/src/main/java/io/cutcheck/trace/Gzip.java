package io.cutcheck.trace;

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
}
