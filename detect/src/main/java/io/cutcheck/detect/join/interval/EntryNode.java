package io.cutcheck.detect.join.interval;

import io.cutcheck.detect.join.algebra.OneOf;
import io.cutcheck.detect.join.algebra.Scalar;
import io.cutcheck.detect.join.column.EntryIndex;
import io.cutcheck.detect.join.column.RunIndexes;
import io.cutcheck.detect.join.column.Steps;
import io.cutcheck.trace.ValueType;
import it.unimi.dsi.fastutil.HashCommon;

/** Reads a map's value at a key, or whether it has the key, over ranges of states. */
public final class EntryNode extends Node {
  private static final int BUSY_SLOTS = 64;
  private static final int MOST_TESTED = 8;
  private static final int REMEMBERED = 1 << 12;

  private final Scalar.OfEntry entry;
  private final OneOf test;
  private final StateRange state;
  private final Node key;
  private final EntryIndex index;
  private final Steps steps;
  private final int[] origins;

  /** By row: the slots in force at both ends of the range. Before any, the slot before them. */
  private final int[] firstSlots = new int[Batch.CAPACITY];

  private final int[] lastSlots = new int[Batch.CAPACITY];

  /** By row, the slots of its key. */
  private final int[] keyStarts = new int[Batch.CAPACITY];

  private final int[] keyEnds = new int[Batch.CAPACITY];

  /** By a hash of a busy key and a process, the slot that was last read. The next is often near. */
  private int[] lastRead;

  /**
   * @param key a {@link Scalar.KeyNumber}
   * @param test is applied to the value, unless it is null. An interval of codes could not tell
   *     that a status is one of a few all along.
   */
  public EntryNode(
      Scalar.OfEntry entry, OneOf test, StateRange state, Node key, RunIndexes indexes) {
    super(state.isSingle() && key.isExact());
    this.entry = entry;
    this.test = test;
    this.state = state;
    this.key = key;
    this.index = indexes.entriesOf(entry.map());
    this.steps = index.steps();
    this.origins = indexes.origins();
  }

  @Override
  public void evaluate(Batch batch) {
    key.evaluate(batch);
    state.load(batch);
    int size = batch.size();
    index.findSlots(key.low, size, keyStarts, keyEnds);
    for (int row = 0; row < size; row++) {
      // Only to fetch both from memory, many at once.
      int slot = Math.min(keyStarts[row] + keyEnds[row] >>> 1, steps.size() - 1);
      low[row] = steps.value(slot) + steps.start(slot);
    }
    findFirstSlots(state.process, state.from, size);
    boolean isCondition =
        test != null || entry.presence() || entry.map().type() == ValueType.BOOLEAN;
    for (int row = 0; row < size; row++) {
      if (key.low[row] == key.high[row]) {
        read(row, origins[state.process[row]], keyStarts[row], keyEnds[row]);
      } else {
        low[row] = isCondition ? 0 : Long.MIN_VALUE;
        high[row] = isCondition ? 1 : Long.MAX_VALUE;
      }
    }
  }

  private void findFirstSlots(int[] process, int[] from, int size) {
    for (int row = 0, next = 0; row < size; next = firstSlots[row++] + 1) {
      int position = origins[process[row]] + from[row];
      if (next >= keyStarts[row] && next < keyEnds[row] && steps.start(next) == position) {
        firstSlots[row] = next; // a table of holders has its rows in the order of their slots
      } else if (keyEnds[row] - keyStarts[row] < BUSY_SLOTS) {
        firstSlots[row] = index.slotAt(position, keyStarts[row], keyEnds[row], -1);
      } else {
        lastRead = lastRead == null ? new int[REMEMBERED] : lastRead;
        int hash = HashCommon.mix(keyStarts[row]) + process[row] & REMEMBERED - 1;
        lastRead[hash] = index.slotAt(position, keyStarts[row], keyEnds[row], lastRead[hash]);
        firstSlots[row] = lastRead[hash];
      }
    }
  }

  private void read(int row, int origin, int keyStart, int keyEnd) {
    int first = firstSlots[row];
    int end = origin + state.to[row];
    int last =
        first + 1 < keyEnd && steps.start(first + 1) <= end
            ? index.slotAt(end, first + 2, keyEnd, first + 2)
            : first;

    lastSlots[row] = last;
    boolean startsUnset = first < keyStart || steps.start(first) < origin;
    if (test != null) {
      test(row, startsUnset ? 0 : steps.value(first), first, last);
    } else if (first == last) {
      low[row] = startsUnset ? 0 : valueIn(first);
      high[row] = low[row];
    } else if (entry.presence()) {
      // Two removals never follow each other, so of several slots one has the key.
      low[row] = startsUnset || index.hasRemoval(first, last) ? 0 : 1;
      high[row] = 1;
    } else if (startsUnset) {
      steps.bound(first + 1, last, low, high, row);
      low[row] = Math.min(low[row], 0);
      high[row] = Math.max(high[row], 0);
    } else {
      steps.bound(first, last, low, high, row);
    }
  }

  private void test(int row, long firstValue, int first, int last) {
    low[row] = test.admits(firstValue) ? 1 : 0;
    high[row] = low[row];
    if (last - first <= MOST_TESTED) {
      for (int slot = first + 1; slot <= last; slot++) {
        int admitted = test.admits(steps.value(slot)) ? 1 : 0;
        low[row] &= admitted;
        high[row] |= admitted;
      }
      return;
    }
    steps.bound(first + 1, last, low, high, row);
    boolean possibly = test.admits(firstValue);
    for (long option : test.values()) {
      possibly |= low[row] <= option && option <= high[row];
    }
    low[row] = 0;
    high[row] = possibly ? 1 : 0;
  }

  private long valueIn(int slot) {
    return !entry.presence() ? steps.value(slot) : index.isRemoval(slot) ? 0 : 1;
  }

  @Override
  public void propose(Batch batch, int[] rows, int count, Splits splits) {
    key.proposeSplits(batch, rows, count, splits);
    for (int i = 0; i < count; i++) {
      int row = rows[i];
      if (key.low[row] == key.high[row]) {
        int origin = origins[state.process[row]];
        state.proposeSteps(row, steps, firstSlots[row], lastSlots[row], origin, splits);
      }
    }
  }
}
