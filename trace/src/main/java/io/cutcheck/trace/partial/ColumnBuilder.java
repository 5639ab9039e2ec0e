package io.cutcheck.trace.partial;

import io.cutcheck.trace.SourceLine;
import io.cutcheck.trace.ValueType;
import io.cutcheck.trace.json.FastLineParser;
import io.cutcheck.trace.json.LineParser;
import io.cutcheck.trace.transcode.Transcriber;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * One column of a {@link PartialTrace}: an append-only list of entries, each a position (a state,
 * an event or a message) and a value. Single entries wait in two small arrays, and are packed as an
 * {@link EntryStretch} when those are full.
 */
public final class ColumnBuilder {
  private static final int MOST_WAITING = 256;
  private static final int FEWEST_FOR_A_STRETCH = 32;
  private static final int MOST_IN_A_STRETCH = 2048;

  final PartialTrace part;
  public final String name;

  /** Null until it has a value. */
  public ValueType type;

  /** Where the column was given its type. */
  SourceLine firstValue;

  /** For {@link LineParser}, the object that named the column last, which shows a repeated key. */
  public long lastObject;

  /** For {@link FastLineParser}, the state or message that did. */
  public int lastOwner = -1;

  /** For {@link Transcriber}, the encoder's number for the name, and when that was given. */
  public int encodedName;

  public long epoch;

  private final List<EntryStretch> stretches = new ArrayList<>(0);
  private int[] positions = {};
  private long[] values = {};
  private int waiting;
  private int packed;
  private int lastPosition = -1;
  private long lastValue;

  ColumnBuilder(PartialTrace part, String name, ValueType type) {
    this.part = part;
    this.name = name;
    this.type = type;
  }

  public void declare(ValueType firstType, SourceLine line) {
    type = firstType;
    firstValue = line;
  }

  void add(int position, long value) {
    if (waiting == positions.length) {
      makeRoom();
    }
    positions[waiting] = position;
    values[waiting++] = value;
    lastPosition = position;
    lastValue = value;
  }

  private void makeRoom() {
    if (waiting == MOST_WAITING) {
      packWaiting();
    } else {
      positions = Arrays.copyOf(positions, Math.max(4, 2 * waiting));
      values = Arrays.copyOf(values, positions.length);
    }
  }

  private void packWaiting() {
    if (waiting > 0) {
      pack(positions, 0, values, 0, waiting);
      waiting = 0;
    }
  }

  private void pack(int[] owners, int offset, long[] entries, int from, int count) {
    stretches.add(new EntryStretch(part.allocator, owners, offset, entries, from, count));
    packed += count;
  }

  /** Adds entries whose positions are the owners plus the offset. */
  public void addAll(int[] owners, int offset, long[] entries, int count) {
    if (count < FEWEST_FOR_A_STRETCH) {
      for (int i = 0; i < count; i++) {
        add(owners[i] + offset, entries[i]);
      }
      return;
    }
    packWaiting();
    for (int from = 0; from < count; from += MOST_IN_A_STRETCH) {
      pack(owners, offset, entries, from, Math.min(count - from, MOST_IN_A_STRETCH));
    }
    lastPosition = owners[count - 1] + offset;
    lastValue = entries[count - 1];
  }

  /** Whether the last entry has this value, and a position from the given one on. */
  boolean endsWith(long value, int since) {
    return value == lastValue && lastPosition >= since;
  }

  public int size() {
    return packed + waiting;
  }

  long least() {
    long least = Long.MAX_VALUE;
    for (EntryStretch stretch : stretches) {
      least = Math.min(least, stretch.least);
    }
    for (int i = 0; i < waiting; i++) {
      least = Math.min(least, values[i]);
    }
    return least;
  }

  long greatest() {
    long greatest = Long.MIN_VALUE;
    for (EntryStretch stretch : stretches) {
      greatest = Math.max(greatest, stretch.greatest);
    }
    for (int i = 0; i < waiting; i++) {
      greatest = Math.max(greatest, values[i]);
    }
    return greatest;
  }

  /** Takes one or more entries at a time, in arrays that are reused, and that it may change. */
  public interface BatchReader {
    /** The index is that of the batch's first entry. */
    void read(int index, int[] positions, long[] values, int count);
  }

  /**
   * Passes on the entries in order.
   *
   * @param firstIndex what the first entry counts as
   * @param offset is added to each position
   */
  public void read(int firstIndex, int offset, BatchReader reader) {
    int[] batchPositions = new int[Math.min(size(), MOST_IN_A_STRETCH)];
    long[] batchValues = new long[batchPositions.length];
    int index = firstIndex;
    for (EntryStretch stretch : stretches) {
      stretch.read(offset, batchPositions, batchValues);
      reader.read(index, batchPositions, batchValues, stretch.count);
      index += stretch.count;
    }
    for (int i = 0; i < waiting; i++) {
      batchPositions[i] = positions[i] + offset;
      batchValues[i] = values[i];
    }
    if (waiting > 0) {
      reader.read(index, batchPositions, batchValues, waiting);
    }
  }
}
