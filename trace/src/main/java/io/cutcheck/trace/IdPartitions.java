package io.cutcheck.trace;

/**
 * Mentions of message ids, each with a payload, in partitions by hash. One partition fits the
 * processor's cache, so matching ids costs no trips to main memory.
 *
 * <p>A mention is three longs: the id's {@link MessageIds key}, and the payload.
 */
final class IdPartitions {
  static final int PARTITIONS = 64;
  static final int WIDTH = 3;

  private final LongBlockList[] partitions = new LongBlockList[PARTITIONS];

  IdPartitions() {
    for (int i = 0; i < PARTITIONS; i++) {
      partitions[i] = new LongBlockList();
    }
  }

  void add(long head, long tail, long payload) {
    LongBlockList partition = partitions[(int) (MessageIds.hash(head, tail) >>> 58)];
    partition.add(head);
    partition.add(tail);
    partition.add(payload);
  }

  /** The partition's mentions, in the order in which they were added. */
  LongBlockList partition(int number) {
    return partitions[number];
  }
}
