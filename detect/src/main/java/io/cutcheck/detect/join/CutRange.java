package io.cutcheck.detect.join;

import io.cutcheck.detect.join.algebra.BoundName;
import io.cutcheck.detect.join.algebra.ConjunctiveQuery;
import io.cutcheck.detect.join.algebra.Scalar;
import io.cutcheck.detect.join.algebra.Scalars;
import io.cutcheck.detect.join.algebra.StateTerm;
import io.cutcheck.detect.join.column.ColumnStore;
import io.cutcheck.detect.join.column.StepColumn;
import io.cutcheck.detect.order.EventOrder;
import io.cutcheck.query.meter.Meter;
import java.util.Arrays;
import java.util.Collection;
import java.util.Optional;
import java.util.stream.IntStream;

/** The consistent cuts between two of them. */
record CutRange(int[] least, int[] greatest) {
  boolean isSingleCut() {
    return Arrays.equals(least, greatest);
  }

  /**
   * A range that still has all the cuts at which the query is true, or nothing if there are none.
   * It goes by the conditions that bind no name of the join: {@code ended}, one on a named process,
   * or one that all of some processes must meet.
   */
  Optional<CutRange> narrowedBy(
      ConjunctiveQuery query, EventOrder order, ColumnStore columns, Meter meter) {
    if (isSingleCut()) {
      return Optional.of(this);
    }
    CutRange wanted = new CutRange(least.clone(), greatest.clone());
    for (Scalar condition : query.conditions()) {
      if (condition instanceof Scalar.AtFullCut) {
        System.arraycopy(order.greatest(), 0, wanted.least, 0, least.length);
      } else if (Scalars.not(condition) instanceof Scalar.Reduce exception
          && exception.reduction() == Scalar.Reduction.EXISTS
          && exception.names().size() == 1) {
        wanted.keepWhere(
            Scalars.not(Scalars.and(exception.conditions())), exception.names(), columns);
      } else {
        wanted.keepWhere(condition, query.namedProcesses(), columns);
      }
    }
    if (Arrays.equals(least, wanted.least) && Arrays.equals(greatest, wanted.greatest)) {
      return Optional.of(this);
    }
    meter.charge(order.events().count());
    return wanted.madeConsistent(order);
  }

  /** If the condition reads just one of these current states, trims each of its processes. */
  private void keepWhere(Scalar condition, Collection<BoundName> names, ColumnStore columns) {
    Optional<BoundName> name =
        ColumnStore.onlyState(condition)
            .map(StateTerm::name)
            .filter(it -> names.contains(it) && it.sort() == BoundName.Sort.CURRENT_STATE);
    for (int process : name.map(BoundName::processes).orElse(new int[0])) {
      StepColumn holds = columns.columnOf(condition);
      int first = holds.stepAt(process, 0);
      int last = holds.endStep(process) - 1;
      if (holds.steps().value(first) == 0) {
        least[process] = Math.max(least[process], holds.lastState(process, first) + 1);
      }
      if (holds.steps().value(last) == 0) {
        greatest[process] = Math.min(greatest[process], holds.firstState(process, last) - 1);
      }
    }
  }

  private Optional<CutRange> madeConsistent(EventOrder order) {
    int[] low = order.nearestCut(true, least);
    int[] high = low == null ? null : order.nearestCut(false, greatest);
    return high != null && IntStream.range(0, low.length).allMatch(p -> low[p] <= high[p])
        ? Optional.of(new CutRange(low, high))
        : Optional.empty();
  }
}
