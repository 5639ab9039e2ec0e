package io.cutcheck.cluster.client;

import java.time.Duration;

/**
 * How long this client's latest uploads took. One that takes many times as long is at a slow node,
 * and is better sent to another. If all nodes are slow, so are the latest, and nothing is sent
 * twice.
 */
final class UploadTimes {
  private static final int TIMES_AS_LONG = 6;
  private static final int LEAST_KNOWN = 4;
  private static final Duration LEAST = Duration.ofSeconds(2);
  private static final long BYTES_A_MILLISECOND = 5_000;

  /** The weight of the earlier uploads, at each new one. */
  private static final double MEMORY = 0.8;

  private long known;
  private double count;
  private double bytes;
  private double nanos;

  synchronized void add(long uploadBytes, Duration took) {
    known++;
    count = MEMORY * count + 1;
    bytes = MEMORY * bytes + Math.max(1, uploadBytes);
    nanos = MEMORY * nanos + took.toNanos();
  }

  /** An upload of unknown length, or without a body, never is. */
  synchronized boolean isOverdue(long uploadBytes, Duration age) {
    return known >= LEAST_KNOWN
        && uploadBytes > 0
        && age.compareTo(LEAST.plusMillis(uploadBytes / BYTES_A_MILLISECOND)) > 0
        && age.toNanos() > TIMES_AS_LONG * nanos * Math.max(1 / count, uploadBytes / bytes);
  }
}
