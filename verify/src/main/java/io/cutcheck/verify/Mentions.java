package io.cutcheck.verify;

import io.cutcheck.query.Expr;
import io.cutcheck.query.Expr.Domain;
import io.cutcheck.query.Expr.StateRef;
import io.cutcheck.query.Glob;
import io.cutcheck.verify.run.Run;
import java.util.Optional;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.stream.Stream;

/** The variables, fields and processes that a predicate names. */
final class Mentions {
  final SortedSet<String> variables = new TreeSet<>();
  final SortedSet<String> fields = new TreeSet<>();
  private final SortedSet<String> processes = new TreeSet<>();
  private final SortedSet<String> globs = new TreeSet<>();

  Mentions(Expr predicate) {
    visit(predicate);
  }

  /** A process or a glob that the run has nothing for, which makes the query invalid there. */
  Optional<String> missingProcess(Run run) {
    return Stream.concat(
            processes.stream().filter(name -> run.named(name) < 0),
            globs.stream().filter(glob -> run.matching(new Glob(glob)).length == 0))
        .findFirst();
  }

  /** A variable or field that the run lacks, which only a suite can excuse. */
  Optional<String> missingValue(Run run) {
    return Stream.concat(
            variables.stream().filter(name -> run.variableType(name).isEmpty()),
            fields.stream().filter(name -> run.fieldType(name).isEmpty()))
        .findFirst();
  }

  private void visit(Expr expr) {
    switch (expr) {
      case Expr.VariableOf it -> {
        variables.add(it.variable());
        add(it.state());
      }
      case Expr.NameOf it -> add(it.state());
      case Expr.FieldOf it -> fields.add(it.field());
      case Expr.Aggregate all when all.domain() instanceof Domain.Processes it ->
          globs.add(it.glob().pattern());
      case Expr.Aggregate all when all.domain() instanceof Domain.ProcessPairs it ->
          globs.add(it.glob().pattern());
      default -> {}
    }
    expr.children().forEach(this::visit);
  }

  private void add(StateRef process) {
    if (process instanceof StateRef.Named named) {
      processes.add(named.process());
    }
  }
}
