package io.cutcheck.trace;

/**
 * One column of a {@link PartialTrace}: an append-only list of entries, each a position (a state,
 * an event or a message) and a value. Positions never fall, but for timestamps.
 *
 * <p>Nearly all entries take four bytes, as differences from the entry before: a zero bit, the gap
 * in position, and the change in value. The others have a one bit, and then both numbers in full.
 */
final class ColumnBuilder extends RecordBuffer {
  private static final int GAP_BITS = 9;
  private static final int GAP_MASK = (1 << GAP_BITS) - 1;
  private static final int FULL_BYTES = Integer.BYTES + Long.BYTES;
  private static final int BATCH = 512;

  final PartialTrace part;
  final String name;

  /** Null until it has a value. */
  ValueType type;

  /** Where the column was given its type. */
  SourceLine firstValue;

  /** For {@link LineParser}, the object that named the column last, which shows a repeated key. */
  long lastObject;

  /** For {@link FastLineParser}, the state or message that did. */
  int lastOwner = -1;

  /** For {@link Transcriber}, the encoder's number for the name, and when that was given. */
  int encodedName;

  long epoch;

  private int size;
  private int lastPosition = -1;
  private long lastValue;
  private long least = Long.MAX_VALUE;
  private long greatest = Long.MIN_VALUE;

  ColumnBuilder(PartialTrace part, String name, ValueType type) {
    super(part.allocator);
    this.part = part;
    this.name = name;
    this.type = type;
  }

  void declare(ValueType firstType, SourceLine line) {
    type = firstType;
    firstValue = line;
  }

  /** Adds entries whose positions are the owners plus the offset. */
  void addAll(int[] owners, int offset, long[] values, int count) {
    for (int done = 0; done < count; ) {
      done = addBriefly(owners, offset, values, done, count);
      if (done < count) {
        add(owners[done] + offset, values[done]);
        done++;
      }
    }
  }

  /** Stops before an entry that needs more than four bytes, or a new block; returns which. */
  private int addBriefly(int[] owners, int offset, long[] values, int from, int count) {
    int to = from + Math.clamp((limit - end - Integer.BYTES) / Integer.BYTES, 0, count - from);
    byte[] target = bytes;
    int at = end;
    int owner = lastPosition - offset;
    long value = lastValue;
    long low = least;
    long high = greatest;
    int i = from;
    for (; i < to; i++) {
      int gap = owners[i] - owner;
      long change = values[i] - value;
      int entry = ((int) change << GAP_BITS | gap) << 1;
      if (gap >>> GAP_BITS != 0 || entry >> GAP_BITS + 1 != change) {
        break;
      }
      ByteWords.putWord(target, at, entry);
      at += Integer.BYTES;
      owner += gap;
      value += change;
      low = Math.min(low, value);
      high = Math.max(high, value);
    }
    end = at;
    lastPosition = owner + offset;
    lastValue = value;
    least = low;
    greatest = high;
    size += i - from;
    return i;
  }

  void add(int position, long value) {
    if (!addBriefly(position - lastPosition, value - lastValue)) {
      addInFull(position, value);
    }
    lastPosition = position;
    lastValue = value;
    count(value);
  }

  private boolean addBriefly(int gap, long change) {
    int entry = ((int) change << GAP_BITS | gap) << 1;
    if (gap >>> GAP_BITS != 0 || entry >> GAP_BITS + 1 != change || end + Long.BYTES > limit) {
      return false;
    }
    ByteWords.putWord(bytes, end, entry);
    end += Integer.BYTES;
    return true;
  }

  private void addInFull(int position, long value) {
    reserve(FULL_BYTES);
    ByteWords.putWord(bytes, end, position << 1 | 1);
    ByteWords.putWord(bytes, end + Integer.BYTES, value);
    end += FULL_BYTES;
  }

  private void count(long value) {
    least = Math.min(least, value);
    greatest = Math.max(greatest, value);
    size++;
  }

  /** Whether the last entry has this value, and a position from the given one on. */
  boolean endsWith(long value, int since) {
    return value == lastValue && lastPosition >= since;
  }

  int size() {
    return size;
  }

  long least() {
    return least;
  }

  long greatest() {
    return greatest;
  }

  /** Takes entries a few hundred at a time, in arrays that are reused. */
  interface BatchReader {
    /** The index is that of the batch's first entry. */
    void read(int index, int[] positions, long[] values, int count);
  }

  /**
   * Passes on the entries in order.
   *
   * @param firstIndex what the first entry counts as
   * @param offset is added to each position
   */
  void read(int firstIndex, int offset, BatchReader reader) {
    var batch = new Batch(Math.min(size, BATCH), offset - 1);
    int index = firstIndex;
    for (SlabAllocator.Block block : blocks()) {
      for (int at = block.from(); at < block.to(); index += batch.count) {
        at = batch.decode(block.bytes(), at, block.to(), offset);

        reader.read(index, batch.positions, batch.values, batch.count);
      }
    }
  }

  private static final class Batch {
    final int[] positions;
    final long[] values;
    int count;
    private int lastPosition;
    private long lastValue;

    Batch(int capacity, int positionBefore) {
      positions = new int[capacity];
      values = new long[capacity];
      lastPosition = positionBefore;
    }

    /** Returns the place after the last entry that fits. */
    int decode(byte[] bytes, int from, int to, int offset) {
      int at = from;
      int position = lastPosition;
      long value = lastValue;
      int filled = 0;
      for (; at < to && filled < positions.length; filled++) {
        int entry = (int) ByteWords.word(bytes, at);
        if ((entry & 1) == 0) {
          position += entry >>> 1 & GAP_MASK;
          value += entry >> GAP_BITS + 1;
          at += Integer.BYTES;
        } else {
          position = offset + (entry >>> 1);
          value = ByteWords.word(bytes, at + Integer.BYTES);
          at += FULL_BYTES;
        }
        positions[filled] = position;
        values[filled] = value;
      }
      count = filled;
      lastPosition = position;
      lastValue = value;
      return at;
    }
  }
}
