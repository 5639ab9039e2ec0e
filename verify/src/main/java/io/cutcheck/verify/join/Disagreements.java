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

/**
 * Finds the values on which a self-join wants two members to disagree, as two replicas on an entry.
 *
 * <p>Let an earlier name range over the same as the table's, and meet all that a row must to be in
 * the bucket that it probes. Then it is a row of that bucket itself. So if each bucket has just one
 * such value, no two disagree, and the table need not be probed at all. The earlier name's side
 * must not read the table, or it would be no value of its own row.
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
    for (JoinFormula conjunct :
        bound.size() == 1 && access.proves() ? ready : List.<JoinFormula>of()) {
      if (conjunct instanceof Operation(Operator operator, List<JoinFormula> sides)
          && operator == Operator.NOT_EQUAL
          && Lists.any(sides, side -> Collections.disjoint(side.names(), bound))) {
        for (Name earlier : conjunct.names()) {
          NameMatch.of(bound, List.of(earlier))
              .filter(it -> !bound.contains(earlier) && hasEqualSides(it.in(conjunct)))
              .filter(
                  it ->
                      Lists.all(
                          ready, test -> !choosesRows(test, access) || isGiven(it.in(test), block)))
              .ifPresent(
                  _ ->
                      sides.stream()
                          .map(access.inTable())
                          .filter(it -> access.names().containsAll(it.names()) && !it.readsCut())
                          .forEach(values::addFirst));
        }
      }
    }
    return values;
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
