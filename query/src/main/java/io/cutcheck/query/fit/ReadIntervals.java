package io.cutcheck.query.fit;

import static io.cutcheck.query.fit.BoundName.OPEN;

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
final class ReadIntervals {
  /** For a key that is not yet known; {@link MapVariable#ABSENT} is one that the map never has. */
  static final int ANY_KEY = -2;

  /** A key that changes more often than this in one process counts as any key. */
  private static final int MOST_CHANGES = 8;

  private final Trace trace;
  private final ColumnIntervals columns;
  private final Map<String, ValueInterval> codes = new HashMap<>();

  ReadIntervals(Trace trace, ColumnIntervals columns) {
    this.trace = trace;
    this.columns = columns;
  }

  /** Strings that the run lacks get codes of their own, below zero. */
  ValueInterval string(String value) {
    ValueInterval known = codes.get(value);
    if (known == null) {
      int code = trace.strings().codeOf(value);
      known = ValueInterval.of(code >= 0 ? code : -1 - codes.size());
      codes.put(value, known);
    }
    return known;
  }

  ValueInterval variable(Expr.VariableOf read, BoundName scope) {
    int process = process(read.state(), scope);
    int state = state(read.state(), scope);
    Variable variable = trace.variables().get(read.variable());
    return state == OPEN || variable == null
        ? columns.ofVariable(read.variable(), process)
        : ValueInterval.of(variable.valueAt(process, state));
  }

  ValueInterval name(int process) {
    return process == OPEN ? ValueInterval.ANY : string(trace.processNames().get(process));
  }

  ValueInterval property(Expr.StateProperty read, BoundName scope) {
    int process = process(read.state(), scope);
    int state = state(read.state(), scope);
    return switch (read.property()) {
      case SEQ -> state == OPEN ? columns.ofStateNumbers(process) : ValueInterval.of(state);
      case TS ->
          state == OPEN
              ? columns.ofTimestamps(process)
              : ValueInterval.of(trace.timestamps().floorAt(process, state));
      case LABEL ->
          state == OPEN
              ? new ValueInterval(0, Long.MAX_VALUE)
              : ValueInterval.of(trace.labels().codeAt(process, state));
    };
  }

  ValueInterval field(Expr.FieldOf read, BoundName scope) {
    return columns.ofField(read.field(), scope.find(read.message()).subject);
  }

  ValueInterval envelope(Expr.EnvelopeOf read, BoundName scope) {
    int message = scope.find(read.message()).subject;
    Messages messages = trace.messages();
    boolean open = message == OPEN;
    return switch (read.part()) {
      case SRC -> name(open ? OPEN : trace.events().processOf(messages.sendEvent(message)));
      case DST -> name(open ? OPEN : messages.destination(message));
      case LOST ->
          open
              ? ValueInterval.MAYBE
              : ValueInterval.of(messages.receiveEvent(message) == Messages.LOST);
      case DELIVERIES -> columns.ofDeliveries(message);
    };
  }

  ValueInterval key(BoundName key, boolean asText) {
    MapVariable map = trace.maps().get(key.map());
    if (key.subject == OPEN) {
      return asText ? new ValueInterval(0, Long.MAX_VALUE) : columns.ofKeys(map);
    }
    return ValueInterval.of(asText ? map.keyCode(key.subject) : map.keyInteger(key.subject));
  }

  ValueInterval entry(MapRef read, int key, BoundName scope) {
    MapVariable map = trace.maps().get(read.map());
    ValueInterval known = map == null ? null : ofKey(map, read.state(), key, scope, map::value);
    return known != null ? known : columns.ofMap(map, process(read.state(), scope));
  }

  ValueInterval presence(MapRef read, int key, BoundName scope) {
    MapVariable map = trace.maps().get(read.map());
    if (map == null) {
      return ValueInterval.FALSE;
    }
    ValueInterval known = ofKey(map, read.state(), key, scope, at -> map.isRemoval(at) ? 0 : 1);
    return known != null ? known : ValueInterval.MAYBE;
  }

  ValueInterval size(MapRef read, BoundName scope) {
    MapVariable map = trace.maps().get(read.map());
    int state = state(read.state(), scope);
    return map == null || state == OPEN
        ? new ValueInterval(0, map == null ? 0 : map.keyCount())
        : ValueInterval.of(map.sizes().valueAt(process(read.state(), scope), state));
  }

  /** What the key's changes give, with 0 before the first. Null if too much is open. */
  private ValueInterval ofKey(
      MapVariable map, StateRef at, int key, BoundName scope, IntToLongFunction ofChange) {
    int process = process(at, scope);
    int state = state(at, scope);
    if (key == MapVariable.ABSENT
        || (process != OPEN && map.first(process) == map.first(process + 1))) {
      return ValueInterval.of(0);
    }
    if (key == ANY_KEY || process == OPEN) {
      return null;
    }
    int change = map.changeIn(process, state == OPEN ? Integer.MAX_VALUE : state, key);
    if (state != OPEN) {
      return ValueInterval.of(change < 0 ? 0 : ofChange.applyAsLong(change));
    }
    ValueInterval values = ValueInterval.of(0);
    for (int seen = 0; change >= 0 && seen < MOST_CHANGES; seen++) {
      values = values.union(ValueInterval.of(ofChange.applyAsLong(change)));
      change = map.changeIn(process, map.state(change) - 1, key);
    }
    return change < 0 ? values : null;
  }

  /** Exact within one process; across two it takes no account of messages. */
  ValueInterval before(Expr.Before before, BoundName scope) {
    int earlier = state(before.earlier(), scope);
    int later = state(before.later(), scope);
    if (earlier == OPEN || later == OPEN) {
      return ValueInterval.MAYBE;
    }
    boolean oneProcess = process(before.earlier(), scope) == process(before.later(), scope);
    return oneProcess || earlier == 0 || later == 0
        ? ValueInterval.of(earlier < later)
        : ValueInterval.MAYBE;
  }

  ValueInterval sameState(Expr.SameState same, BoundName scope) {
    ValueInterval process = same(process(same.left(), scope), process(same.right(), scope));
    return process.equals(ValueInterval.TRUE)
        ? same(state(same.left(), scope), state(same.right(), scope))
        : process;
  }

  static ValueInterval same(int one, int other) {
    return one == OPEN || other == OPEN ? ValueInterval.MAYBE : ValueInterval.of(one == other);
  }

  int process(StateRef reference, BoundName scope) {
    return BoundName.process(reference, scope, trace);
  }

  private int state(StateRef reference, BoundName scope) {
    return BoundName.state(reference, scope, trace);
  }
}
