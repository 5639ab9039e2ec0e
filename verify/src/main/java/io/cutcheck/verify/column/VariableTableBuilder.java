package io.cutcheck.verify.column;

import io.cutcheck.query.meter.Meter;
import io.cutcheck.trace.Variable;
import io.cutcheck.verify.run.MapChanges;
import io.cutcheck.verify.run.Run;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Optional;
import java.util.function.IntConsumer;
import java.util.function.IntFunction;
import java.util.function.IntUnaryOperator;

/** Builds the {@link StepTable} of a column that has one value in each state. */
final class VariableTableBuilder {
  private final Run run;
  private final Column column;
  private int[] states;
  private long[] values;
  private int steps;

  VariableTableBuilder(Run run, Column column) {
    this.run = run;
    this.column = column;
  }

  /** Without a variable, it is always 0. */
  StepTable of(Optional<Variable> variable, Meter meter) {
    return build(
        process -> variable.isPresent() ? variable.get().first(process) : 0,
        process -> variable.ifPresent(it -> addAssignments(it, process)),
        meter);
  }

  StepTable ofSizes(Optional<MapChanges> map, Meter meter) {
    return build(
        process -> map.isPresent() ? map.get().first(process) : 0,
        process -> map.ifPresent(it -> addSizes(it, process)),
        meter);
  }

  StepTable ofEvents(Meter meter) {
    return build(run::first, this::addEvents, meter);
  }

  StepTable ofValues(IntFunction<long[]> ofProcess, Meter meter) {
    return build(run::first, process -> addValues(ofProcess.apply(process)), meter);
  }

  private StepTable build(IntUnaryOperator firstChange, IntConsumer addChanges, Meter meter) {
    int changes = firstChange.applyAsInt(run.processes());
    meter.charge(changes + run.processes());
    // A test leaves few steps, as a rule, and so does a running aggregate.
    boolean isSparse = column.test() != null || column.source() == Column.Source.DERIVED;
    states = new int[run.processes() + (isSparse ? 0 : changes)];
    values = new long[states.length];
    int[] firstStep = new int[run.processes() + 1];
    char[] processes = new char[run.processes()];
    for (int process = 0; process < processes.length; process++) {
      processes[process] = (char) process;
      // Room for a step at each change, so that adding one needs no test.
      int room = steps + firstChange.applyAsInt(process + 1) - firstChange.applyAsInt(process) + 1;
      states = IntArrays.grow(states, room, steps);
      values = LongArrays.grow(values, room, steps);
      states[steps] = 0;
      values[steps++] = 0;
      addChanges.accept(process);
      firstStep[process + 1] = steps = keepSteps(firstStep[process], steps);
    }

    return new StepTable(
        column,
        new int[] {0, processes.length},
        new int[] {0, steps},
        processes,
        firstStep,
        new int[processes.length],
        states,
        values);
  }

  private void addAssignments(Variable variable, int process) {
    int shift = steps - variable.first(process);
    for (int at = variable.first(process), end = variable.first(process + 1); at < end; at++) {
      states[at + shift] = variable.state(at);
      values[at + shift] = variable.value(at);
    }
    steps = variable.first(process + 1) + shift;
  }

  private void addSizes(MapChanges map, int process) {
    for (int at = map.first(process), end = map.first(process + 1); at < end; at++) {
      if (at + 1 == end || map.state(at + 1) > map.state(at)) {
        states[steps] = map.state(at);
        values[steps++] = map.sizeAfter(at);
      }
    }
  }

  private void addValues(long[] byState) {
    values[steps - 1] = byState[0];
    for (int state = 1; state < byState.length; state++) {
      states[steps] = state;
      values[steps++] = byState[state];
    }
  }

  private void addEvents(int process) {
    Column.Source source = column.source();
    int zero = steps - 1;
    int before = run.first(process) - 1;
    long value = 0;
    for (int state = 1, last = run.length(process); state <= last; state++) {
      if (source == Column.Source.STAMPED) {
        value = run.hasTimestamp(before + state) ? 1 : 0;
      } else if (source != Column.Source.TS) {
        value = source == Column.Source.SEQ ? state : run.label(before + state);
      } else if (run.hasTimestamp(before + state)) {
        value = run.timestampFloor(before + state);
      }
      states[zero + state] = state;
      values[zero + state] = value;
    }
    steps += run.length(process);
  }

  /**
   * Of what was added after a process's first step, keeps what changes the column. Returns its end.
   */
  private int keepSteps(int first, int end) {
    if (column.test() != null) {
      column.test().apply(values, first, end, values);
    }
    int start = first + 1 < end && states[first + 1] == 0 ? first + 1 : first;
    long last = values[first] = values[start];
    int kept = first + 1;
    for (int at = start + 1; at < end; at++) {
      long change = values[at] ^ last;
      states[kept] = states[at];
      values[kept] = last = values[at];
      kept += (int) ((change | -change) >>> 63);
    }
    return kept;
  }
}
