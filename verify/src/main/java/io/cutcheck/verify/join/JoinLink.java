package io.cutcheck.verify.join;

import io.cutcheck.query.Relation;
import io.cutcheck.verify.interval.IntervalNode;
import io.cutcheck.verify.interval.KeyRead;
import io.cutcheck.verify.interval.LogicNodes.ComparisonNode;
import io.cutcheck.verify.interval.MapRead;
import io.cutcheck.verify.interval.QuantifiedName;
import java.util.Collection;
import java.util.Collections;
import java.util.List;

/**
 * A conjunct through which an index can find the candidates for a name, from names bound before.
 */
sealed interface JoinLink {
  /** An expression of the name alone equals one of bound names. */
  record HashEquality(IntervalNode own, IntervalNode probe) implements JoinLink {}

  /**
   * The conjunct is false unless the name's state has a bound key, or a bound state has its key.
   */
  record RequiredKey(MapRead read) implements JoinLink {}

  /** A bound state's entry at the name's key equals an expression of bound names. */
  record ValueEquality(MapRead entry, IntervalNode probe) implements JoinLink {}

  /**
   * The link that the conjunct gives, or null.
   *
   * @param unbound the names that are not bound yet, this one among them
   */
  static JoinLink of(
      IntervalNode conjunct, QuantifiedName name, Collection<QuantifiedName> unbound) {
    if (conjunct instanceof ComparisonNode it && it.relation == Relation.EQUAL) {
      if (it.left.owner() == name && isKnown(it.right, unbound)) {
        return new HashEquality(it.left, it.right);
      }
      if (it.right.owner() == name && isKnown(it.left, unbound)) {
        return new HashEquality(it.right, it.left);
      }
      for (IntervalNode side : it.operands()) {
        IntervalNode other = side == it.left ? it.right : it.left;
        if (side instanceof MapRead read
            && read.isValue()
            && findsKeys(read, name, unbound)
            && isKnown(other, unbound)) {
          return new ValueEquality(read, other);
        }
      }
    }
    if (conjunct instanceof MapRead read && read.needsKey()) {
      boolean findsStates = name.isState() && read.state.name == name && isKnown(read.key, unbound);
      return findsStates || findsKeys(read, name, unbound) ? new RequiredKey(read) : null;
    }
    return null;
  }

  /** The map entry, at a bound key, that is all the conjunct reads of the name; or null. */
  static MapRead soleEntry(
      IntervalNode conjunct, QuantifiedName name, Collection<QuantifiedName> unbound) {
    IntervalNode node = conjunct;
    while (!node.namesReadDirectly().contains(name)) {
      List<IntervalNode> reading =
          node.operands().stream().filter(it -> it.names().contains(name)).toList();
      if (reading.size() != 1) {
        return null;
      }
      node = reading.getFirst();
    }
    return name.isState() && node instanceof MapRead read && isKnown(read.key, unbound)
        ? read
        : null;
  }

  private static boolean findsKeys(
      MapRead read, QuantifiedName name, Collection<QuantifiedName> unbound) {
    return read.key instanceof KeyRead
        && read.key.owner() == name
        && !unbound.contains(read.state.name);
  }

  private static boolean isKnown(IntervalNode node, Collection<QuantifiedName> unbound) {
    return !node.readsCut() && Collections.disjoint(node.names(), unbound);
  }
}
