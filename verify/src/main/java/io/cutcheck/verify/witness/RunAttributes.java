package io.cutcheck.verify.witness;

import io.cutcheck.query.ClockSkew;
import io.cutcheck.query.Expr;
import io.cutcheck.query.meter.Meter;
import io.cutcheck.trace.Variable;
import io.cutcheck.verify.run.Run;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.function.LongUnaryOperator;

/** What a query can read of a state or a message. None of it depends on the cut. */
final class RunAttributes {
  final Run run;
  final ClockSkew skew;
  final Meter meter;
  private final long[] nameCodes;
  private final Map<String, Optional<MapHistory>> maps = new HashMap<>();

  /** By process and state, what {@code ts} gives. Filled in on first use. */
  private final long[][] timestamps;

  private CausalOrder order;

  RunAttributes(Run run, ClockSkew skew, Meter meter) {
    this.run = run;
    this.skew = skew;
    this.meter = meter;
    nameCodes = run.names().stream().mapToLong(run::code).toArray();
    timestamps = new long[run.processes()][];
  }

  /** Nothing, if the map never has a key. */
  Optional<MapHistory> map(String name) {
    return maps.computeIfAbsent(
        name, _ -> run.map(name).map(it -> new MapHistory(it, run.processes(), meter)));
  }

  /** In a state: the last value that its process has assigned, or 0. */
  static LongUnaryOperator lastAssigned(Optional<Variable> variable) {
    Variable known = variable.orElse(null);
    return state ->
        known == null ? 0 : known.valueAt(PackedState.process(state), PackedState.number(state));
  }

  long name(long state) {
    return nameCodes[PackedState.process(state)];
  }

  LongUnaryOperator property(Expr.Property property) {
    return switch (property) {
      case SEQ -> PackedState::number;
      case LABEL -> state -> PackedState.number(state) == 0 ? 0 : run.label(event(state));
      case TS -> state -> timestampsOf(PackedState.process(state))[PackedState.number(state)];
    };
  }

  private long[] timestampsOf(int process) {
    if (timestamps[process] == null) {
      meter.charge(run.length(process));
      long[] last = new long[run.length(process) + 1];
      for (int number = 1; number < last.length; number++) {
        int event = event(PackedState.of(process, number));
        last[number] = run.hasTimestamp(event) ? run.timestampFloor(event) : last[number - 1];
      }
      timestamps[process] = last;
    }
    return timestamps[process];
  }

  LongUnaryOperator envelope(Expr.Envelope part) {
    return switch (part) {
      case SRC -> message -> name(sender(message));
      case DST -> message -> nameCodes[run.destination((int) message)];
      case LOST -> message -> run.receive((int) message) == Run.LOST ? 1 : 0;
      case DELIVERIES -> message -> run.deliveries((int) message);
    };
  }

  long sender(long message) {
    return stateAfter(run.send((int) message));
  }

  long receiver(long message) {
    return stateAfter(run.receive((int) message));
  }

  /** A state 0 is before every event, and nothing is before it. */
  boolean isBefore(long a, long b) {
    if (PackedState.number(a) == 0 || PackedState.number(b) == 0) {
      return PackedState.number(b) > 0;
    }
    if (PackedState.process(a) == PackedState.process(b)) {
      return PackedState.number(a) < PackedState.number(b);
    }
    if (order == null) {
      order = new CausalOrder(run, skew, meter);
    }
    return order.precedes(event(a), event(b));
  }

  private long stateAfter(int event) {
    return PackedState.of(run.processOf(event), run.number(event));
  }

  private int event(long state) {
    return run.first(PackedState.process(state)) + PackedState.number(state) - 1;
  }
}
