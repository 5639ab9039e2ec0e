package io.cutcheck.verify.ground;

import io.cutcheck.query.Expr;
import io.cutcheck.query.Expr.Domain;
import io.cutcheck.query.Expr.Fold;
import io.cutcheck.verify.ground.Bindings.State;
import io.cutcheck.verify.term.GroundTerm;
import io.cutcheck.verify.term.GroundTerm.Constant;
import io.cutcheck.verify.term.GroundTerm.Local;
import io.cutcheck.verify.term.GroundTerm.Part;
import io.cutcheck.verify.term.StepFunctions;
import java.util.stream.IntStream;

/**
 * A sum or count over events, or over a history, whose addend depends on that one state alone. The
 * addend is then a function of the process's state, and the sum is its running total.
 */
final class RunningTotal {
  private RunningTotal() {}

  static boolean suits(Expr.Aggregate aggregate) {
    Domain domain = aggregate.clauses().getFirst().domain();
    return (aggregate.fold() == Fold.SUM || aggregate.fold() == Fold.COUNT)
        && aggregate.clauses().size() == 1
        && (domain instanceof Domain.EventStates || domain instanceof Domain.StateHistory)
        && aggregate.children().stream().allMatch(it -> readsOnly(domain, it));
  }

  private static boolean readsOnly(Domain domain, Expr expr) {
    return !(expr instanceof Expr.Aggregate || expr instanceof Expr.Ended)
        && expr.states().stream().allMatch(state -> state.boundName().isPresent())
        && NameUses.of(expr).stream().allMatch(domain::binds)
        && expr.children().stream().allMatch(child -> readsOnly(domain, child));
  }

  static GroundTerm of(Grounding grounding, Expr.Aggregate aggregate, Bindings outer) {
    if (aggregate.domain() instanceof Domain.StateHistory history) {
      State source = grounding.states.state(history.state(), outer);
      return grounding.states.at(source, total(grounding, aggregate, source.process(), 0));
    }
    int[] processes = grounding.run.matching(((Domain.EventStates) aggregate.domain()).glob());
    return grounding.terms.sum(
        0,
        IntStream.of(processes)
            .mapToObj(process -> new Part(1, total(grounding, aggregate, process, 1)))
            .toList());
  }

  private static GroundTerm total(
      Grounding grounding, Expr.Aggregate aggregate, int process, int firstState) {
    var current = new Bindings(aggregate.domain().names().getFirst(), State.current(process), null);
    GroundTerm selected =
        aggregate.filter().map(it -> grounding.ground(it, current)).orElse(Constant.ONE);
    GroundTerm addend =
        grounding.terms.choice(
            selected, grounding.ground(aggregate.body(), current), Constant.ZERO);
    int length = grounding.run.length(process);
    grounding.terms.made(length);
    StepFunctions pieces = new StepFunctions();
    long total = 0;
    for (int state = firstState; state <= length; state++) {
      total =
          Math.addExact(
              total,
              addend instanceof Constant(long value) ? value : ((Local) addend).valueAt(state));
      pieces.change(state, total);
    }
    return pieces.build(process);
  }
}
