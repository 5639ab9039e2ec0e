package io.cutcheck.trace;

import java.util.ArrayList;
import java.util.List;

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

  /** In the place of an entry, stands for the next of the stretches. */
  private static final int STRETCH = -1;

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

  private final List<EntryStretch> stretches = new ArrayList<>(0);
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

  /** Adds entries whose positions are the owners, which never fall, plus the offset. */
  void addAll(int[] owners, int offset, long[] values, int count) {
    for (int from = 0; from < count; from += EntryStretch.MOST) {
      int some = Math.min(count - from, EntryStretch.MOST);
      if (some >= EntryStretch.FEWEST && EntryStretch.fit(owners, from, some)) {
        add(new EntryStretch(part.allocator, owners, offset, values, from, some));
        lastPosition = owners[from + some - 1] + offset;
        lastValue = values[from + some - 1];
      } else {
        for (int i = from; i < from + some; i++) {
          add(owners[i] + offset, values[i]);
        }
      }
    }
  }

  private void add(EntryStretch stretch) {
    reserve(Long.BYTES);
    ByteWords.putWord(bytes, end, STRETCH);
    end += Integer.BYTES;
    stretches.add(stretch);
    least = Math.min(least, stretch.least);
    greatest = Math.max(greatest, stretch.greatest);
    size += stretch.count;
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

  /** Takes entries a few thousand at a time, in arrays that are reused. */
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
    var batch = new Batch(Math.min(size, EntryStretch.MOST), offset - 1);
    int index = firstIndex;
    int stretch = 0;
    for (SlabAllocator.Block block : blocks()) {
      for (int at = block.from(); at < block.to(); index += batch.count) {
        if ((int) ByteWords.word(block.bytes(), at) == STRETCH) {
          batch.decode(stretches.get(stretch++), offset);
          at += Integer.BYTES;
        } else {
          at = batch.decode(block.bytes(), at, block.to(), offset);
        }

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

    void decode(EntryStretch stretch, int offset) {
      stretch.read(offset, positions, values);
      count = stretch.count;
      lastPosition = positions[count - 1];
      lastValue = values[count - 1];
    }

    /** Returns the place after the last entry that fits, and comes before any stretch. */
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
        } else if (entry == STRETCH) {
          break;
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
