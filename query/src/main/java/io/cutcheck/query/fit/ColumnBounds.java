package io.cutcheck.query.fit;

import io.cutcheck.trace.Field;
import io.cutcheck.trace.MapVariable;
import io.cutcheck.trace.Trace;
import io.cutcheck.trace.Variable;
import java.util.Arrays;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.IntFunction;
import java.util.function.IntToLongFunction;

/**
 * The least and greatest value of each column of a run, found on first use. What the run lacks is
 * 0. A process, message or key may be {@link ScopedName#OPEN}, which means all of them.
 */
final class ColumnBounds {
  private static final ValueBounds ZERO = ValueBounds.of(0);

  private record ByProcess(ValueBounds overall, ValueBounds[] each) {}

  private final Trace trace;
  private final Map<Object, ByProcess> ofProcesses = new ConcurrentHashMap<>();
  private final Map<Object, ValueBounds> ofRun = new ConcurrentHashMap<>();

  ColumnBounds(Trace trace) {
    this.trace = trace;
  }

  ValueBounds ofVariable(String name, int process) {
    Variable variable = trace.variables().get(name);
    return variable == null
        ? ZERO
        : cached(
            variable,
            process,
            p ->
                scan(
                    variable.valueAt(p, 0),
                    variable.first(p),
                    variable.first(p + 1),
                    variable::value));
  }

  /** The values of a map, with the 0 of an absent key. */
  ValueBounds ofMap(MapVariable map, int process) {
    return map == null
        ? ZERO
        : cached(map, process, p -> scan(0, map.first(p), map.first(p + 1), map::value));
  }

  /** The keys of a map, as integers. */
  ValueBounds ofKeys(MapVariable map) {
    return map == null
        ? ZERO
        : ofRun.computeIfAbsent(
            map, _ -> scan(map.keyInteger(0), 0, map.keyCount(), map::keyInteger));
  }

  ValueBounds ofTimestamps(int process) {
    return cached(
        trace.timestamps(),
        process,
        p -> scan(0, 1, trace.events().countOf(p) + 1, s -> trace.timestamps().floorAt(p, s)));
  }

  ValueBounds ofStateNumbers(int process) {
    return cached(trace.events(), process, p -> new ValueBounds(0, trace.events().countOf(p)));
  }

  ValueBounds ofDeliveries(int message) {
    return message == ScopedName.OPEN
        ? new ValueBounds(0, 1L + trace.messages().firstRedelivery(trace.messages().count()))
        : ValueBounds.of(trace.messages().deliveries(message));
  }

  ValueBounds ofField(String name, int message) {
    Field field = trace.fields().get(name);
    if (field == null) {
      return ZERO;
    }
    if (message != ScopedName.OPEN) {
      return ValueBounds.of(field.valueOf(message));
    }
    long some = field.size() < trace.messages().count() ? 0 : field.value(0);
    return ofRun.computeIfAbsent(field, _ -> scan(some, 0, field.size(), field::value));
  }

  private ValueBounds cached(Object column, int process, IntFunction<ValueBounds> ofOne) {
    ByProcess known =
        ofProcesses.computeIfAbsent(
            column,
            _ -> {
              ValueBounds[] each = new ValueBounds[trace.processNames().size()];
              Arrays.setAll(each, ofOne);
              return new ByProcess(Arrays.stream(each).reduce(each[0], ValueBounds::union), each);
            });
    return process == ScopedName.OPEN ? known.overall() : known.each()[process];
  }

  private static ValueBounds scan(long first, int from, int to, IntToLongFunction values) {
    long low = first;
    long high = first;
    for (int at = from; at < to; at++) {
      long value = values.applyAsLong(at);
      low = Math.min(low, value);
      high = Math.max(high, value);
    }
    return new ValueBounds(low, high);
  }
}
