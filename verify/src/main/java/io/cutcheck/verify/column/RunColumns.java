package io.cutcheck.verify.column;

import io.cutcheck.query.Expr;
import io.cutcheck.query.meter.Meter;
import io.cutcheck.trace.MapVariable;
import io.cutcheck.trace.Variable;
import io.cutcheck.verify.limits.CheckerLimits;
import io.cutcheck.verify.limits.MeteredCache;
import io.cutcheck.verify.run.Run;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;

/**
 * The {@link StepTable}s of one run. Each is made when it is first read, and the most recently used
 * are kept for later questions. Whatever the run lacks is always 0. Safe to share between threads.
 */
public final class RunColumns {
  private static final int STEPS_PER_CHANGE = 4;

  private final Run run;
  private final MeteredCache<String, StepTable> tables =
      new MeteredCache<>(CheckerLimits.CACHED_CHANGES, StepTable::steps);
  private final MeteredCache<String, List<IntArrayList>> groups = new MeteredCache<>(2);

  public RunColumns(Run run) {
    this.run = run;
  }

  public Run run() {
    return run;
  }

  public StepTable variable(String name, Meter meter) {
    return tables.get(
        "variable " + name, meter, own -> assigned(run.variable(name).orElse(null), own));
  }

  /** The number of keys in a map that the run has. */
  public StepTable size(String map, Meter meter) {
    return tables.get(
        "size " + map, meter, own -> assigned(run.map(map).orElseThrow().sizes(), own));
  }

  public StepTable property(Expr.Property property, Meter meter) {
    return tables.get("property " + property, meter, own -> ofEvents(property, own));
  }

  /** The values of a map that the run has; or with {@code presence}, 1 where it has the key. */
  public StepTable entries(String map, boolean presence, Meter meter) {
    return tables.get(
        (presence ? "keys " : "values ") + map,
        meter,
        own -> byKey(run.map(map).orElseThrow(), presence, own));
  }

  /** All messages, in groups that agree on a field. Shared: only read them. */
  public List<IntArrayList> messagesBy(String field, Meter meter) {
    return groups.get(field, meter, own -> divide(List.of(allMessages()), run.field(field), own));
  }

  public IntArrayList allMessages() {
    return IntArrayList.wrap(IntStream.range(0, run.messages()).toArray());
  }

  /** Divides each group of messages into groups that agree on the attribute. */
  public static List<IntArrayList> divide(
      List<IntArrayList> groups, IntToLongFunction attribute, Meter meter) {
    List<IntArrayList> divided = new ArrayList<>();
    for (IntArrayList group : groups) {
      meter.charge(10 + 4L * group.size());
      var byValue = new Long2ObjectOpenHashMap<IntArrayList>(4, 0.5f);
      for (int i = 0; i < group.size(); i++) {
        int message = group.getInt(i);
        long value = attribute.applyAsLong(message);
        IntArrayList alike = byValue.get(value);
        if (alike == null) {
          byValue.put(value, alike = new IntArrayList(2));
          divided.add(alike);
        }
        alike.add(message);
      }
    }
    return divided;
  }

  /** Reads a field, or a part of the envelope, from a message. */
  public IntToLongFunction attribute(Expr read) {
    return read instanceof Expr.FieldOf it
        ? run.field(it.field())
        : envelope(((Expr.EnvelopeOf) read).part());
  }

  public IntToLongFunction envelope(Expr.Envelope part) {
    long[] names = run.names().stream().mapToLong(run::code).toArray();
    return switch (part) {
      case SRC -> message -> names[run.processOf(run.send(message))];
      case DST -> message -> names[run.destination(message)];
      case LOST -> message -> run.receive(message) == Run.LOST ? 1 : 0;
      case DELIVERIES -> run::deliveries;
    };
  }

  /** A variable that the run lacks is null. */
  private StepTable assigned(Variable variable, Meter meter) {
    int total = run.processes() + (variable == null ? 0 : variable.first(run.processes()));
    meter.charge(total);
    var builder = StepTableBuilder.ofVariable(run, total);
    for (int process = 0, next = 0; process < run.processes(); process++) {
      builder.start(0, process);
      for (int end = variable == null ? 0 : variable.first(process + 1); next < end; next++) {
        builder.set(variable.state(next), variable.value(next));
      }
    }
    return builder.build();
  }

  private StepTable ofEvents(Expr.Property property, Meter meter) {
    var builder = StepTableBuilder.ofVariable(run, run.events() + run.processes());
    for (int process = 0; process < run.processes(); process++) {
      meter.charge(run.length(process));
      builder.start(0, process);
      copy(property, run.first(process), run.length(process), builder);
    }
    return builder.build();
  }

  private void copy(Expr.Property property, int first, int length, StepTableBuilder builder) {
    for (int state = 1, event = first; state <= length; state++, event++) {
      if (property != Expr.Property.TS) {
        builder.set(state, property == Expr.Property.SEQ ? state : run.label(event));
      } else if (run.hasTimestamp(event)) {
        builder.set(state, run.timestampFloor(event));
      }
    }
  }

  /** A counting sort of the map's changes, which come by process and state. */
  private StepTable byKey(MapVariable map, boolean presence, Meter meter) {
    int count = map.first(run.processes());
    meter.charge((long) STEPS_PER_CHANGE * count);
    int[] next = new int[map.keyCount() + 1];
    for (int change = 0; change < count; change++) {
      next[map.key(change) + 1]++;
    }
    for (int key = 1; key < next.length; key++) {
      next[key] += next[key - 1];
    }
    char[] processes = new char[count];
    int[] states = new int[count];
    long[] values = new long[count];
    for (int process = 0; process < run.processes(); process++) {
      for (int change = map.first(process), end = map.first(process + 1); change < end; change++) {
        int place = next[map.key(change)]++;
        processes[place] = (char) process;
        states[place] = map.state(change);
        values[place] = !presence ? map.value(change) : map.isRemoval(change) ? 0 : 1;
      }
    }
    var builder = StepTableBuilder.ofMap(map.keyCount(), states, values);
    for (int key = 0, place = 0; place < count; key++) {
      for (int process = -1; place < next[key]; place++) {
        if (processes[place] != process) {
          process = processes[place];
          builder.start(key, process);
        }
        builder.set(states[place], values[place]);
      }
    }
    return builder.build();
  }
}
