package io.cutcheck.check.diagnosis;

import io.cutcheck.check.LeastValueSearch;
import io.cutcheck.query.Expr;
import java.util.Optional;
import java.util.function.Function;

/** Finds where a predicate that is never true among some cuts comes closest to it. */
final class NearMissSearch {
  /** Far from any overflow, and more than a run's values usually differ by. */
  private static final long MOST_SLACK = 1L << 40;

  /** A cut at which the predicate is true once loosened by the slack. */
  record Found(Loosening loosening, long slack, int[] cut) {}

  private NearMissSearch() {}

  /** Of the parts that can be loosened by degrees, takes the one that needs least. */
  static Optional<Found> of(Expr predicate, Function<Expr, Optional<int[]>> trueCut) {
    Optional<Found> best = Optional.empty();
    for (Loosening loosening : Loosening.of(predicate)) {
      long most =
          loosening.hasDegrees()
              ? best.map(it -> it.slack() - 1).orElse(MOST_SLACK)
              : best.isEmpty() ? 1 : 0;
      if (most > 0 && trueCut.apply(loosening.by(most)).isPresent()) {
        best =
            LeastValueSearch.upTo(most - 1, less -> trueCut.apply(loosening.by(less + 1)))
                .map(it -> new Found(loosening, it.value() + 1, it.evidence()));
      }
    }
    return best;
  }
}
