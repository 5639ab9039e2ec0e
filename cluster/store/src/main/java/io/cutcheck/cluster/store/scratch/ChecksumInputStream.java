package io.cutcheck.cluster.store.scratch;

import io.cutcheck.cluster.common.Sha256;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.zip.CRC32;
import java.util.zip.CRC32C;
import java.util.zip.CheckedInputStream;

/**
 * Computes a 64-bit checksum of what is read through it: two CRCs with different polynomials, which
 * processors compute some ten times as fast as SHA-256. It detects accidental damage, and is never
 * used as a name.
 */
final class ChecksumInputStream extends InputStream {
  private final CRC32C high = new CRC32C();
  private final CRC32 low = new CRC32();
  private final InputStream in;

  ChecksumInputStream(InputStream in) {
    this.in = new CheckedInputStream(new CheckedInputStream(in, high), low);
  }

  @Override
  public int read() throws IOException {
    var one = new byte[1];
    return read(one, 0, 1) < 0 ? -1 : one[0] & 0xff;
  }

  @Override
  public int read(byte[] buffer, int from, int length) throws IOException {
    return in.read(buffer, from, length);
  }

  long checksum() {
    return of(high, low);
  }

  static long of(byte[] bytes) {
    var high = new CRC32C();
    var low = new CRC32();
    high.update(bytes);
    low.update(bytes);
    return of(high, low);
  }

  static long of(CRC32C high, CRC32 low) {
    return high.getValue() << 32 | low.getValue();
  }

  /** Whether the file has this size and this checksum now. */
  static boolean matches(Path file, long bytes, long checksum) throws IOException {
    try (InputStream in = Files.newInputStream(file)) {
      var checked = new ChecksumInputStream(in);
      return Sha256.copyUnhashed(checked, OutputStream.nullOutputStream(), Long.MAX_VALUE) == bytes
          && checked.checksum() == checksum;
    }
  }
}
