package io.cutcheck.query.fit;

import static io.cutcheck.query.fit.ScopedName.OPEN;

import io.cutcheck.trace.Events;
import io.cutcheck.trace.Field;
import io.cutcheck.trace.MapVariable;
import io.cutcheck.trace.Timestamps;
import io.cutcheck.trace.Trace;
import io.cutcheck.trace.Variable;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.IntToLongFunction;

/**
 * The least and greatest value of each column of a run, with the 0 of where it is unset. What the
 * run lacks is 0. A process or message may be {@link ScopedName#OPEN}, which means all of them.
 */
final class ColumnBounds {
  private static final ValueBounds ZERO = ValueBounds.of(0);

  private final Trace trace;

  /** For a column, by process, what has been scanned. Threads that race only scan twice. */
  private final Map<Object, ValueBounds[]> scanned = new ConcurrentHashMap<>();

  ColumnBounds(Trace trace) {
    this.trace = trace;
  }

  ValueBounds ofVariable(Variable variable, int process) {
    if (variable == null || process == OPEN) {
      return variable == null ? ZERO : withZero(variable.least(), variable.greatest());
    }
    long initial = variable.valueAt(process, 0);
    return scan(
        variable,
        process,
        initial,
        variable.first(process),
        variable.first(process + 1),
        variable::value);
  }

  ValueBounds ofMap(MapVariable map, int process) {
    if (map == null || process == OPEN) {
      return map == null ? ZERO : withZero(map.least(), map.greatest());
    }
    return scan(map, process, 0, map.first(process), map.first(process + 1), map::value);
  }

  /** The keys of a map, as integers. They are kept as if they were a process's after the last. */
  ValueBounds ofKeys(MapVariable map) {
    return map == null
        ? ZERO
        : scan(
            map,
            trace.processNames().size(),
            map.keyInteger(0),
            0,
            map.keyCount(),
            map::keyInteger);
  }

  ValueBounds ofTimestamps(int process) {
    Timestamps times = trace.timestamps();
    return process == OPEN
        ? withZero(times.least(), times.greatest())
        : scan(
            times,
            process,
            0,
            1,
            trace.events().countOf(process) + 1,
            state -> times.floorAt(process, state));
  }

  ValueBounds ofStateNumbers(int process) {
    Events events = trace.events();
    int processes = events.processCount();
    return process == OPEN
        ? scan(events, processes, 0, 0, processes, events::countOf)
        : new ValueBounds(0, events.countOf(process));
  }

  ValueBounds ofDeliveries(int message) {
    return message == OPEN
        ? new ValueBounds(0, 1L + trace.messages().duplicateCount())
        : ValueBounds.of(trace.messages().deliveries(message));
  }

  ValueBounds ofField(Field field, int message) {
    if (field == null || message != OPEN) {
      return field == null ? ZERO : ValueBounds.of(field.valueOf(message));
    }
    return withZero(field.least(), field.greatest());
  }

  private static ValueBounds withZero(long least, long greatest) {
    return new ValueBounds(Math.min(least, 0), Math.max(greatest, 0));
  }

  private ValueBounds scan(
      Object column, int process, long first, int from, int to, IntToLongFunction values) {
    ValueBounds[] known =
        scanned.computeIfAbsent(column, _ -> new ValueBounds[trace.processNames().size() + 1]);
    ValueBounds bounds = known[process];
    if (bounds == null) {
      long low = first;
      long high = first;
      for (int at = from; at < to; at++) {
        long value = values.applyAsLong(at);
        low = Math.min(low, value);
        high = Math.max(high, value);
      }
      known[process] = bounds = new ValueBounds(low, high);
    }
    return bounds;
  }
}
