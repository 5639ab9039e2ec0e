package io.cutcheck.detect.join.scan;

import io.cutcheck.detect.join.algebra.BoundName;
import io.cutcheck.detect.join.algebra.Scalar;
import io.cutcheck.detect.join.algebra.ScalarOperator;
import io.cutcheck.detect.join.algebra.Scalars;
import io.cutcheck.detect.join.algebra.StateTerm;
import io.cutcheck.detect.join.interval.NameCursor;
import io.cutcheck.detect.join.interval.OperatorNodes;
import io.cutcheck.detect.join.interval.ScalarNode;
import io.cutcheck.trace.ValueType;
import java.util.ArrayList;
import java.util.List;

/**
 * A join's conditions, restated for many rows at once: each part that reads only the row is
 * replaced by its least and greatest value among those rows. {@link ZoneMap} supplies them.
 */
final class ZoneFilter {
  private final ScalarCompiler outer;
  private final BoundName name;
  private final ScalarCompiler ofRow;
  private final List<ScalarNode> rowValues = new ArrayList<>();
  private final List<ScalarNode> zoneValues = new ArrayList<>();
  private final ScalarNode[] conditions;
  private final int cost;

  ZoneFilter(ScalarCompiler outer, BoundName name, List<Scalar> conditions) {
    this.outer = outer;
    this.name = name;
    this.ofRow = ScalarCompiler.forRows(outer.context(), name);
    this.conditions = conditions.stream().map(this::compile).toArray(ScalarNode[]::new);
    this.cost = ScalarCompiler.costOf(conditions);
  }

  int valueCount() {
    return rowValues.size();
  }

  int cost() {
    return cost;
  }

  NameCursor rowCursor() {
    return ofRow.cursorOf(name);
  }

  /** One of the parts, as it is for the row at the {@link #rowCursor}. */
  ScalarNode rowValue(int index) {
    return rowValues.get(index);
  }

  void setZoneValue(int index, long min, long max) {
    zoneValues.get(index).set(min, max);
  }

  /** Whether no row with such values can meet the conditions. */
  boolean excludesZone() {
    for (ScalarNode condition : conditions) {
      condition.evaluate();
      if (condition.isFalse()) {
        return true;
      }
    }
    return false;
  }

  private ScalarNode compile(Scalar scalar) {
    if (!Scalars.freeNames(scalar).contains(name) && !Scalars.hasAggregate(scalar)) {
      return outer.compile(scalar);
    }
    if (Scalars.readsOnly(scalar, name)) {
      rowValues.add(ofRow.compile(scalar));
      zoneValues.add(ScalarNode.fixed(0, 0));
      return zoneValues.getLast();
    }
    return switch (scalar) {
      case Scalar.Apply apply ->
          OperatorNodes.of(apply.operator(), apply.operands().stream().map(this::compile).toList());
      case Scalar.HappensBefore(StateTerm earlier, StateTerm later) -> before(earlier, later);
      case Scalar.OfEntry entry when entry.presence() || entry.map().type() == ValueType.BOOLEAN ->
          ScalarNode.fixed(0, 1);
      case Scalar.Reduce reduce when reduce.reduction() == Scalar.Reduction.EXISTS ->
          ScalarNode.fixed(0, 1);
      default -> ScalarNode.fixed(Long.MIN_VALUE, Long.MAX_VALUE);
    };
  }

  /** False unless their ranks are in order, and then true if the timeline parts the two. */
  private ScalarNode before(StateTerm earlier, StateTerm later) {
    ScalarNode apart =
        less(
            new Scalar.OfPosition(earlier, Scalar.Position.LAST_TICK),
            new Scalar.OfPosition(later, Scalar.Position.FIRST_TICK));
    ScalarNode inOrder =
        less(
            new Scalar.OfPosition(earlier, Scalar.Position.RANK),
            new Scalar.OfPosition(later, Scalar.Position.RANK));
    ScalarNode ifInOrder =
        OperatorNodes.of(ScalarOperator.OR, List.of(apart, ScalarNode.fixed(0, 1)));
    return OperatorNodes.of(ScalarOperator.AND, List.of(inOrder, ifInOrder));
  }

  private ScalarNode less(Scalar left, Scalar right) {
    return compile(Scalars.apply(ScalarOperator.LESS, left, right));
  }
}
