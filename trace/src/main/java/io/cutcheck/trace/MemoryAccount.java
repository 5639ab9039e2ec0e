package io.cutcheck.trace;

/**
 * Counts the memory that a run needs while it is read. The prices are fixed, and near the truth at
 * the reader's peak, so the count depends on the logs' content alone.
 */
final class MemoryAccount {
  static final int EVENT = 24;
  static final int MESSAGE_END = 40;
  static final int VALUE = 16;
  static final int MAP_CHANGE = 24;
  static final int OVERSIZED_TIMESTAMP = 160;
  static final int NAME = 512;
  static final int STRING = 128;
  static final int TEXT_BYTE = 3;

  private final long limit;
  private long left;

  MemoryAccount(long limit) {
    this.limit = limit;
    this.left = limit;
  }

  void spend(long bytes) {
    left -= bytes;
    if (left < 0) {
      throw BadLogException.tooLarge(
          "too many messages, values or names", "on a run's bytes of memory", limit);
    }
  }
}
