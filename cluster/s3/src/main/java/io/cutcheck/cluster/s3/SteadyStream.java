package io.cutcheck.cluster.s3;

import io.cutcheck.cluster.common.Unavailable;
import java.io.IOException;
import java.io.InputStream;
import java.time.Duration;
import java.util.function.LongSupplier;

/**
 * An answer's body, which fails if it only trickles: a socket's timeout starts anew with each byte.
 * Only the time spent waiting for the service counts, and not that of a slow reader.
 */
final class SteadyStream extends InputStream {
  private static final long GRACE_NANOS = Duration.ofSeconds(30).toNanos();

  /** That is 32 KiB a second. */
  private static final long NANOS_A_BYTE = 30_000;

  private final InputStream in;
  private final LongSupplier nanoTime;
  private long nanosLeft = GRACE_NANOS;
  private long bytesRead;
  private boolean broken;

  SteadyStream(InputStream in, LongSupplier nanoTime) {
    this.in = in;
    this.nanoTime = nanoTime;
  }

  long bytesRead() {
    return bytesRead;
  }

  /** Fails if a read has. */
  void requireUnbroken() throws Unavailable {
    if (broken) {
      throw new Unavailable("the object store's answer broke off, or came too slowly");
    }
  }

  @Override
  public int read() throws IOException {
    byte[] one = new byte[1];
    return read(one, 0, 1) < 0 ? -1 : one[0] & 0xff;
  }

  @Override
  public int read(byte[] bytes, int offset, int length) throws IOException {
    long start = nanoTime.getAsLong();
    requireUnbroken();
    broken = true;
    int count = in.read(bytes, offset, length);
    bytesRead += Math.max(0, count);
    long earned = Math.max(0, count) * NANOS_A_BYTE - (nanoTime.getAsLong() - start);
    nanosLeft = Math.min(GRACE_NANOS, nanosLeft + earned);
    if (nanosLeft < 0) {
      throw new Unavailable("the object store sends too slowly");
    }
    broken = false;
    return count;
  }
}
