package io.cutcheck.query.fit;

import static io.cutcheck.query.fit.ScopedName.OPEN;

import io.cutcheck.query.Expr;
import io.cutcheck.query.Expr.MapRef;
import io.cutcheck.query.Expr.StateRef;
import io.cutcheck.trace.MapVariable;
import io.cutcheck.trace.Messages;
import io.cutcheck.trace.Trace;
import io.cutcheck.trace.Variable;
import java.util.HashMap;
import java.util.Map;
import java.util.function.IntToLongFunction;

/**
 * The interval of values that a read of the run may give while some of its names are still open.
 * Booleans are 0 and 1, and strings are their codes.
 */
final class ReadBounds {
  /** For a key that is not yet known; {@link MapVariable#ABSENT} is one that the map never has. */
  static final int ANY_KEY = -2;

  /** A key that changes more often than this in one process counts as any key. */
  private static final int MOST_CHANGES = 8;

  private final Trace trace;
  private final ColumnBounds columns;
  private final Map<String, ValueBounds> codes = new HashMap<>();

  ReadBounds(Trace trace, ColumnBounds columns) {
    this.trace = trace;
    this.columns = columns;
  }

  /** Strings that the run lacks get codes of their own, below zero. */
  ValueBounds string(String value) {
    ValueBounds known = codes.get(value);
    if (known == null) {
      int code = trace.strings().codeOf(value);
      known = ValueBounds.of(code >= 0 ? code : -1 - codes.size());
      codes.put(value, known);
    }
    return known;
  }

  ValueBounds variable(Expr.VariableOf read, ScopedName scope) {
    int process = process(read.state(), scope);
    int state = state(read.state(), scope);
    Variable variable = trace.variables().get(read.variable());
    return state == OPEN || variable == null
        ? columns.ofVariable(variable, process)
        : ValueBounds.of(variable.valueAt(process, state));
  }

  ValueBounds name(int process) {
    return process == OPEN ? ValueBounds.ANY : string(trace.processNames().get(process));
  }

  ValueBounds property(Expr.StateProperty read, ScopedName scope) {
    int process = process(read.state(), scope);
    int state = state(read.state(), scope);
    return switch (read.property()) {
      case SEQ -> state == OPEN ? columns.ofStateNumbers(process) : ValueBounds.of(state);
      case TS ->
          state == OPEN
              ? columns.ofTimestamps(process)
              : ValueBounds.of(trace.timestamps().floorAt(process, state));
      case STAMPED ->
          state == OPEN
              ? new ValueBounds(0, 1)
              : ValueBounds.of(trace.timestamps().stampedAt(process, state));
      case LABEL ->
          state == OPEN
              ? new ValueBounds(0, Long.MAX_VALUE)
              : ValueBounds.of(trace.labels().codeAt(process, state));
    };
  }

  ValueBounds field(Expr.FieldOf read, ScopedName scope) {
    return columns.ofField(trace.fields().get(read.field()), scope.find(read.message()).subject);
  }

  ValueBounds envelope(Expr.EnvelopeOf read, ScopedName scope) {
    int message = scope.find(read.message()).subject;
    Messages messages = trace.messages();
    boolean open = message == OPEN;
    return switch (read.part()) {
      case SRC -> name(open ? OPEN : trace.events().processOf(messages.sendEvent(message)));
      case DST -> name(open ? OPEN : messages.destination(message));
      case LOST ->
          open
              ? ValueBounds.MAYBE
              : ValueBounds.of(messages.receiveEvent(message) == Messages.LOST);
      case DELIVERIES -> columns.ofDeliveries(message);
    };
  }

  ValueBounds key(ScopedName key, boolean asText) {
    MapVariable map = trace.maps().get(key.map());
    if (key.subject == OPEN) {
      return asText ? new ValueBounds(0, Long.MAX_VALUE) : columns.ofKeys(map);
    }
    return ValueBounds.of(asText ? map.keyCode(key.subject) : map.keyInteger(key.subject));
  }

  ValueBounds entry(MapRef read, int key, ScopedName scope) {
    MapVariable map = trace.maps().get(read.map());
    ValueBounds known = map == null ? null : ofKey(map, read.state(), key, scope, map::value);
    return known != null ? known : columns.ofMap(map, process(read.state(), scope));
  }

  ValueBounds presence(MapRef read, int key, ScopedName scope) {
    MapVariable map = trace.maps().get(read.map());
    if (map == null) {
      return ValueBounds.FALSE;
    }
    ValueBounds known = ofKey(map, read.state(), key, scope, at -> map.isRemoval(at) ? 0 : 1);
    return known != null ? known : ValueBounds.MAYBE;
  }

  ValueBounds size(MapRef read, ScopedName scope) {
    MapVariable map = trace.maps().get(read.map());
    int state = state(read.state(), scope);
    return map == null || state == OPEN
        ? new ValueBounds(0, map == null ? 0 : map.keyCount())
        : ValueBounds.of(map.sizes().valueAt(process(read.state(), scope), state));
  }

  /** What the key's changes give, with 0 before the first. Null if too much is open. */
  private ValueBounds ofKey(
      MapVariable map, StateRef at, int key, ScopedName scope, IntToLongFunction ofChange) {
    int process = process(at, scope);
    int state = state(at, scope);
    if (key == MapVariable.ABSENT
        || (process != OPEN && map.first(process) == map.first(process + 1))) {
      return ValueBounds.of(0);
    }
    if (key == ANY_KEY || process == OPEN) {
      return null;
    }
    int change = map.changeIn(process, state == OPEN ? Integer.MAX_VALUE : state, key);
    if (state != OPEN) {
      return ValueBounds.of(change < 0 ? 0 : ofChange.applyAsLong(change));
    }
    ValueBounds values = ValueBounds.of(0);
    for (int seen = 0; change >= 0 && seen < MOST_CHANGES; seen++) {
      values = values.union(ValueBounds.of(ofChange.applyAsLong(change)));
      change = map.changeIn(process, map.state(change) - 1, key);
    }
    return change < 0 ? values : null;
  }

  /** Exact within one process; across two it takes no account of messages. */
  ValueBounds before(Expr.Before before, ScopedName scope) {
    int earlier = state(before.earlier(), scope);
    int later = state(before.later(), scope);
    if (earlier == OPEN || later == OPEN) {
      return ValueBounds.MAYBE;
    }
    boolean oneProcess = process(before.earlier(), scope) == process(before.later(), scope);
    return oneProcess || earlier == 0 || later == 0
        ? ValueBounds.of(earlier < later)
        : ValueBounds.MAYBE;
  }

  ValueBounds sameState(Expr.SameState same, ScopedName scope) {
    ValueBounds process = same(process(same.left(), scope), process(same.right(), scope));
    return process.equals(ValueBounds.TRUE)
        ? same(state(same.left(), scope), state(same.right(), scope))
        : process;
  }

  static ValueBounds same(int one, int other) {
    return one == OPEN || other == OPEN ? ValueBounds.MAYBE : ValueBounds.of(one == other);
  }

  int process(StateRef reference, ScopedName scope) {
    return ScopedName.process(reference, scope, trace);
  }

  private int state(StateRef reference, ScopedName scope) {
    return ScopedName.state(reference, scope, trace);
  }
}
