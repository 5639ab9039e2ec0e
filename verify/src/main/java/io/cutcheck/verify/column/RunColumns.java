package io.cutcheck.verify.column;

import io.cutcheck.query.Expr;
import io.cutcheck.query.meter.Meter;
import io.cutcheck.verify.limits.CheckerLimits;
import io.cutcheck.verify.limits.MeteredCache;
import io.cutcheck.verify.run.FieldValues;
import io.cutcheck.verify.run.Run;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntFunction;
import java.util.function.IntToLongFunction;

/**
 * The {@link StepTable}s of one run. Each is made when it is first read, and the most recently used
 * are kept for later questions. Whatever the run lacks is always 0. Safe to share between threads.
 */
public final class RunColumns {

  private static final int MOST_RECENT = 4096;

  private final Run run;
  private final MeteredCache<Column, StepTable> tables;
  private final MeteredCache<String, List<IntArrayList>> groups = new MeteredCache<>(2);

  public RunColumns(Run run) {
    this.run = run;
    this.tables =
        new MeteredCache<>(
            CheckerLimits.scaled(CheckerLimits.CACHED_CHANGES, run), StepTable::steps);
  }

  public Run run() {
    return run;
  }

  /** A column of a map's entries must be of a map that the run has. */
  public StepTable table(Column column, Meter meter) {
    return tables.get(column, meter, own -> build(column, own));
  }

  private StepTable build(Column column, Meter meter) {
    var states = new VariableTableBuilder(run, column);
    return switch (column.source()) {
      case VARIABLE -> states.of(run.variable(column.name()), meter);
      case SIZE -> states.ofSizes(run.map(column.name()), meter);
      case SEQ, TS, STAMPED, LABEL -> states.ofEvents(meter);
      case ENTRY, PRESENCE -> new MapTableBuilder(run, column).build(meter);
      case DERIVED -> throw new IllegalArgumentException("the run has no such column");
    };
  }

  /** A table of these values, which are by process and then by state. It is not kept. */
  public StepTable derived(IntFunction<long[]> values, Meter meter) {
    return new VariableTableBuilder(run, new Column(Column.Source.DERIVED, "", null))
        .ofValues(values, meter);
  }

  public StepTable property(Expr.Property property, Meter meter) {
    return table(Column.of(property, null), meter);
  }

  /** All messages, in groups that agree on a field. Shared: only read them. */
  public List<IntArrayList> messagesBy(String field, Meter meter) {
    return groups.get(field, meter, own -> divide(List.of(allMessages()), run.field(field), own));
  }

  public IntArrayList allMessages() {
    int[] all = new int[run.messages()];
    for (int message = 0; message < all.length; message++) {
      all[message] = message;
    }
    return IntArrayList.wrap(all);
  }

  /** Divides each group of messages into groups that agree on the attribute. */
  public static List<IntArrayList> divide(
      List<IntArrayList> groups, IntToLongFunction attribute, Meter meter) {
    List<IntArrayList> divided = new ArrayList<>();
    for (IntArrayList group : groups) {
      meter.charge(10 + 4L * group.size());
      divide(group.elements(), group.size(), attribute, divided);
    }
    return divided;
  }

  /** A counting sort. */
  private static void divide(
      int[] messages, int size, IntToLongFunction attribute, List<IntArrayList> divided) {
    int[] parts = new int[size];
    int[] counts = new int[number(messages, attribute, parts)];
    for (int part : parts) {
      counts[part]++;
    }
    int[][] lists = new int[counts.length][];
    for (int part = 0; part < lists.length; part++) {
      lists[part] = new int[counts[part]];
      divided.add(IntArrayList.wrap(lists[part]));
    }
    for (int i = size - 1; i >= 0; i--) {
      lists[parts[i]][--counts[parts[i]]] = messages[i];
    }
  }

  /** Numbers the different values as they come, and returns how many there are. */
  private static int number(int[] messages, IntToLongFunction attribute, int[] numbers) {
    var byValue = new Long2IntOpenHashMap();
    // By its low bits, the last value that was looked up, and its number. The first is number 0.
    long[] recent = new long[Math.min(MOST_RECENT, Integer.highestOneBit(numbers.length | 1))];
    int[] ofRecent = new int[recent.length];
    if (numbers.length > 0) {
      Arrays.fill(recent, attribute.applyAsLong(messages[0]));
      byValue.put(recent[0], 0);
    }
    for (int i = 1; i < numbers.length; i++) {
      long value =
          attribute instanceof FieldValues field
              ? field.applyAsLong(messages[i])
              : attribute.applyAsLong(messages[i]);
      int slot = (int) value & recent.length - 1;
      if (recent[slot] != value) {
        recent[slot] = value;
        ofRecent[slot] = byValue.computeIfAbsent(value, _ -> byValue.size());
      }
      numbers[i] = ofRecent[slot];
    }
    return byValue.size();
  }
}
