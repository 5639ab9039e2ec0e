package io.cutcheck.trace;

/**
 * Mentions of message ids, each with a payload, in partitions by hash. One partition fits the
 * processor's cache, so matching ids costs no trips to main memory.
 *
 * <p>A mention is three longs: the id's {@link MessageIds key}, and the payload.
 */
final class IdList {
  static final int PARTITIONS = 64;
  static final int WIDTH = 3;

  private final LongBlocks[] partitions = new LongBlocks[PARTITIONS];

  IdList() {
    for (int i = 0; i < PARTITIONS; i++) {
      partitions[i] = new LongBlocks();
    }
  }

  void add(long head, long tail, long payload) {
    LongBlocks partition = partitions[(int) (MessageIds.hash(head, tail) >>> 58)];
    partition.add(head);
    partition.add(tail);
    partition.add(payload);
  }

  /** The partition's mentions, in the order in which they were added. */
  LongBlocks partition(int number) {
    return partitions[number];
  }
}
