package io.cutcheck.trace.linking;

import static io.cutcheck.trace.partial.IdPartitions.HEADER_BYTES;
import static io.cutcheck.trace.partial.IdPartitions.lengthAt;
import static io.cutcheck.trace.partial.IdPartitions.numberAt;

import io.cutcheck.trace.partial.IdPartitions;
import io.cutcheck.trace.primitives.ByteWords;
import io.cutcheck.trace.primitives.SlabAllocator.Block;
import java.util.Arrays;

/**
 * Finds the message that an id stands for, one of the {@link IdPartitions} at a time: a hash table
 * is built from the partition's sends, and probed with its receipts. Ids are always compared in
 * full.
 */
public final class IdHashJoin {
  static final int UNMATCHED = -1;

  /** Hears of a message whose id an earlier message has. */
  interface DuplicateListener {
    void sentTwice(int message, int earlier);
  }

  /** The partition's sends in one piece, each numbered as in the whole run. */
  private byte[] sends = new byte[ByteWords.SLACK];

  private int end;
  private int count;

  /**
   * Open addressing. A slot has bits of the hash in its high half, and an offset plus one below.
   */
  private long[] slots = {};

  void clear() {
    end = 0;
    count = 0;
  }

  void addSends(Block block, int firstMessage) {
    int size = block.to() - block.from();
    int needed = Math.addExact(end, size + ByteWords.SLACK);
    if (needed > sends.length) {
      sends = Arrays.copyOf(sends, Math.max(needed, needed + needed / 2));
    }
    System.arraycopy(block.bytes(), block.from(), sends, end, size);
    for (int last = end + size; end < last; end += HEADER_BYTES + lengthAt(sends, end)) {
      ByteWords.putWord(sends, end, ByteWords.word(sends, end) + ((long) firstMessage << 32));
      count++;
    }
  }

  /** Builds the table, once all the partition's sends are added. */
  void index(DuplicateListener listener) {
    if (slots.length <= 2 * count) {
      slots = new long[Integer.highestOneBit(2 * count + 1) * 2];
    } else {
      Arrays.fill(slots, 0);
    }
    for (int at = 0; at < end; at += HEADER_BYTES + lengthAt(sends, at)) {
      insert(at, listener);
    }
  }

  private void insert(int at, DuplicateListener listener) {
    int hash = hashAt(sends, at);
    int slot = slotOf(hash, sends, at);
    if (slots[slot] == 0) {
      slots[slot] = (long) hash << 32 | at + 1;
    } else {
      listener.sentTwice(numberAt(sends, at), numberAt(sends, (int) slots[slot] - 1));
    }
  }

  /** Writes each id's message, or {@link #UNMATCHED}, at the id's number plus the offset. */
  void probe(Block ids, int[] messages, int offset) {
    byte[] records = ids.bytes();
    for (int at = ids.from(); at < ids.to(); at += HEADER_BYTES + lengthAt(records, at)) {
      int found = (int) slots[slotOf(hashAt(records, at), records, at)];
      messages[offset + numberAt(records, at)] =
          found == 0 ? UNMATCHED : numberAt(sends, found - 1);
    }
  }

  /** The bits below those that chose the partition. */
  private static int hashAt(byte[] records, int at) {
    long hash = ByteWords.hash(records, at + HEADER_BYTES, lengthAt(records, at));
    return (int) (hash >>> 32 - IdPartitions.PARTITION_BITS);
  }

  /** The slot that holds the record's id, or the empty one where it belongs. */
  private int slotOf(int hash, byte[] records, int at) {
    int mask = slots.length - 1;
    for (int slot = hash & mask; ; slot = slot + 1 & mask) {
      long entry = slots[slot];
      if (entry == 0 || (int) (entry >>> 32) == hash && isSameId((int) entry - 1, records, at)) {
        return slot;
      }
    }
  }

  private boolean isSameId(int send, byte[] records, int at) {
    int length = lengthAt(records, at);
    return lengthAt(sends, send) == length
        && ByteWords.equal(sends, send + HEADER_BYTES, records, at + HEADER_BYTES, length);
  }
}
