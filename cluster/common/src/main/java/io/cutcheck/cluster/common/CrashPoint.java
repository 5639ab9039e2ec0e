package io.cutcheck.cluster.common;

import java.util.Locale;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;

/**
 * The steps at which a fault test can have a node die. {@code CUTCHECK_CRASH_AT=upload_recorded}
 * halts it the first time that it gets there, and {@code upload_recorded:3} the third time.
 */
public enum CrashPoint {
  UPLOAD_RECEIVED,
  UPLOAD_VALIDATED,
  UPLOAD_KEPT,
  UPLOAD_REPLICATED,
  UPLOAD_RECORDED,
  COPY_KEPT,
  JOB_STARTED,
  VERDICT_DECIDED,
  VERDICT_REPLICATED,
  VERDICT_RECORDED,
  CHECKPOINT_REPLICATED,
  CHECKPOINT_RECORDED,
  UPGRADE_CHECKED,
  UPGRADE_LOCKING,
  UPGRADE_LOCKED,
  UPGRADE_IMPORTED,
  UPGRADE_STORED,
  UPGRADE_SEALED,
  UPGRADE_MARKING,
  UPGRADE_MARKED,
  UPGRADE_CONFIRMED;

  /** What {@code kill -9} would give. */
  private static final int EXIT_CODE = 137;

  private final AtomicLong visitsLeft = new AtomicLong();

  /** Takes {@code POINT[:VISIT]}. */
  public static void arm(String setting) {
    String[] parts = setting.split(":", 2);
    String name = parts[0].toUpperCase(Locale.ROOT);
    Stream.of(values())
        .filter(point -> point.name().equals(name))
        .findAny()
        .orElseThrow(() -> new IllegalArgumentException("no crash point " + parts[0]))
        .visitsLeft
        .set(parts.length > 1 ? Long.parseLong(parts[1]) : 1);
  }

  public void reach() {
    if (visitsLeft.decrementAndGet() == 0) {
      System.err.println("halting at the crash point " + name().toLowerCase(Locale.ROOT));
      Runtime.getRuntime().halt(EXIT_CODE);
    }
  }
}
