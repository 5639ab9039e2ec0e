package io.cutcheck.detect.join.column;

import io.cutcheck.detect.join.algebra.OneOf;
import io.cutcheck.detect.join.algebra.Scalar;
import io.cutcheck.detect.join.algebra.Scalars;
import io.cutcheck.detect.join.algebra.Shapes;
import io.cutcheck.detect.join.algebra.StateTerm;
import io.cutcheck.detect.join.algebra.StringCodes;
import io.cutcheck.detect.limits.EngineLimits;
import io.cutcheck.detect.order.RankedBitSet;
import io.cutcheck.query.meter.Meter;
import io.cutcheck.trace.Trace;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.IntToLongFunction;
import java.util.function.Supplier;

/**
 * Computes, for one question, the expressions that read a single state and those before it. Each
 * becomes a {@link StepColumn}, by merging the changes of what it reads.
 */
public final class ColumnStore {
  private static final Set<Scalar.StateAttribute> DENSE =
      EnumSet.of(
          Scalar.StateAttribute.SEQ,
          Scalar.StateAttribute.LABEL,
          Scalar.StateAttribute.TS,
          Scalar.StateAttribute.STAMPED);

  /** These depend on the order of events, and have no column. */
  private static final Set<Scalar.StateAttribute> OF_THE_ORDER =
      EnumSet.of(
          Scalar.StateAttribute.RANK,
          Scalar.StateAttribute.FIRST_TICK,
          Scalar.StateAttribute.LAST_TICK);

  private final RunIndexes indexes;
  private final Trace trace;
  private final int[] origins;
  private final int processes;
  private final StringCodes codes;
  private final Meter meter;

  /** By the expression without its names, so that {@code p.term} and {@code q.term} share. */
  private final Map<Object, StepColumn> columns = new HashMap<>();

  private final long mostSteps;
  private long keptSteps;

  public ColumnStore(RunIndexes indexes, StringCodes codes, Meter meter) {
    this.indexes = indexes;
    this.trace = indexes.trace();
    this.origins = indexes.origins();
    this.processes = origins.length - 1;
    this.codes = codes;
    this.meter = meter;
    this.mostSteps = EngineLimits.joinColumnSteps(origins[processes], indexes.assignments);
  }

  public StringCodes codes() {
    return codes;
  }

  /** The one state that the scalar reads, if it can have a column. */
  public static Optional<StateTerm> onlyState(Scalar scalar) {
    List<StateTerm> states = new ArrayList<>(2);
    boolean readsMore =
        Scalars.contains(
            scalar,
            part ->
                part instanceof Scalar.OfState read
                    ? OF_THE_ORDER.contains(read.attribute())
                        || states.add(read.state().base())
                            && !states.getFirst().equals(states.getLast())
                    : !(part instanceof Scalar.Apply || part instanceof Scalar.Literal));
    return readsMore || states.isEmpty() ? Optional.empty() : Optional.of(states.getFirst());
  }

  /** Whether it reads something that may change at every event. */
  public static boolean isDense(Scalar scalar) {
    return Scalars.contains(
        scalar, it -> it instanceof Scalar.OfState read && DENSE.contains(read.attribute()));
  }

  /** The column of a literal, or of a scalar that has an {@link #onlyState}. */
  public StepColumn columnOf(Scalar scalar) {
    boolean isDense = isDense(scalar);
    Object shape = Shapes.of(scalar, name -> isDense ? IntArrayList.wrap(name.processes()) : 0);
    return kept(shape, () -> compute(scalar));
  }

  /** The column of a {@link Scalar.Running} aggregate. */
  public StepColumn runningColumnOf(Scalar.Reduce reduce) {
    return kept(
        reduce,
        () ->
            RunningColumn.of(
                reduce,
                columnOf(Scalars.and(reduce.conditions())),
                bodyOf(reduce),
                origins,
                meter));
  }

  private StateFunction bodyOf(Scalar.Reduce reduce) {
    if (reduce.body().equals(Scalars.seqOf(StateTerm.of(reduce.names().getFirst())))) {
      return (_, state) -> state;
    }
    StepColumn body = columnOf(reduce.body());
    return (process, state) -> body.steps().value(body.stepAt(process, state));
  }

  private StepColumn kept(Object shape, Supplier<StepColumn> computation) {
    StepColumn column = columns.get(shape);
    if (column == null) {
      column = computation.get();
      keptSteps += column.steps().size() + (origins[processes] >> 5);
      if (keptSteps > mostSteps) {
        // The join ends here, as it does when its steps are spent.
        meter.allowOnly(0);
        meter.charge(1);
      }
      columns.put(shape, column);
    }
    return column;
  }

  private StepColumn compute(Scalar scalar) {
    StepColumn column =
        switch (scalar) {
          case Scalar.Literal(long value) -> perProcess(_ -> value);
          case Scalar.OfState(StateTerm state, var attribute, String variable)
              when state.stepsBack() > 0 ->
              delayed(
                  columnOf(new Scalar.OfState(state.base(), attribute, variable)),
                  state.stepsBack());
          case Scalar.OfState read -> attribute(read);
          case Scalar.Apply apply ->
              OneOf.of(apply)
                  .filter(ColumnStore::isOfLabel)
                  .map(this::labelled)
                  .orElseGet(() -> merged(apply));
          default -> throw new IllegalArgumentException("not a function of one state: " + scalar);
        };
    meter.charge(column.steps().size() + (origins[processes] >> 6));
    return column;
  }

  /** A column of the labels themselves would have a step for nearly every state. */
  private static boolean isOfLabel(OneOf test) {
    return test.read() instanceof Scalar.OfState read
        && read.attribute() == Scalar.StateAttribute.LABEL
        && read.state().stepsBack() == 0;
  }

  private StepColumn labelled(OneOf test) {
    RankedBitSet events = indexes.labels().map(it -> it.carriersOf(test.values())).orElse(null);
    if (events == null || test.admits(0)) {
      return everyState(
          (Scalar.OfState) test.read(),
          (process, state) -> test.admits(trace.labels().codeAt(process, state)) ? 1 : 0);
    }
    StepColumn.Builder builder =
        new StepColumn.Builder(origins, Math.min(origins[processes], 2 * events.count()));
    int event = events.next(0);
    for (int process = 0; process < processes; process++) {
      builder.set(origins[process], 0);
      for (int end = trace.events().first(process + 1), next; event < end; event = next) {
        next = events.next(event + 1);
        builder.set(event + process + 1, 1);
        if (event + 1 < Math.min(next, end)) {
          builder.set(event + process + 2, 0);
        }
      }
    }
    return builder.build();
  }

  private StepColumn attribute(Scalar.OfState read) {
    return switch (read.attribute()) {
      case VARIABLE -> indexes.columnOf(trace.variables().get(read.variable()));
      case MAP_SIZE -> indexes.columnOf(trace.maps().get(read.variable()).sizes());
      case NAME -> perProcess(codes::nameOf);
      case LAST_SEQ -> perProcess(trace.events()::countOf);
      case SEQ -> everyState(read, (_, state) -> state);
      case LABEL -> everyState(read, trace.labels()::codeAt);
      case STAMPED -> everyState(read, trace.timestamps()::stampedAt);
      case TS -> everyState(read, trace.timestamps()::floorAt);
      default -> throw new IllegalArgumentException("depends on the order: " + read);
    };
  }

  private StepColumn perProcess(IntToLongFunction value) {
    StepColumn.Builder builder = new StepColumn.Builder(origins, 0);
    for (int process = 0; process < processes; process++) {
      builder.set(origins[process], value.applyAsLong(process));
    }
    return builder.build();
  }

  /** Only for the processes that the name may stand for. */
  private StepColumn everyState(Scalar.OfState read, StateFunction function) {
    int[] wanted = read.state().name().processes();
    StepColumn.Builder builder = new StepColumn.Builder(origins, 0);
    for (int process = 0; process < processes; process++) {
      int last = Arrays.binarySearch(wanted, process) < 0 ? 0 : trace.events().countOf(process);
      meter.charge(last + 1);
      for (int state = 0; state <= last; state++) {
        builder.set(origins[process] + state, function.valueAt(process, state));
      }
    }
    return builder.build();
  }

  /** State 0 is its own predecessor, so a process's first step only grows longer. */
  private StepColumn delayed(StepColumn column, int delay) {
    Steps steps = column.steps();
    StepColumn.Builder builder = new StepColumn.Builder(origins, steps.size());
    for (int process = 0; process < processes; process++) {
      int step = column.stepAt(process, 0);
      builder.set(origins[process], steps.value(step));
      while (steps.start(++step) + delay < origins[process + 1]) {
        builder.set(steps.start(step) + delay, steps.value(step));
      }
    }
    return builder.build();
  }

  /**
   * Only what is read is kept for later: a long expression would fill the memory with its parts.
   */
  private StepColumn merged(Scalar.Apply apply) {
    Steps[] inputs =
        apply.operands().stream()
            .map(it -> (it instanceof Scalar.OfState ? columnOf(it) : compute(it)).steps())
            .toArray(Steps[]::new);
    long changes = Arrays.stream(inputs).mapToLong(Steps::size).sum();
    meter.charge(Math.min(changes, origins[processes]) * inputs.length);
    StepColumn.Builder builder = new StepColumn.Builder(origins, 0);
    int[] next = new int[inputs.length];
    long[] values = new long[inputs.length];
    for (int position = 0; position < origins[processes]; ) {
      int nextPosition = Integer.MAX_VALUE;
      for (int i = 0; i < inputs.length; i++) {
        if (inputs[i].start(next[i]) == position) {
          values[i] = inputs[i].value(next[i]++);
        }
        nextPosition = Math.min(nextPosition, inputs[i].start(next[i]));
      }
      builder.set(position, apply.operator().apply(values));
      position = nextPosition;
    }
    return builder.build();
  }
}
