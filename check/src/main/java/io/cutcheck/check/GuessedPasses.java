package io.cutcheck.check;

import io.cutcheck.query.Expectation;
import io.cutcheck.query.Expr;
import io.cutcheck.query.Expr.Domain;
import io.cutcheck.query.Modality;
import io.cutcheck.query.Outcome;
import io.cutcheck.query.Question;
import io.cutcheck.query.SingleState;
import io.cutcheck.query.Verdict;
import io.cutcheck.trace.Trace;
import io.cutcheck.trace.UnprovenOrder;
import io.cutcheck.trace.Variable;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Withholds a pass that may rest on an {@link UnprovenOrder}, since the other orders were not
 * searched. It goes by what the query reads, and errs towards withholding.
 */
record GuessedPasses(Trace trace) {
  private static final String COVERAGE =
      "only the order that the import chose, in which it is %s; a clock allows others. Record with"
          + " an exact clock or, if that order will do, import with --accept and the doubt's name";

  Verdict withheld(Question question, Verdict verdict) {
    boolean passesForAllCuts =
        verdict.status().isDecided()
            && !verdict.isUnexpected()
            && (question.query().modality() == Modality.DEFINITELY
                || question.expect() == Expectation.NEVER_HELD);
    if (!passesForAllCuts
        || !trace.variables().containsKey(UnprovenOrder.NEIGHBOURS.variable())
        || question.query().additions().derived().isEmpty()
            && !mayDiffer(question.query().predicate(), question.query().modality())) {
      return verdict;
    }
    String coverage = COVERAGE.formatted(verdict.status().word());
    return Verdict.of(
        question,
        new Outcome.Incomplete(verdict.outcome().method(), coverage, 0),
        verdict.warnings());
  }

  private boolean mayDiffer(Expr predicate, Modality modality) {
    if (predicate instanceof Expr.Or any && modality == Modality.POSSIBLY) {
      return any.operands().stream().anyMatch(it -> mayDiffer(it, modality));
    }
    List<String> read =
        predicate
            .descendants()
            .flatMap(it -> it.column().stream())
            .distinct()
            .filter(this::changes)
            .toList();
    boolean readsLabels = predicate.contains(Expr.StateProperty.class::isInstance);
    if (SingleState.decides(predicate) && read.size() + (readsLabels ? 1 : 0) <= 1) {
      // Whether an event still has the initial value depends on which one is first.
      return count(read, UnprovenOrder.VALUES) > 0
          || predicate.contains(GuessedPasses::rangesOverEvents)
              && count(read, UnprovenOrder.NEIGHBOURS) > 0;
    }
    return count(read, UnprovenOrder.MOMENTS) > 0
        || count(read, UnprovenOrder.NEIGHBOURS) > 1
        || readsLabels
        || predicate.contains(it -> SingleState.readsPositions(it) || rangesOverEvents(it));
  }

  private long count(List<String> names, UnprovenOrder list) {
    return names.stream().filter(name -> list.includes(name, trace)).count();
  }

  private boolean changes(String name) {
    return trace.variables().get(name) instanceof Variable variable
        && IntStream.range(0, variable.first(trace.processNames().size()))
            .anyMatch(assignment -> variable.state(assignment) > 0);
  }

  private static boolean rangesOverEvents(Expr expr) {
    return expr instanceof Expr.Aggregate it
        && it.clauses().stream()
            .map(Expr.Clause::domain)
            .anyMatch(
                over -> !(over instanceof Domain.Processes || over instanceof Domain.ProcessPairs));
  }
}
