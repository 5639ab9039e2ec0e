package io.cutcheck.cluster.search;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.zip.CRC32C;

/**
 * Adds a checksum to a unit, an outcome or a result that goes over the network, since a changed bit
 * could hide a witness.
 */
public final class Checksummed {
  public static final int MOST_BYTES = 64 << 20;

  private Checksummed() {}

  public static byte[] wrap(byte[] content) {
    return ByteBuffer.allocate(content.length + Integer.BYTES)
        .put(content)
        .putInt(checksum(content))
        .array();
  }

  public static byte[] unwrap(byte[] wrapped) throws IOException {
    int length = wrapped.length - Integer.BYTES;
    byte[] content = Arrays.copyOf(wrapped, Math.max(0, length));
    if (length < 0 || ByteBuffer.wrap(wrapped).getInt(length) != checksum(content)) {
      throw new IOException("a body was damaged on the way");
    }
    return content;
  }

  private static int checksum(byte[] content) {
    CRC32C checksum = new CRC32C();
    checksum.update(content);
    return (int) checksum.getValue();
  }
}
