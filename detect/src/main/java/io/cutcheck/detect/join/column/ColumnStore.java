package io.cutcheck.detect.join.column;

import io.cutcheck.detect.formula.StepFunction;
import io.cutcheck.detect.join.algebra.Scalar;
import io.cutcheck.detect.join.algebra.Scalars;
import io.cutcheck.detect.join.algebra.StateTerm;
import io.cutcheck.detect.join.algebra.StringCodes;
import io.cutcheck.query.meter.Meter;
import io.cutcheck.trace.Trace;
import io.cutcheck.trace.Variable;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.function.IntToLongFunction;

/**
 * Computes, for one question, the expressions that read a single state and those before it. Each
 * becomes a {@link StepColumn} for each process, by merging the changes of what it reads.
 */
public final class ColumnStore {
  private final Trace trace;
  private final StringCodes codes;
  private final Meter meter;
  private final StepFunction.Builder builder = new StepFunction.Builder();

  /** By the expression without its names, so that {@code p.term} and {@code q.term} share. */
  private final Map<Object, StepColumn[]> columns = new HashMap<>();

  public ColumnStore(Trace trace, StringCodes codes, Meter meter) {
    this.trace = trace;
    this.codes = codes;
    this.meter = meter;
  }

  /** The one state that the scalar reads, if it is made only of operators and attributes. */
  public static Optional<StateTerm> onlyState(Scalar scalar) {
    Set<StateTerm> states = new HashSet<>();
    for (Scalar part : Scalars.parts(scalar).toList()) {
      if (part instanceof Scalar.OfState read) {
        states.add(read.state().base());
      } else if (!(part instanceof Scalar.Apply || part instanceof Scalar.Literal)) {
        return Optional.empty();
      }
    }
    return states.size() == 1 ? states.stream().findFirst() : Optional.empty();
  }

  /**
   * The columns of a scalar that has an {@link #onlyState}, by process. Each is made when needed.
   */
  public IntFunction<StepColumn> columnsOf(Scalar scalar) {
    StepColumn[] made =
        columns.computeIfAbsent(shapeOf(scalar), _ -> new StepColumn[trace.processNames().size()]);
    return process -> {
      if (made[process] == null) {
        made[process] = new StepColumn(stepsOf(scalar, process));
      }
      return made[process];
    };
  }

  /** Whether the scalar has one value for each of these processes, in all its states. */
  public boolean isConstant(Scalar scalar, int[] processes) {
    IntFunction<StepColumn> byProcess = columnsOf(scalar);
    return Arrays.stream(processes).allMatch(it -> byProcess.apply(it).steps().size() == 1);
  }

  /** An object that is equal for two scalars just if they read the same of their state. */
  public static Object shapeOf(Scalar scalar) {
    return switch (scalar) {
      case Scalar.OfState read ->
          Arrays.asList(read.attribute(), read.variable(), read.state().stepsBack());
      case Scalar.Apply apply ->
          List.of(apply.operator(), apply.operands().stream().map(ColumnStore::shapeOf).toList());
      default -> scalar;
    };
  }

  private StepFunction stepsOf(Scalar scalar, int process) {
    StepFunction steps =
        switch (scalar) {
          case Scalar.Literal literal -> constant(process, literal.value());
          case Scalar.OfState read -> delayed(attribute(read, process), read.state().stepsBack());
          case Scalar.Apply apply -> merged(apply, process);
          default -> throw new IllegalArgumentException("not a function of one state: " + scalar);
        };
    meter.charge(steps.size());
    return steps;
  }

  private StepFunction attribute(Scalar.OfState read, int process) {
    return switch (read.attribute()) {
      case VARIABLE -> assignments(trace.variables().get(read.variable()), process);
      case MAP_SIZE -> assignments(trace.maps().get(read.variable()).sizes(), process);
      case NAME -> constant(process, codes.nameOf(process));
      case SEQ -> everyState(process, state -> state);
      case LABEL -> everyState(process, state -> trace.labels().codeAt(process, state));
      case TS -> everyState(process, state -> trace.timestamps().floorAt(process, state));
    };
  }

  private static StepFunction constant(int process, long value) {
    return new StepFunction(process, new int[1], new long[] {value});
  }

  private StepFunction assignments(Variable variable, int process) {
    int end = variable.first(process + 1);
    builder.start(process, end - variable.first(process));
    for (int assignment = variable.first(process); assignment < end; assignment++) {
      builder.set(variable.state(assignment), variable.value(assignment));
    }
    return builder.build();
  }

  private StepFunction everyState(int process, IntToLongFunction value) {
    int last = trace.events().countOf(process);
    builder.start(process, last);
    for (int state = 0; state <= last; state++) {
      builder.set(state, value.applyAsLong(state));
    }
    return builder.build();
  }

  /** State 0 is its own predecessor, so the first step only grows longer. */
  private StepFunction delayed(StepFunction steps, int delay) {
    if (delay == 0) {
      return steps;
    }
    int last = trace.events().countOf(steps.process());
    builder.start(steps.process(), steps.size()).set(0, steps.value(0));
    for (int step = 1; step < steps.size() && steps.start(step) + delay <= last; step++) {
      builder.set(steps.start(step) + delay, steps.value(step));
    }
    return builder.build();
  }

  private StepFunction merged(Scalar.Apply apply, int process) {
    StepFunction[] inputs = new StepFunction[apply.operands().size()];
    int changes = 0;
    for (int i = 0; i < inputs.length; i++) {
      inputs[i] = stepsOf(apply.operands().get(i), process);
      changes = Math.min(changes + inputs[i].size(), trace.events().countOf(process) + 1);
    }
    meter.charge((long) changes * inputs.length);
    int[] at = new int[inputs.length];
    long[] values = new long[inputs.length];
    builder.start(process, changes);
    for (int state = 0; state != Integer.MAX_VALUE; ) {
      int next = Integer.MAX_VALUE;
      for (int i = 0; i < inputs.length; i++) {
        at[i] += inputs[i].end(at[i]) == state ? 1 : 0;
        values[i] = inputs[i].value(at[i]);
        next = Math.min(next, inputs[i].end(at[i]));
      }
      builder.set(state, apply.operator().apply(values, values.length));
      state = next;
    }
    return builder.build();
  }
}
