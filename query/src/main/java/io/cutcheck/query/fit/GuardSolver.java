package io.cutcheck.query.fit;

import static io.cutcheck.query.fit.ScopedName.OPEN;

import io.cutcheck.query.Expr;
import io.cutcheck.query.Expr.Domain;
import io.cutcheck.query.Expr.StateRef;
import io.cutcheck.query.Lists;
import io.cutcheck.query.Relation;
import io.cutcheck.trace.Field;
import io.cutcheck.trace.MapVariable;
import io.cutcheck.trace.Messages;
import io.cutcheck.trace.Strings;
import io.cutcheck.trace.Trace;
import io.cutcheck.trace.Variable;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.IntPredicate;

/**
 * Looks for processes, states, messages and keys that satisfy some guards, by backtracking, and
 * drops a choice as soon as intervals rule it out. It ignores causality, so it errs only towards
 * "maybe". For guards on one state or one message it is exact, since each occurs in some cut.
 */
final class GuardSolver {
  /** A prime above any count. Stepping by it visits all blocks. */
  private static final long STRIDE = 2_654_435_761L;

  private static final int BLOCK = 64;

  private final RunSchema schema;
  private final Trace trace;
  private final IntervalEvaluator evaluator;
  private final List<Guard> guards;
  private final Map<ScopedName, List<Expr>> reads = new LinkedHashMap<>();
  private final List<ScopedName> open;

  /** Begins a search. It says "maybe" once the evaluator has used up its allowance. */
  GuardSolver(List<Guard> given, RunSchema schema, IntervalEvaluator evaluator) {
    this.schema = schema;
    this.trace = schema.trace();
    this.evaluator = evaluator;
    this.guards = new ArrayList<>(given);
    given.forEach(this::addReads);
    for (ScopedName key : List.copyOf(reads.keySet())) {
      if (key.domain instanceof Domain.PresentKeys(String name, Expr.MapRef map, var span)
          && !name.equals(map.state().boundName().orElse(null))) {
        guards.add(
            new Guard(new Expr.HasKey(map, new Expr.KeyName(name, span), false, span), true, key));
        addReads(guards.getLast());
      }
    }
    this.open = List.copyOf(reads.keySet());
    evaluator.begin(open.stream().filter(this::hasValuesToTry).count() <= 1);
  }

  /** A name that only says whose history is meant adds no combinations to try. */
  private boolean hasValuesToTry(ScopedName name) {
    return !reads.get(name).isEmpty()
        || Lists.none(
            open,
            other ->
                other.domain instanceof Domain.StateHistory history
                    && history
                            .state()
                            .boundName()
                            .map(source -> other.outer.find(source))
                            .orElse(null)
                        == name);
  }

  private void addReads(Guard guard) {
    guard
        .reads()
        .forEach((name, read) -> reads.computeIfAbsent(name, _ -> new ArrayList<>()).addAll(read));
  }

  /** Whether the guards may all hold, with the subjects that are already chosen. */
  boolean maySatisfy() {
    return choose(0);
  }

  /**
   * Whether the guards may all hold while the name stands for a subject that passes the test. The
   * test comes first, and should be cheap.
   */
  boolean maySelect(ScopedName name, BooleanSupplier test) {
    boolean found =
        anySubject(
            name,
            subject -> {
              evaluator.charge();
              name.subject = subject;
              return evaluator.isExhausted() || (test.getAsBoolean() && maySatisfy());
            });
    name.subject = OPEN;
    return found;
  }

  /** Chooses every name's subject first, and then the states. */
  private boolean choose(int step) {
    boolean certain = true;
    for (Guard guard : guards) {
      ValueBounds value = evaluator.of(guard.condition(), guard.scope());
      if (value.equals(ValueBounds.of(!guard.truth()))) {
        return evaluator.isExhausted();
      }
      certain &= value.isExact();
    }
    if ((certain && step >= open.size()) || step == 2 * open.size() || evaluator.isExhausted()) {
      return true;
    }
    ScopedName name = open.get(step % open.size());
    return step < open.size() ? chooseSubject(name, step + 1) : chooseState(name, step + 1);
  }

  private boolean chooseSubject(ScopedName name, int next) {
    if (name.subject != OPEN || name.domain instanceof Domain.StateHistory) {
      return choose(next);
    }
    boolean found =
        anySubject(
            name,
            subject -> {
              name.subject = subject;
              return !equalsItsPartner(name) && choose(next);
            });
    name.subject = OPEN;
    return found;
  }

  /** Whether a process, message or key that the name may stand for passes the test. */
  boolean anySubject(ScopedName name, IntPredicate test) {
    return switch (name.domain) {
      case Domain.MessageSet set -> anyMessage(name, set.stage(), test);
      case Domain.PresentKeys _, Domain.AllKeys _ -> {
        MapVariable map = trace.maps().get(name.map());
        int process =
            name.domain.source().map(at -> ScopedName.process(at, name.outer, trace)).orElse(OPEN);
        yield map != null
            && (process == OPEN
                ? anyBetween(0, map.keyCount(), test)
                : anyBetween(
                    map.first(process), map.first(process + 1), at -> test.test(map.key(at))));
      }
      default -> {
        int[] processes = schema.processes(name.domain);
        yield anyBetween(0, processes.length, at -> test.test(processes[at]));
      }
    };
  }

  private boolean anyMessage(ScopedName name, Expr.MessageStage stage, IntPredicate test) {
    Messages messages = trace.messages();
    IntPredicate ofItsKind = kindTest(name);
    boolean lostToo = stage != Expr.MessageStage.RECEIVED;
    return ofItsKind != null
        && anyScattered(
            messages.count(),
            message -> {
              if (message % BLOCK == 0) {
                evaluator.charge();
              }
              return ofItsKind.test(message)
                  && (lostToo || messages.receiveEvent(message) != Messages.LOST)
                  && test.test(message);
            });
  }

  /**
   * Whether a number below the count passes the test. Messages are numbered by sender, so in plain
   * order a kind that only the last processes send would be found last.
   */
  static boolean anyScattered(int count, IntPredicate test) {
    int blocks = Math.ceilDiv(count, BLOCK);
    for (int turn = 0; turn < blocks; turn++) {
      int first = (int) (turn * STRIDE % blocks) * BLOCK;
      if (anyBetween(first, Math.min(first + BLOCK, count), test)) {
        return true;
      }
    }
    return false;
  }

  /**
   * Most guards on a message start like {@code m.kind == "pay"}. Reading that from its column
   * spares the evaluator all the other messages. Null if the run has no such string.
   */
  private IntPredicate kindTest(ScopedName message) {
    for (Guard guard : guards) {
      if (kindsIn(guard)
              instanceof Expr.InList(Expr.FieldOf read, List<Expr> kinds, boolean negated, _)
          && negated != guard.truth()
          && guard.scope().find(read.message()) == message
          && trace.fields().get(read.field()) instanceof Field field
          && Lists.all(kinds, Expr.StringLiteral.class::isInstance)) {
        BitSet codes = new BitSet();
        kinds.stream()
            .mapToInt(it -> trace.strings().codeOf(((Expr.StringLiteral) it).value()))
            .filter(code -> code != Strings.ABSENT)
            .forEach(codes::set);
        return codes.isEmpty() ? null : candidate -> codes.get((int) field.valueOf(candidate));
      }
    }
    return _ -> true;
  }

  /** With {@code ==} or {@code !=} as a list of one. */
  private static Expr kindsIn(Guard guard) {
    return guard.condition()
            instanceof Expr.Comparison(var relation, Expr left, Expr.StringLiteral kind, var span)
        ? new Expr.InList(left, List.of(kind), relation != Relation.EQUAL, span)
        : guard.condition();
  }

  private boolean equalsItsPartner(ScopedName name) {
    for (ScopedName other : open) {
      if (other != name && other.domain == name.domain && other.subject == name.subject) {
        return true;
      }
    }
    return false;
  }

  private boolean chooseState(ScopedName name, int next) {
    if (reads.get(name).isEmpty() || name.domain instanceof Domain.MessageSet) {
      return choose(next);
    }
    int process = ScopedName.process(new StateRef.Bound(name.name), name, trace);
    int first = name.domain instanceof Domain.EventStates ? 1 : 0;
    int last = trace.events().countOf(process);
    IntPredicate withItsLabel = labelTest(name, process);
    IntPredicate test =
        state -> {
          name.state = state;
          return state >= first && state <= last && withItsLabel.test(state) && choose(next);
        };
    boolean found =
        Lists.all(reads.get(name), GuardSolver::changesOnlyByAssignment)
            ? test.test(first) || anyAssignment(reads.get(name), process, test)
            : anyBetween(first, last + 1, test);
    name.state = OPEN;
    return found;
  }

  /** As {@link #kindTest}, for a guard like {@code label(e) == "crash"}. */
  private IntPredicate labelTest(ScopedName name, int process) {
    for (Guard guard : guards) {
      if (guard.condition()
              instanceof
              Expr.Comparison(
                  var relation,
                  Expr.StateProperty(var state, var property, _),
                  Expr.StringLiteral label,
                  _)
          && relation == (guard.truth() ? Relation.EQUAL : Relation.NOT_EQUAL)
          && property == Expr.Property.LABEL
          && state instanceof StateRef.Bound(String bound)
          && guard.scope().find(bound) == name) {
        int code = trace.strings().codeOf(label.value());
        return candidate -> {
          evaluator.charge();
          return evaluator.isExhausted() || trace.labels().codeAt(process, candidate) == code;
        };
      }
    }
    return _ -> true;
  }

  private static boolean changesOnlyByAssignment(Expr read) {
    return read instanceof Expr.NameOf
        || (read instanceof Expr.VariableOf it && it.state() instanceof StateRef.Bound);
  }

  private boolean anyAssignment(List<Expr> reads, int process, IntPredicate test) {
    return reads.stream()
        .map(
            read ->
                read instanceof Expr.VariableOf it ? trace.variables().get(it.variable()) : null)
        .distinct()
        .anyMatch(
            (Variable variable) ->
                variable != null
                    && anyBetween(
                        variable.first(process),
                        variable.first(process + 1),
                        assignment -> test.test(variable.state(assignment))));
  }

  private static boolean anyBetween(int from, int to, IntPredicate test) {
    for (int at = from; at < to; at++) {
      if (test.test(at)) {
        return true;
      }
    }
    return false;
  }
}
