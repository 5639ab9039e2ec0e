package io.cutcheck.verify.join;

import io.cutcheck.query.Expr;
import io.cutcheck.query.Expr.Domain;
import io.cutcheck.query.Relation;
import io.cutcheck.verify.run.Run;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.stream.IntStream;

/**
 * Guesses which processes a query compares with each other, so that they get vector clocks: all
 * that it names, if they are few, or else those that agree in the settled variables which it tests
 * for equality, such as a shard's number. Any grouping is sound.
 */
final class ProcessGrouping {
  private static final int LARGEST_GROUP = 12;

  private final Run run;
  private final SortedSet<Integer> named = new TreeSet<>();
  private final SortedSet<String> compared = new TreeSet<>();

  private ProcessGrouping(Run run) {
    this.run = run;
  }

  static List<int[]> of(Run run, Expr predicate) {
    var grouping = new ProcessGrouping(run);
    grouping.visit(predicate);
    if (run.processes() <= LARGEST_GROUP) {
      return List.of(IntStream.range(0, run.processes()).toArray());
    }
    List<int[]> groups = grouping.byValues();
    return groups.isEmpty() && grouping.named.size() <= LARGEST_GROUP
        ? List.of(grouping.named.stream().mapToInt(Integer::intValue).toArray())
        : groups;
  }

  private void visit(Expr expr) {
    expr.children().forEach(this::visit);
    for (Expr.StateRef state : expr.states()) {
      if (state instanceof Expr.StateRef.Named it) {
        named.add(run.named(it.process()));
      }
    }
    if (expr instanceof Expr.Aggregate aggregate) {
      aggregate
          .clauses()
          .forEach(clause -> IntStream.of(processesOf(clause.domain())).forEach(named::add));
    }
    if (expr
            instanceof
            Expr.Comparison(Relation relation, Expr.VariableOf left, Expr.VariableOf right, _)
        && (relation == Relation.EQUAL || relation == Relation.NOT_EQUAL)
        && left.variable().equals(right.variable())) {
      compared.add(left.variable());
    }
  }

  private int[] processesOf(Domain domain) {
    return switch (domain) {
      case Domain.Processes it -> run.matching(it.glob());
      case Domain.ProcessPairs it -> run.matching(it.glob());
      case Domain.EventStates it -> run.matching(it.glob());
      default -> new int[0];
    };
  }

  private List<int[]> byValues() {
    List<String> settled = compared.stream().filter(this::isSettled).toList();
    Map<List<Long>, List<Integer>> groups = new LinkedHashMap<>();
    for (int process = 0; process < run.processes() && !settled.isEmpty(); process++) {
      List<Long> values = new ArrayList<>();
      for (String variable : settled) {
        Run.Assignments assignments = run.assignments(variable, process);
        values.add(assignments.size() == 0 ? null : assignments.value(0));
      }
      groups.computeIfAbsent(values, _ -> new ArrayList<>()).add(process);
    }
    return groups.values().stream()
        .filter(group -> group.size() > 1 && group.size() <= LARGEST_GROUP)
        .map(group -> group.stream().mapToInt(Integer::intValue).toArray())
        .toList();
  }

  /** Whether no process gives the variable two values. */
  private boolean isSettled(String variable) {
    return IntStream.range(0, run.processes())
        .mapToObj(process -> run.assignments(variable, process))
        .allMatch(it -> IntStream.range(0, it.size()).allMatch(i -> it.value(i) == it.value(0)));
  }
}
