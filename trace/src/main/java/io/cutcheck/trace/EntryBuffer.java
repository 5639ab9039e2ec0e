package io.cutcheck.trace;

import io.cutcheck.trace.SlabAllocator.Block;
import java.util.Iterator;

/**
 * An append-only list of entries, each a position (an event, a state or a message) and a value.
 * They are stored as differences from the entry before, which takes about three bytes an entry.
 *
 * <p>The first byte holds the number of further bytes and the gap in position; the further bytes
 * hold the zigzagged difference in value. What does not fit follows an escape byte in full.
 */
final class EntryBuffer extends RecordBuffer {
  private static final int ESCAPE = 0xff;
  private static final int WIDEST_GAP = 30;
  private static final int ESCAPED_BYTES = 13;
  private static final int BATCH = 512;

  private int size;
  private int lastPosition;
  private long lastValue;
  private long least = Long.MAX_VALUE;
  private long greatest = Long.MIN_VALUE;

  EntryBuffer(SlabAllocator allocator) {
    super(allocator);
  }

  void add(int position, long value) {
    reserve(ESCAPED_BYTES);
    int gap = position - lastPosition;
    long difference = value - lastValue;
    append(gap, difference << 1 ^ difference >> 63);
    lastPosition = position;
    lastValue = value;
    size++;
    if (value < least) {
      least = value;
    }
    if (value > greatest) {
      greatest = value;
    }
  }

  private void append(int gap, long zigzag) {
    int length = 71 - Long.numberOfLeadingZeros(zigzag) >>> 3;
    if (Integer.compareUnsigned(gap, WIDEST_GAP) <= 0 && length < 8) {
      ByteWords.putWord(bytes, end, zigzag << 8 | gap << 3 | length);
      end += 1 + length;
    } else {
      appendEscaped(gap, zigzag);
    }
  }

  private void appendEscaped(int gap, long zigzag) {
    ByteWords.putWord(bytes, end, (long) gap << 8 | ESCAPE);
    ByteWords.putWord(bytes, end + 5, zigzag);
    end += ESCAPED_BYTES;
  }

  int size() {
    return size;
  }

  long lastValue() {
    return lastValue;
  }

  long least() {
    return least;
  }

  long greatest() {
    return greatest;
  }

  Batches batches() {
    return new Batches(blocks().iterator(), Math.min(size, BATCH));
  }

  /** Decodes the entries in order, a few hundred at a time, into arrays that it reuses. */
  static final class Batches {
    final int[] positions;
    final long[] values;
    int count;

    private final Iterator<Block> blocks;
    private byte[] bytes;
    private int next;
    private int end;
    private int lastPosition;
    private long lastValue;

    private Batches(Iterator<Block> blocks, int capacity) {
      this.blocks = blocks;
      positions = new int[capacity];
      values = new long[capacity];
    }

    /** False when no entry is left. */
    boolean next() {
      if (next == end) {
        if (!blocks.hasNext()) {
          return false;
        }
        Block block = blocks.next();
        bytes = block.bytes();
        next = block.from();
        end = block.to();
      }
      decode();
      return true;
    }

    private void decode() {
      int at = next;
      int position = lastPosition;
      long value = lastValue;
      int filled = 0;
      for (; at < end && filled < positions.length; filled++) {
        long word = ByteWords.word(bytes, at);
        int head = (int) word & 0xff;
        long zigzag;
        if (head == ESCAPE) {
          position += (int) (word >>> 8);
          zigzag = ByteWords.word(bytes, at + 5);
          at += ESCAPED_BYTES;
        } else {
          position += head >>> 3;
          zigzag = word >>> 8 & ~(-1L << 8 * (head & 7));
          at += 1 + (head & 7);
        }
        value += zigzag >>> 1 ^ -(zigzag & 1);
        positions[filled] = position;
        values[filled] = value;
      }
      count = filled;
      next = at;
      lastPosition = position;
      lastValue = value;
    }

    /** Replaces each value of the batch with the number that it indexes. */
    void translate(int[] numbers) {
      for (int i = 0; i < count; i++) {
        values[i] = numbers[(int) values[i]];
      }
    }

    /** Copies the batch's positions, each raised by the offset. */
    void copyPositions(int[] into, int from, int offset) {
      for (int i = 0; i < count; i++) {
        into[from + i] = positions[i] + offset;
      }
    }
  }
}
