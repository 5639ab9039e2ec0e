package io.cutcheck.query.fit;

import io.cutcheck.query.Expr;
import io.cutcheck.query.Expr.Domain;
import io.cutcheck.query.Expr.Fold;
import io.cutcheck.query.Expr.StateRef;
import io.cutcheck.query.Json;
import io.cutcheck.query.Near;
import io.cutcheck.query.Query;
import io.cutcheck.trace.ValueType;
import io.cutcheck.trace.Variable;
import io.cutcheck.trace.Trace;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * Finds the contract's three signs of a typo: a string that something never equals, a filter that
 * never selects, and an integer that is compared although its process never sets it. The last
 * respects the filters and conditions around the read, which is how users leave such processes out.
 */
final class Warnings {
  private static final int MOST_WARNINGS = 20;
  private static final int LONGEST_QUOTE = 80;

  /** Enough for a filter of some size over every message of a run at the default limits. */
  private static final long MOST_TERMS = 100_000_000;

  private final String text;
  private final Names names;
  private final Estimator estimator;
  private final StringValues strings;
  private final Set<String> found = new LinkedHashSet<>();

  /** A place in the query. {@code compared}: a comparison, min or max takes the value from here. */
  private record Place(Binding scope, Place outer, List<Guard> guards, boolean compared) {
    Place within(List<Guard> more, boolean nowCompared) {
      return new Place(scope, this, more, nowCompared);
    }
  }

  private Warnings(String text, Names names, Ranges ranges) {
    this.text = text;
    this.names = names;
    this.estimator = new Estimator(names.trace(), ranges);
    this.strings = new StringValues(names);
  }

  static List<String> about(Query query, Names names, Ranges ranges) {
    Warnings warnings = new Warnings(query.text(), names, ranges);
    warnings.visit(query.predicate(), new Place(null, null, List.of(), false));
    return warnings.found.stream().limit(MOST_WARNINGS).toList();
  }

  private void visit(Expr expr, Place place) {
    if (found.size() >= MOST_WARNINGS) {
      return;
    }
    switch (expr) {
      case Expr.VariableOf read when place.compared() -> checkIsSet(read, place);
      case Expr.And _, Expr.Or _ -> visitOperands(expr.children(), expr instanceof Expr.And, place);
      case Expr.Conditional(Expr condition, Expr then, Expr otherwise, _) -> {
        Guard taken = new Guard(condition, true, place.scope());
        Guard passed = new Guard(condition, false, place.scope());
        visit(then, place.within(List.of(taken), place.compared()));
        visit(condition, place);
        visit(otherwise, place.within(List.of(passed), place.compared()));
      }
      case Expr.Aggregate aggregate -> visitAggregate(aggregate, place);
      case Expr.Comparison comparison -> {
        checkStrings(comparison.left(), Names.branches(comparison.right()), place.scope());
        checkStrings(comparison.right(), Names.branches(comparison.left()), place.scope());
        visitChildren(expr, place.within(List.of(), true));
      }
      case Expr.InList membership -> {
        checkStrings(membership.value(), membership.literals(), place.scope());
        visitChildren(expr, place.within(List.of(), true));
      }
      case Expr.Extreme _ -> visitChildren(expr, place.within(List.of(), true));
      default -> visitChildren(expr, place);
    }
  }

  private void visitChildren(Expr expr, Place place) {
    expr.children().forEach(child -> visit(child, place));
  }

  /**
   * An operand matters only where the others have not settled the result. Later operands count too,
   * unless they read integers: two doubtful reads must not excuse each other.
   */
  private void visitOperands(List<Expr> operands, boolean truth, Place place) {
    List<Guard> all = operands.stream().map(one -> new Guard(one, truth, place.scope())).toList();
    List<Guard> plain = all.stream().filter(guard -> !readsInteger(guard.condition())).toList();
    Place guarded = place.within(plain, false);
    for (int index = 0; index < operands.size(); index++) {
      visit(operands.get(index), guarded.within(all.subList(0, index), false));
    }
  }

  private boolean readsInteger(Expr expr) {
    return expr instanceof Expr.VariableOf read
        ? names.variableType(read.variable()) == ValueType.INTEGER
        : expr.children().stream().anyMatch(this::readsInteger);
  }

  private void visitAggregate(Expr.Aggregate aggregate, Place place) {
    if (aggregate.domain() instanceof Domain.MessageSet
        && names.trace().variables().containsKey(Trace.INFERRED_MESSAGES)) {
      found.add(
          "this run was imported, and its messages only stand for known order: real ones may be"
              + " missing, so an answer about inflight can't be trusted");
    }
    Binding scope = Binding.enter(aggregate.domain(), place.scope());
    Place inside = new Place(scope, place, List.of(), false);
    List<Guard> filter = aggregate.filter().stream().map(f -> new Guard(f, true, scope)).toList();
    // In a sum, a process that never sets the variable adds nothing, which is what was meant.
    visit(
        aggregate.body(),
        inside.within(filter, aggregate.fold() == Fold.MIN || aggregate.fold() == Fold.MAX));
    for (Guard guard : filter) {
      visit(guard.condition(), inside);
      if (!names.readsAbsent(guard.condition()) && !maySelect(aggregate.domain(), guard)) {
        found.add("the filter " + quote(guard.condition()) + " never selects anything in this run");
      }
    }
  }

  private boolean maySelect(Domain domain, Guard filter) {
    boolean empty =
        domain instanceof Domain.MessageSet
            ? names.trace().messages().count() == 0
            : domain instanceof Domain.ProcessPairs && names.processes(domain).length < 2;
    List<Guard> parts = filter.parts();
    // Each part alone first: one that fails spares the search through the combinations.
    return !empty
        && parts.stream().allMatch(part -> solver(List.of(part)).maySatisfy())
        && (parts.size() == 1 || solver(parts).maySatisfy());
  }

  private void checkStrings(Expr subject, List<Expr> others, Binding scope) {
    for (Expr other : others) {
      if (other instanceof Expr.StringLiteral(String value, _)
          && !(subject instanceof Expr.StringLiteral)
          && found.size() < MOST_WARNINGS
          && !strings.mayBe(subject, value, scope)) {
        String hint = Near.hint(value, strings.sample(subject, scope));
        found.add(quote(subject) + " is never " + Json.quote(value) + " in this run" + hint);
      }
    }
  }

  private void checkIsSet(Expr.VariableOf read, Place place) {
    Variable variable = names.trace().variables().get(read.variable());
    if (variable == null || variable.type() != ValueType.INTEGER) {
      return;
    }
    Binding binding =
        read.state() instanceof StateRef.Bound(String name) ? place.scope().find(name) : null;
    IntStream readers =
        binding == null
            ? IntStream.of(Binding.process(read.state(), null, names.trace()))
            : IntStream.of(names.processes(binding.domain));
    int[] lacking = readers.filter(p -> variable.first(p) == variable.first(p + 1)).toArray();
    if (binding != null && lacking.length > 0) {
      lacking = passingGuards(lacking, binding, place);
    }
    if (lacking.length > 0) {
      String others = lacking.length == 1 ? "" : " and " + (lacking.length - 1) + " more";
      found.add(
          "%s reads as 0 for %s%s, where %s is never set; leave such processes out, or log it in init"
              .formatted(
                  quote(read),
                  names.trace().processNames().get(lacking[0]),
                  others,
                  Json.quote(read.variable())));
    }
  }

  private int[] passingGuards(int[] processes, Binding binding, Place place) {
    if (estimator.terms() > MOST_TERMS) {
      return processes;
    }
    List<Guard> guards = new ArrayList<>();
    for (Place at = place; at != null; at = at.outer()) {
      for (Guard guard : at.guards()) {
        guard.parts().stream()
            .filter(part -> part.reads().containsKey(binding))
            .forEach(guards::add);
      }
    }
    GuardSolver solver = solver(guards);
    IntStream.Builder passing = IntStream.builder();
    for (int process : processes) {
      binding.subject = process;
      if (solver.maySatisfy()) {
        passing.add(process);
      }
    }
    binding.subject = Binding.OPEN;
    return passing.build().toArray();
  }

  private GuardSolver solver(List<Guard> guards) {
    return new GuardSolver(guards, names, estimator, MOST_TERMS);
  }

  private String quote(Expr expr) {
    String source = expr.span().in(text).replaceAll("\\s+", " ");
    return source.length() > LONGEST_QUOTE ? source.substring(0, LONGEST_QUOTE) + "..." : source;
  }
}
