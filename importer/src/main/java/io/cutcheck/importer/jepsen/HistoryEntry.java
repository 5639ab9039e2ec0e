package io.cutcheck.importer.jepsen;

/**
 * One entry of a history: an invocation or a completion. Any part but the type may be null.
 *
 * @param process a Long for a client; anything else is a nemesis
 * @param function its {@code :f}
 * @param key its {@code :key}, which few workloads have
 */
record HistoryEntry(
    long index,
    long time,
    Object process,
    Type type,
    String function,
    Object key,
    Object value,
    Object error) {
  /** In the place of an index or a time. */
  static final long ABSENT = Long.MIN_VALUE;

  enum Type {
    INVOKE("invoke"),
    OK("ok"),
    /** It has not taken effect, and never will. */
    FAIL("fail"),
    /** It may take effect at any time, or never. */
    INFO("info");

    final String word;

    Type(String word) {
      this.word = word;
    }
  }
}
