package io.cutcheck.detect.join.scan;

import io.cutcheck.detect.join.algebra.BoundName;
import io.cutcheck.detect.join.algebra.Scalar;
import io.cutcheck.detect.join.interval.Node;
import io.cutcheck.query.Lists;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;

/** What a probe can tell of each row of its table: its own values, and those of its partners. */
final class RowValues {
  final Table table;

  /**
   * The conditions that a row must meet, with one of its partners if it has a {@link Lookahead}.
   */
  final List<Scalar> tests;

  private final List<BoundName> unknownNames;

  /** Null unless it looks ahead. */
  private final Table partners;

  private final Function<Scalar, Node> ofPartners;

  RowValues(AccessPath path, Optional<Lookahead> lookahead) {
    this.table = path.table();
    this.ofPartners = lookahead.flatMap(Lookahead::hulls).orElse(null);
    if (ofPartners == null) {
      this.partners = null;
      this.tests = path.zoneTests();
      this.unknownNames = path.unknownNames();
    } else {
      this.partners = lookahead.orElseThrow().partners().table();
      this.tests = Lists.concat(path.zoneTests(), lookahead.orElseThrow().tests());
      this.unknownNames = Lists.concat(path.unknownNames(), partners.names());
    }
  }

  /** Whether it reads only names that are bound before the table's. */
  boolean isOfCase(Scalar scalar) {
    return JoinOrder.isKnown(scalar, unknownNames);
  }

  boolean isOfPartners(Scalar scalar) {
    return partners != null && partners.determines(scalar);
  }

  /** For batches of the table's rows. The table must determine it, or else the partners. */
  Node compile(Scalar scalar) {
    return table.determines(scalar) ? table.scope.compile(scalar) : ofPartners.apply(scalar);
  }
}
