package io.cutcheck.trace;

import java.util.concurrent.atomic.AtomicLong;

/**
 * Counts the memory that a run needs while it is read. The prices are fixed, and near the truth at
 * the reader's peak, so the count depends on the logs' content alone. Threads that read one run
 * each have an account, and draw on a common pool.
 */
public final class MemoryAccount {
  public static final int EVENT = 32;
  public static final int MESSAGE_END = 24;
  public static final int VALUE = 12;
  public static final int MAP_CHANGE = 40;
  public static final int OVERSIZED_TIMESTAMP = 160;
  public static final int NAME = 768;
  public static final int STRING = 128;
  public static final int MAP_KEY = 240;
  public static final int TEXT_BYTE = 3;

  private static final int DRAWN_AT_ONCE = 1 << 18;

  private final AtomicLong pool;
  private final long limit;
  private long left;
  private long drawn;

  public MemoryAccount(AtomicLong pool, long limit) {
    this.pool = pool;
    this.limit = limit;
  }

  public void spend(long bytes) {
    left -= bytes;

    if (left < 0) {
      draw();
    }
  }

  /** Requires room for a buffer that is not kept. */
  public void borrow(long bytes) {
    spend(bytes);
    drawn -= bytes;
    pool.addAndGet(bytes);
  }

  public long spent() {
    return drawn - left;
  }

  private void draw() {
    long wanted = DRAWN_AT_ONCE - left;
    long granted = Math.clamp(pool.getAndAdd(-wanted), 0, wanted);
    left += granted;
    drawn += granted;
    if (left < 0) {
      throw BadLogException.tooLarge(
          "too many messages, values or names", "on a run's bytes of memory", limit);
    }
  }
}
