package io.cutcheck.detect.join.scan;

import io.cutcheck.detect.join.algebra.BoundName;
import io.cutcheck.detect.join.algebra.Scalar;
import io.cutcheck.detect.join.algebra.Scalars;
import io.cutcheck.query.Lists;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * How a join finds the members of one name or two, given the names that are bound before.
 *
 * @param zoneTests conditions on the table's names and on known ones, which a row must meet
 * @param aggregateTests the conditions with aggregates that its names complete
 * @param guaranteed the conditions that every row which is found this way meets
 */
record AccessPath(
    Table table,
    List<BoundName> binds,
    List<Link> links,
    List<Scalar> zoneTests,
    List<Scalar> aggregateTests,
    Set<Scalar> guaranteed,
    Optional<Fallback> fallback) {

  /** An equality between a value of the table's rows and a value of names bound earlier. */
  record Link(Optional<Scalar> condition, Scalar own, Scalar probe) {}

  /** For the cases in which even a process that lacks the entry's key could match. */
  record Fallback(Scalar when, AccessPath path) {}

  List<Scalar> hashedSides() {
    return Lists.map(links, Link::own);
  }

  /** The table's names, but for a key that the case has bound already. */
  List<BoundName> unknownNames() {
    return Lists.filter(table.names(), name -> binds.contains(name) || name.asWritten().isEmpty());
  }

  /** Whether each row of the other table would look up its own bucket, and read nothing else. */
  boolean isSelfJoinOf(Table first) {
    Set<BoundName> read = Scalars.freeNames(Scalars.and(zoneTests));
    table.names().forEach(read::remove);
    return table.sharesRowsWith(first)
        && fallback.isEmpty()
        && !links.isEmpty()
        && !zoneTests.isEmpty()
        && first.names().containsAll(read)
        && Lists.all(
            links,
            link ->
                first.determines(link.probe())
                    && first.shapeOf(link.probe()).equals(table.shapeOf(link.own())));
  }

  /** About how many rows each case is paired with. */
  double fanOut() {
    return table.expectedBucket(hashedSides());
  }

  boolean guarantees(Scalar condition) {
    return guaranteed.contains(condition)
        && fallback.map(it -> it.path().guarantees(condition)).orElse(true);
  }

  /** The same way to a table whose rows are pieces of this one's. */
  AccessPath toPieces(Table pieces) {
    return new AccessPath(pieces, binds, links, zoneTests, List.of(), guaranteed, fallback);
  }

  AccessPath unless(Scalar when, AccessPath other) {
    return new AccessPath(
        table,
        binds,
        links,
        zoneTests,
        aggregateTests,
        guaranteed,
        Optional.of(new Fallback(when, other)));
  }
}
