package io.cutcheck.trace.partial;

import io.cutcheck.trace.Events;
import io.cutcheck.trace.Field;
import io.cutcheck.trace.ValueType;
import io.cutcheck.trace.Variable;
import io.cutcheck.trace.partial.ColumnBuilder.BatchReader;
import io.cutcheck.trace.primitives.PackedLongs;
import io.cutcheck.trace.primitives.RankedSet;
import java.util.List;
import java.util.function.ToIntFunction;

/**
 * Joins the pieces that the partial traces hold of one column.
 *
 * @param pieces in process order
 * @param strings null for a column of another type
 */
public record ColumnMerger(List<ColumnBuilder> pieces, Events events, StringNumbering strings) {
  /** For a column whose positions are {@linkplain PartialTrace#state states}. */
  public Variable toVariable() {
    int[] states = new int[size()];
    PackedLongs values = newValues(states.length, false);
    read(
        part -> part.firstEvent + part.firstProcess,
        (index, positions, batch, count) -> {
          System.arraycopy(positions, 0, states, index, count);
          values.setAll(index, batch, count);
        });
    int[] first = new int[events.processCount() + 1];
    for (int process = 0; process < events.processCount(); process++) {
      first[process + 1] = renumber(states, first[process], process);
    }
    return new Variable(any().name, any().type, first, states, values);
  }

  /** Numbers the process's states from its own start. Returns the index after its last. */
  private int renumber(int[] states, int from, int process) {
    int start = events.first(process) + process;
    int last = start + events.countOf(process);
    int at = from;
    while (at < states.length && states[at] <= last) {
      states[at++] -= start;
    }
    return at;
  }

  /** For a column whose positions are messages. */
  public Field toField(int messageCount) {
    var messages = new RankedSet(size(), messageCount);
    PackedLongs values = newValues(size(), false);
    read(
        part -> part.firstMessage,
        (index, positions, batch, count) -> {
          messages.add(index, positions, count);
          values.setAll(index, batch, count);
        });
    return new Field(any().name, any().type, messages, values);
  }

  /**
   * For a column whose positions are events: the value of each, with a bit in {@code present} for
   * those that have an entry. The others get 0 or, if there is such an array, the value before.
   */
  public PackedLongs byEvent(long[] present) {
    PackedLongs values = newValues(events.count(), present == null);
    read(
        part -> part.firstEvent,
        (_, positions, batch, count) -> {
          if (isRun(positions, count)) {
            values.setAll(positions[0], batch, count);
          } else {
            for (int i = 0; i < count; i++) {
              values.set(positions[i], batch[i]);
            }
          }
          for (int i = 0; present != null && i < count; i++) {
            present[positions[i] >>> 6] |= 1L << positions[i];
          }
        });
    if (present != null && size() > 0 && size() < events.count()) {
      for (int event = 1; event < events.count(); event++) {
        if ((present[event >>> 6] & 1L << event) == 0) {
          values.set(event, values.get(event - 1));
        }
      }
    }
    return values;
  }

  private static boolean isRun(int[] positions, int count) {
    int differences = 0;
    for (int i = 0; i < count; i++) {
      differences |= positions[i] - i ^ positions[0];
    }
    return differences == 0;
  }

  private void read(ToIntFunction<PartialTrace> offset, BatchReader reader) {
    int index = 0;
    for (ColumnBuilder piece : pieces) {
      piece.read(
          index,
          offset.applyAsInt(piece.part),
          (first, positions, batch, count) -> {
            if (piece.type == ValueType.STRING) {
              strings.translate(piece.part, batch, count);
            }
            reader.read(first, positions, batch, count);
          });
      index += piece.size();
    }
  }

  private PackedLongs newValues(int length, boolean withZero) {
    if (any().type == ValueType.STRING) {
      return new PackedLongs(length, 0, size() == 0 ? 0 : strings.size() - 1);
    }
    long least = withZero ? 0 : Long.MAX_VALUE;
    long greatest = withZero ? 0 : Long.MIN_VALUE;
    for (ColumnBuilder piece : pieces) {
      least = Math.min(least, piece.least());
      greatest = Math.max(greatest, piece.greatest());
    }
    return new PackedLongs(length, least, greatest);
  }

  private int size() {
    return pieces.stream().mapToInt(ColumnBuilder::size).sum();
  }

  private ColumnBuilder any() {
    return pieces.getFirst();
  }
}
