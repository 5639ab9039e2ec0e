package io.cutcheck.detect.join.scan;

import io.cutcheck.detect.join.algebra.Scalar;
import io.cutcheck.detect.join.algebra.ScalarInequality;
import io.cutcheck.detect.join.algebra.Scalars;
import io.cutcheck.detect.join.interval.Node;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * For a table of a few long ranges that no equality leads to, as in "past its deadline by any
 * scheduler's clock". Each case would meet each range, and be narrowed with it. Cut at the changes
 * of what is compared, the ranges are pieces in time, and one band tells whether any could match.
 */
final class PieceFilter {
  private static final int LEAST_STATES_A_ROW = 8;

  private PieceFilter() {}

  /** After how many pairs it would pay: as many as there can be pieces. */
  static long cost(Scope scope, AccessPath path) {
    Table table = path.table();
    boolean suits =
        scope.isOutermost()
            && scope.context.timeMatters
            && path.links().isEmpty()
            && table.names().size() == 1
            && table.key().isState()
            && !comparedReads(path).isEmpty();
    long states = suits ? table.states() : 0;
    return states > (long) LEAST_STATES_A_ROW * table.size() ? states : Long.MAX_VALUE;
  }

  private static List<Scalar> comparedReads(AccessPath path) {
    return path.zoneTests().stream()
        .flatMap(it -> ScalarInequality.of(it).stream())
        .flatMap(it -> Stream.of(it.low(), it.high()))
        .flatMap(Scalars::parts)
        .filter(it -> it instanceof Scalar.OfState && path.table().determines(it))
        .distinct()
        .toList();
  }

  /** A scan that only drops cases. */
  static Optional<BandScan> of(Scope scope, AccessPath path) {
    Table pieces = new Table(path.table().scope, path.table().names());
    pieces.shareRowsOf(path.table());
    for (Node read : pieces.scope.compile(comparedReads(path))) {
      pieces.cutAtChanges(read);
    }
    AccessPath finer = path.toPieces(pieces);
    return pieces.size() == path.table().size()
        ? Optional.empty()
        : BandScan.of(
            scope,
            finer,
            new RowValues(finer, Optional.empty()),
            new HashIndex(pieces, List.of()),
            (_, _, _) -> false);
  }
}
