package io.cutcheck.detect.join.scan;

import io.cutcheck.detect.join.algebra.BoundName;
import io.cutcheck.detect.join.algebra.Scalar;
import io.cutcheck.detect.join.interval.Batch;
import io.cutcheck.detect.join.interval.Node;
import io.cutcheck.detect.limits.EngineLimits;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.List;
import java.util.Optional;

/** The members of an aggregate that reads no outer name, at a single cut. */
final class ListedMembers {
  // By member, or by range of members that are alike: a value of choice, and what it adds.
  final LongArrayList keys = new LongArrayList();
  final LongArrayList amounts = new LongArrayList();

  private final Scalar.Reduce reduce;
  private final Scope scope;
  private final Node key;
  private final Node body;
  private final Halving halving;
  private final Stage pipeline;

  private ListedMembers(Scalar.Reduce reduce, Scalar chosen, Scope outer) {
    this.reduce = reduce;
    this.scope = outer.inner(reduce.names());
    this.key = scope.compile(chosen);
    this.body = scope.compile(reduce.body());
    var loops = new Pipeline(scope, reduce.names(), reduce.conditions(), reduce.conditions());
    var conditions = new Filter(scope, loops.remainingConditions());
    this.halving =
        new Halving(
            scope,
            new Halving.Goal(_ -> {}, conditions, true, List.of(key, body), Halving.PARTS),
            this::add);
    this.pipeline = loops.asAggregate(Nest.OUTERMOST, halving);
  }

  /**
   * Nothing, if they are too many.
   *
   * @throws ArithmeticException if an amount leaves 64 bits
   */
  static Optional<ListedMembers> of(Scalar.Reduce reduce, Scalar key, Scope outer) {
    var members = new ListedMembers(reduce, key, outer);
    Batch anyCase = new Batch();
    anyCase.setSize(1);
    try {
      members.pipeline.push(anyCase);
      return Optional.of(members);
    } catch (JoinAbandoned _) {
      return Optional.empty();
    }
  }

  private void add(Batch members, int[] rows, int count) {
    for (int i = 0; i < count; i++) {
      int row = rows[i];
      if (!halving.isDecided(row) || keys.size() == EngineLimits.SORTED_MEMBERS) {
        throw new JoinAbandoned();
      }
      long amount = body.low[row];
      for (BoundName name : reduce.names()) {
        if (name.sort() == BoundName.Sort.PAST_STATE
            && reduce.reduction() == Scalar.Reduction.SUM) {
          int slot = scope.slotOf(name);
          amount =
              Math.multiplyExact(
                  amount, members.column(slot + 2)[row] - members.column(slot + 1)[row] + 1);
        }
      }
      keys.add(key.low[row]);
      amounts.add(amount);
    }
  }
}
