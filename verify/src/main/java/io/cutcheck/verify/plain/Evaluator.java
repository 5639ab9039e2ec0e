package io.cutcheck.verify.plain;

import io.cutcheck.query.Expr;
import io.cutcheck.query.Expr.Domain;
import io.cutcheck.query.Expr.StateRef;
import io.cutcheck.query.Relation;
import io.cutcheck.verify.run.Run;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntToLongFunction;
import java.util.function.LongBinaryOperator;
import java.util.function.LongSupplier;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;

/**
 * Evaluates a predicate at one consistent cut. Each node of the syntax tree becomes a lambda, so
 * that names are looked up once and not for each of a quarter of a million pairs.
 */
public final class Evaluator {
  private final Run run;
  private final int[] cut;
  private IntArrayList inFlight;

  /** The process or message that a bound name stands for just now. */
  private static final class Slot {
    int member;
  }

  private Evaluator(Run run, int[] cut) {
    this.run = run;
    this.cut = cut;
  }

  public static boolean isTrue(Expr predicate, Run run, int[] cut) {
    return new Evaluator(run, cut).compile(predicate, Map.of()).getAsLong() != 0;
  }

  public static Evaluator at(Run run, int[] cut) {
    return new Evaluator(run, cut);
  }

  /** A part of a query, as a function of what the names around it stand for, outermost first. */
  public ToLongFunction<int[]> function(Expr expr, List<String> names) {
    Slot[] slots = new Slot[names.size()];
    Map<String, Slot> scope = new HashMap<>();
    for (int i = 0; i < slots.length; i++) {
      slots[i] = new Slot();
      scope.put(names.get(i), slots[i]);
    }
    LongSupplier value = compile(expr, scope);
    return members -> {
      for (int i = 0; i < slots.length; i++) {
        slots[i].member = members[i];
      }
      return value.getAsLong();
    };
  }

  /** The meaning of an operator. Arithmetic that would wrap throws. */
  public static LongBinaryOperator meaning(Expr.Operator operator) {
    return switch (operator) {
      case ADD -> Math::addExact;
      case SUBTRACT -> Math::subtractExact;
      case MULTIPLY -> Math::multiplyExact;
      case DIVIDE -> Math::floorDiv;
      case REMAINDER -> Math::floorMod;
    };
  }

  private static LongBinaryOperator meaning(Relation relation) {
    return switch (relation) {
      case EQUAL -> (a, b) -> a == b ? 1 : 0;
      case NOT_EQUAL -> (a, b) -> a != b ? 1 : 0;
      case LESS -> (a, b) -> a < b ? 1 : 0;
      case AT_MOST -> (a, b) -> a <= b ? 1 : 0;
      case GREATER -> (a, b) -> a > b ? 1 : 0;
      case AT_LEAST -> (a, b) -> a >= b ? 1 : 0;
    };
  }

  private LongSupplier compile(Expr expr, Map<String, Slot> scope) {
    return switch (expr) {
      case Expr.IntegerLiteral literal -> constant(literal.value());
      case Expr.BooleanLiteral literal -> constant(literal.value() ? 1 : 0);
      case Expr.StringLiteral literal -> constant(run.code(literal.value()));
      case Expr.VariableOf it -> ofProcess(it.state(), scope, p -> valueOf(it.variable(), p));
      case Expr.NameOf it -> ofProcess(it.state(), scope, p -> run.code(run.names().get(p)));
      case Expr.FieldOf it -> ofMessage(scope.get(it.message()), it);
      case Expr.EnvelopeOf it -> ofMessage(scope.get(it.message()), it);
      case Expr.Not it -> apply((a, _) -> 1 - a, compile(it.operand(), scope), constant(0));
      case Expr.Negate it -> apply(Math::subtractExact, constant(0), compile(it.operand(), scope));
      case Expr.Abs it ->
          apply((a, _) -> Math.absExact(a), compile(it.operand(), scope), constant(0));
      case Expr.And it -> untilOneIs(0, compile(it.operands(), scope));
      case Expr.Or it -> untilOneIs(1, compile(it.operands(), scope));
      case Expr.Comparison it ->
          apply(meaning(it.relation()), compile(it.left(), scope), compile(it.right(), scope));
      case Expr.Arithmetic it ->
          apply(meaning(it.operator()), compile(it.left(), scope), compile(it.right(), scope));
      case Expr.Conditional it -> {
        LongSupplier[] parts = compile(List.of(it.condition(), it.then(), it.otherwise()), scope);
        yield () -> parts[parts[0].getAsLong() != 0 ? 1 : 2].getAsLong();
      }
      case Expr.InList it -> {
        LongSupplier value = compile(it.value(), scope);
        var literals = it.literals().stream().map(e -> compile(e, scope).getAsLong()).toList();
        yield () -> literals.contains(value.getAsLong()) != it.negated() ? 1 : 0;
      }
      case Expr.Extreme it -> extreme(it.greatest(), compile(it.operands(), scope));
      case Expr.Aggregate it -> remembered(aggregate(it, scope), Reads.freeNames(it), scope);
      default -> throw new UnsupportedOperationException("a form of 2.0");
    };
  }

  private LongSupplier[] compile(List<Expr> exprs, Map<String, Slot> scope) {
    return exprs.stream().map(expr -> compile(expr, scope)).toArray(LongSupplier[]::new);
  }

  private LongSupplier aggregate(Expr.Aggregate aggregate, Map<String, Slot> outer) {
    Map<String, Slot> scope = new HashMap<>(outer);
    Reads.bound(aggregate.domain()).forEach(name -> scope.put(name, new Slot()));
    Slot first = scope.get(Reads.bound(aggregate.domain()).getFirst());
    Slot second = scope.get(Reads.bound(aggregate.domain()).getLast());
    LongSupplier body = compile(aggregate.body(), scope);
    LongSupplier filter = aggregate.filter().map(it -> compile(it, scope)).orElse(constant(1));
    boolean pairs = aggregate.domain() instanceof Domain.ProcessPairs;
    Members members = members(aggregate, !outer.isEmpty());
    int[] ids = members.ids();
    return () -> {
      Tally tally = new Tally(aggregate.fold());
      for (int i = 0; i < ids.length && !tally.isSettled(); i++) {
        first.member = ids[i];
        if (pairs) {
          for (int other : ids) {
            second.member = other;
            if (other != ids[i] && filter.getAsLong() != 0) {
              tally.add(body.getAsLong(), 1);
            }
          }
        } else if (filter.getAsLong() != 0) {
          tally.add(body.getAsLong(), members.times()[i]);
        }
      }
      return tally.value();
    };
  }

  /** What an aggregate ranges over; each member stands for so many that are like it. */
  private record Members(int[] ids, int[] times) {
    Members(int[] ids) {
      this(ids, IntStream.of(ids).map(_ -> 1).toArray());
    }
  }

  private Members members(Expr.Aggregate aggregate, boolean nested) {
    return switch (aggregate.domain()) {
      case Domain.Processes processes -> new Members(run.matching(processes.glob()));
      case Domain.ProcessPairs pairs -> new Members(run.matching(pairs.glob()));
      case Domain.MessageSet _ when !nested -> new Members(inFlight().toIntArray());
      case Domain.MessageSet _ -> {
        List<IntArrayList> groups = Alike.groups(run, aggregate, inFlight());
        yield new Members(
            groups.stream().mapToInt(group -> group.getInt(0)).toArray(),
            groups.stream().mapToInt(List::size).toArray());
      }
      default -> throw new UnsupportedOperationException("a form of 2.0");
    };
  }

  /** An inner aggregate that uses at most one outer name is worked out once for each member. */
  private static LongSupplier remembered(
      LongSupplier value, List<String> free, Map<String, Slot> scope) {
    if (free.size() > 1) {
      return value;
    }
    Slot slot = free.isEmpty() ? new Slot() : scope.get(free.getFirst());
    var known = new Int2LongOpenHashMap();
    IntToLongFunction compute = _ -> value.getAsLong();
    return () -> known.computeIfAbsent(slot.member, compute);
  }

  /** The messages in flight at the cut, in order. */
  public IntArrayList inFlight() {
    if (inFlight == null) {
      inFlight = new IntArrayList();
      for (int message = 0; message < run.messages(); message++) {
        if (!run.isReceived(message, cut) && run.isIn(run.send(message), cut)) {
          inFlight.add(message);
        }
      }
    }
    return inFlight;
  }

  private long valueOf(String variable, int process) {
    Run.Assignments assignments = run.assignments(variable, process);
    int low = 0;
    int high = assignments.size();
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (assignments.state(middle) <= cut[process]) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low == 0 ? 0 : assignments.value(low - 1);
  }

  private LongSupplier ofProcess(StateRef ref, Map<String, Slot> scope, IntToLongFunction value) {
    return switch (ref) {
      case StateRef.Named named -> constant(value.applyAsLong(run.named(named.process())));
      case StateRef.Bound bound -> {
        Slot slot = scope.get(bound.name());
        long[] values = IntStream.range(0, run.processes()).mapToLong(value).toArray();
        yield () -> values[slot.member];
      }
      default -> throw new UnsupportedOperationException("a form of 2.0");
    };
  }

  private LongSupplier ofMessage(Slot slot, Expr leaf) {
    IntToLongFunction attribute = Alike.attribute(run, leaf);
    return () -> attribute.applyAsLong(slot.member);
  }

  private static LongSupplier constant(long value) {
    return () -> value;
  }

  private static LongSupplier apply(LongBinaryOperator operator, LongSupplier a, LongSupplier b) {
    return () -> operator.applyAsLong(a.getAsLong(), b.getAsLong());
  }

  private static LongSupplier untilOneIs(long decisive, LongSupplier[] operands) {
    return () -> {
      for (LongSupplier operand : operands) {
        if (operand.getAsLong() == decisive) {
          return decisive;
        }
      }
      return 1 - decisive;
    };
  }

  private static LongSupplier extreme(boolean greatest, LongSupplier[] operands) {
    return () -> {
      Tally tally = new Tally(greatest ? Expr.Fold.MAX : Expr.Fold.MIN);
      for (LongSupplier operand : operands) {
        tally.add(operand.getAsLong(), 1);
      }
      return tally.value();
    };
  }
}
