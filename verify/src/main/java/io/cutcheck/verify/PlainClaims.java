package io.cutcheck.verify;

import io.cutcheck.query.Expr;
import io.cutcheck.query.Schedule;
import io.cutcheck.query.meter.Meter;
import io.cutcheck.query.proof.Derivation;
import io.cutcheck.verify.graph.CutClaims;
import io.cutcheck.verify.run.Run;
import java.util.List;
import java.util.Optional;

/** Settles claims about predicates that have no generators, by the join rule or by grounding. */
record PlainClaims(TrueCutSearch search) implements CutClaims {
  @Override
  public Optional<int[]> trueCut(Expr predicate, Optional<Derivation> steps) {
    return search.anywhere(predicate, steps);
  }

  @Override
  public Optional<int[]> trueCutOn(Schedule schedule, Expr predicate) {
    return search.on(schedule, predicate);
  }

  @Override
  public boolean isUnavoidable(Expr predicate, Derivation steps) {
    Run run = search.joins().clocks().run();
    Meter meter = search.meter();
    var ends = new WitnessCheck(search.joins(), search.skew(), List.of(), meter);
    return ends.isTrue(predicate, new int[run.processes()])
        || ends.isTrue(predicate, run.fullCut())
        || steps instanceof Derivation.Bottleneck it
            && it.inside() instanceof Derivation.Join join
            && search
                .joins()
                .trueCut(
                    new Expr.Not(predicate, predicate.span()),
                    search.ground().inside(it, meter),
                    join.plan(),
                    meter)
                .isEmpty()
        || search.ground().isUnavoidable(predicate, steps, meter);
  }
}
