package io.cutcheck.cluster.store.scratch;

import java.io.OutputStream;
import java.util.zip.CRC32;
import java.util.zip.CRC32C;
import java.util.zip.CheckedOutputStream;

/**
 * Computes a 64-bit checksum of what is written through it: two CRCs with different polynomials,
 * which processors compute some ten times as fast as SHA-256. It detects accidental damage, and is
 * never used as a name.
 */
final class ChecksumOutputStream extends CheckedOutputStream {
  private final CheckedOutputStream high;

  ChecksumOutputStream(OutputStream out) {
    this(new CheckedOutputStream(out, new CRC32C()));
  }

  private ChecksumOutputStream(CheckedOutputStream high) {
    super(high, new CRC32());
    this.high = high;
  }

  long checksum() {
    return high.getChecksum().getValue() << 32 | getChecksum().getValue();
  }
}
