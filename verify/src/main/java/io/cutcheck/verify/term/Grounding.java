package io.cutcheck.verify.term;

import io.cutcheck.query.Expr;
import io.cutcheck.query.Expr.Domain;
import io.cutcheck.query.Expr.StateRef;
import io.cutcheck.query.meter.Meter;
import io.cutcheck.verify.plain.Alike;
import io.cutcheck.verify.plain.Reads;
import io.cutcheck.verify.run.Run;
import io.cutcheck.verify.term.AggregateTerms.Member;
import io.cutcheck.verify.term.Operation.Basic;
import io.cutcheck.verify.term.Term.Constant;
import io.cutcheck.verify.term.Term.Part;
import io.cutcheck.verify.term.Term.Traffic;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;

/** Turns a predicate into a term over one run, by expanding its aggregates. */
public final class Grounding {
  private static final int NODE_STEPS = 8;

  private final Run run;
  private final Meter meter;
  private final TermBuilder logic;
  private final Map<Expr, Known> known = new IdentityHashMap<>();
  private final Map<Expr, IntToLongFunction> attributes = new IdentityHashMap<>();
  private final Map<Expr, List<Term>> messageGroups = new IdentityHashMap<>();
  private final Map<String, Term[]> variables = new HashMap<>();

  /** A bound name with its process or message, and the names outside it. */
  private record Scope(String name, int member, Scope outer) {
    int lookUp(String wanted) {
      return name.equals(wanted) ? member : outer.lookUp(wanted);
    }
  }

  /** An expression's free names and, if there is at most one, its term for each member. */
  private record Known(List<String> free, Int2ObjectOpenHashMap<Term> terms) {}

  private Grounding(Run run, Meter meter) {
    this.run = run;
    this.meter = meter;
    this.logic = new TermBuilder(meter);
  }

  public static Term of(Expr predicate, Run run, Meter meter) {
    return new Grounding(run, meter).ground(predicate, null);
  }

  private Term ground(Expr expr, Scope scope) {
    meter.charge(NODE_STEPS);
    Known seen =
        known.computeIfAbsent(
            expr, _ -> new Known(Reads.freeNames(expr), new Int2ObjectOpenHashMap<>()));
    int bound = scope == null ? 0 : scope.outer() == null ? 1 : 2;
    if (seen.free().size() >= bound) {
      return build(expr, scope);
    }
    int member = seen.free().isEmpty() ? 0 : scope.lookUp(seen.free().getFirst());
    if (!seen.terms().containsKey(member)) {
      seen.terms().put(member, build(expr, scope));
    }
    return seen.terms().get(member);
  }

  private Term build(Expr expr, Scope scope) {
    return switch (expr) {
      case Expr.IntegerLiteral literal -> new Constant(literal.value());
      case Expr.BooleanLiteral literal -> literal.value() ? Term.ONE : Term.ZERO;
      case Expr.StringLiteral literal -> new Constant(run.code(literal.value()));
      case Expr.VariableOf it -> variable(it.variable(), process(it.state(), scope));
      case Expr.NameOf it -> new Constant(run.code(run.names().get(process(it.state(), scope))));
      case Expr.FieldOf it -> attribute(it, scope.lookUp(it.message()));
      case Expr.EnvelopeOf it -> attribute(it, scope.lookUp(it.message()));
      case Expr.Not it -> logic.not(ground(it.operand(), scope));
      case Expr.And it -> junction(false, it.operands(), scope);
      case Expr.Or it -> junction(true, it.operands(), scope);
      case Expr.Conditional it ->
          logic.choice(
              ground(it.condition(), scope),
              ground(it.then(), scope),
              ground(it.otherwise(), scope));
      case Expr.Comparison it ->
          comparison(it, ground(it.left(), scope), ground(it.right(), scope));
      case Expr.InList it -> {
        Term value = ground(it.value(), scope);
        List<Term> matches = new ArrayList<>(List.of(Term.ZERO));
        it.literals().forEach(literal -> matches.add(logic.equal(value, ground(literal, scope))));
        Term found = logic.extreme(true, matches);
        yield it.negated() ? logic.not(found) : found;
      }
      case Expr.Arithmetic it ->
          arithmetic(it, ground(it.left(), scope), ground(it.right(), scope));
      case Expr.Negate it -> negate(ground(it.operand(), scope));
      case Expr.Abs it -> {
        Term value = ground(it.operand(), scope);
        yield logic.extreme(true, List.of(value, negate(value), Term.ZERO));
      }
      case Expr.Extreme it ->
          logic.extreme(it.greatest(), it.operands().stream().map(e -> ground(e, scope)).toList());
      case Expr.Aggregate it -> AggregateTerms.of(it.fold(), members(it, scope), logic);
      default -> throw new UnsupportedOperationException("a form of 2.0");
    };
  }

  private Term junction(boolean any, List<Expr> exprs, Scope scope) {
    List<Term> operands = new ArrayList<>(exprs.size());
    for (Expr expr : exprs) {
      Term operand = ground(expr, scope);
      if (any ? operand.min() == 1 : operand.max() == 0) {
        return operand;
      }
      operands.add(operand);
    }
    return logic.extreme(any, operands);
  }

  private Term comparison(Expr.Comparison comparison, Term a, Term b) {
    return switch (comparison.relation()) {
      case EQUAL -> logic.equal(a, b);
      case NOT_EQUAL -> logic.not(logic.equal(a, b));
      case AT_LEAST -> logic.atLeast(a, b);
      case AT_MOST -> logic.atLeast(b, a);
      case LESS -> logic.not(logic.atLeast(a, b));
      case GREATER -> logic.not(logic.atLeast(b, a));
    };
  }

  private Term arithmetic(Expr.Arithmetic arithmetic, Term a, Term b) {
    return switch (arithmetic.operator()) {
      case ADD -> logic.sum(0, List.of(new Part(1, a), new Part(1, b)));
      case SUBTRACT -> logic.sum(0, List.of(new Part(1, a), new Part(-1, b)));
      case MULTIPLY -> logic.binary(Basic.MULTIPLY, a, b);
      case DIVIDE -> logic.binary(Basic.DIVIDE, a, b);
      case REMAINDER -> logic.binary(Basic.REMAINDER, a, b);
    };
  }

  private Term negate(Term term) {
    return logic.sum(0, List.of(new Part(-1, term)));
  }

  private List<Member> members(Expr.Aggregate aggregate, Scope outer) {
    List<Member> members = new ArrayList<>();
    switch (aggregate.domain()) {
      case Domain.Processes(String name, var glob, _) -> {
        for (int process : run.matching(glob)) {
          addMember(members, aggregate, Term.ONE, new Scope(name, process, outer));
        }
      }
      case Domain.ProcessPairs(String first, String second, var glob, _) -> {
        int[] processes = run.matching(glob);
        for (int p : processes) {
          for (int q : processes) {
            if (p != q) {
              addMember(
                  members, aggregate, Term.ONE, new Scope(second, q, new Scope(first, p, outer)));
            }
          }
        }
      }
      case Domain.MessageSet(String name, _, _) -> {
        for (Term group : messageGroups.computeIfAbsent(aggregate, _ -> groups(aggregate))) {
          addMember(
              members, aggregate, group, new Scope(name, ((Traffic) group).messages()[0], outer));
        }
      }
      default -> throw new UnsupportedOperationException("a form of 2.0");
    }
    return members;
  }

  private void addMember(List<Member> members, Expr.Aggregate aggregate, Term count, Scope scope) {
    Term selected =
        aggregate.filter().isEmpty() ? Term.ONE : ground(aggregate.filter().get(), scope);
    if (selected.max() != 0) {
      members.add(new Member(count, selected, ground(aggregate.body(), scope)));
    }
  }

  /** For each group of messages that are alike, how many of them are in flight. */
  private List<Term> groups(Expr.Aggregate aggregate) {
    meter.charge(10L * run.messages());
    IntArrayList all = IntArrayList.toList(IntStream.range(0, run.messages()));
    List<Term> counts = new ArrayList<>();
    for (IntArrayList group : Alike.groups(run, aggregate, all)) {
      logic.made(group.size());
      long[] ones = new long[group.size()];
      Arrays.fill(ones, 1);
      counts.add(Traffic.of(group.toIntArray(), ones));
    }
    return counts;
  }

  private Term variable(String name, int process) {
    Term[] terms = variables.computeIfAbsent(name, _ -> new Term[run.processes()]);
    if (terms[process] == null) {
      Run.Assignments assignments = run.assignments(name, process);
      StepFunctions pieces = new StepFunctions();
      if (assignments.size() == 0 || assignments.state(0) > 0) {
        pieces.add(0, 0);
      }
      for (int i = 0; i < assignments.size(); i++) {
        pieces.add(assignments.state(i), assignments.value(i));
      }
      terms[process] = pieces.build(process);
    }
    return terms[process];
  }

  private Term attribute(Expr leaf, int message) {
    return new Constant(
        attributes.computeIfAbsent(leaf, _ -> Alike.attribute(run, leaf)).applyAsLong(message));
  }

  private int process(StateRef ref, Scope scope) {
    return switch (ref) {
      case StateRef.Bound bound -> scope.lookUp(bound.name());
      case StateRef.Named named -> run.named(named.process());
      default -> throw new UnsupportedOperationException("a form of 2.0");
    };
  }
}
