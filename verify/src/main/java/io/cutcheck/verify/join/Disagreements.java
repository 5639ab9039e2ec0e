package io.cutcheck.verify.join;

import io.cutcheck.query.Lists;
import io.cutcheck.verify.formula.Block;
import io.cutcheck.verify.formula.JoinFormula;
import io.cutcheck.verify.formula.JoinFormula.Operation;
import io.cutcheck.verify.formula.JoinFormula.Operator;
import io.cutcheck.verify.formula.Name;
import io.cutcheck.verify.formula.NameMatch;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;

/**
 * Finds the values on which a self-join wants two members to disagree, as two replicas on an entry.
 *
 * <p>Let an earlier name range over the same as the table's, and meet all that a row must to be in
 * the bucket that it probes. Then it is a row of that bucket itself. So if each bucket has just one
 * such value, or one at a time ({@link Handovers}), no two disagree, and the table need not be
 * probed at all. The same goes for a state with its key. The earlier name's side must not read the
 * table, or it would be no value of its own row.
 */
final class Disagreements {
  private Disagreements() {}

  /**
   * The values, in terms of the table.
   *
   * @param ready the block's conjuncts that the table makes ready
   */
  static List<JoinFormula> of(Block block, Access access, List<JoinFormula> ready) {
    List<Name> bound = Lists.filter(access.names(), block.names()::contains);
    List<JoinFormula> values = new ArrayList<>();
    for (NameMatch match : access.proves() ? matches(bound, ready) : List.<NameMatch>of()) {
      if (Lists.all(ready, test -> !choosesRows(test, access) || isGiven(match.in(test), block))) {
        ready.stream()
            .filter(it -> it instanceof Operation test && test.operator() == Operator.NOT_EQUAL)
            .filter(it -> hasEqualSides(match.in(it)))
            .filter(
                it -> Lists.any(it.operands(), side -> Collections.disjoint(side.names(), bound)))
            .flatMap(it -> it.operands().stream())
            .filter(side -> !Collections.disjoint(side.names(), bound))
            .map(access.inTable())
            .filter(it -> access.names().containsAll(it.names()) && !it.readsCut())
            .forEach(values::add);
      }
    }
    return values;
  }

  /** Each way to put earlier names in the place of the table's one or two. */
  private static List<NameMatch> matches(List<Name> bound, List<JoinFormula> ready) {
    List<Name> earlier =
        ready.stream()
            .flatMap(it -> it.names().stream())
            .distinct()
            .filter(it -> !bound.contains(it))
            .toList();
    return earlier.stream()
        .flatMap(
            one ->
                bound.size() == 1
                    ? Stream.of(List.of(one))
                    : earlier.stream().map(other -> List.of(one, other)))
        .flatMap(names -> NameMatch.of(bound, names).stream())
        .toList();
  }

  /** Whether the table may be filtered or hashed by the conjunct. */
  private static boolean choosesRows(JoinFormula conjunct, Access access) {
    return isEquality(conjunct)
        || access.names().containsAll(access.inTable().apply(conjunct).names());
  }

  private static boolean isGiven(JoinFormula condition, Block block) {
    return isEquality(condition) && hasEqualSides(condition)
        || block.conjuncts().contains(condition);
  }

  private static boolean isEquality(JoinFormula condition) {
    return condition instanceof Operation it && it.operator() == Operator.EQUAL;
  }

  private static boolean hasEqualSides(JoinFormula comparison) {
    return comparison.operands().getFirst().equals(comparison.operands().getLast());
  }
}
