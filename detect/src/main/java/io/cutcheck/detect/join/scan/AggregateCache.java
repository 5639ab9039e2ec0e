package io.cutcheck.detect.join.scan;

import io.cutcheck.detect.join.algebra.BoundName;
import io.cutcheck.detect.join.algebra.Scalar;
import io.cutcheck.detect.join.algebra.Scalars;
import io.cutcheck.detect.join.algebra.StateTerm;
import io.cutcheck.detect.join.interval.Batch;
import io.cutcheck.detect.join.interval.Node;
import io.cutcheck.detect.join.interval.Splits;
import io.cutcheck.detect.limits.EngineLimits;
import io.cutcheck.query.meter.Meter;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/**
 * Remembers an inner aggregate by the values that it reads of outer names, so that all the rows of
 * a hot key don't each go through the same members. That is right only where there is a single cut.
 */
final class AggregateCache extends Node {
  private static final int NOT_KEPT = -1;

  private final Node aggregate;
  private final List<Node> arguments;
  private final Meter meter;
  private TupleIndex tuples;

  /** The low and the high end for each tuple. */
  private final LongArrayList results = new LongArrayList();

  private final Batch fresh = new Batch();
  private final int[] selected = new int[Batch.CAPACITY];
  private final int[] numbers = new int[Batch.CAPACITY];
  private final int[] numberOfRow = new int[Batch.CAPACITY];

  AggregateCache(Node aggregate, Scalar.Reduce reduce, Scope outer) {
    super(false);

    this.aggregate = aggregate;
    this.arguments = outer.compile(argumentsOf(reduce, true));
    this.meter = outer.context.meter;
  }

  /**
   * The largest parts that read only outer names, and perhaps each outer state that the rest reads.
   */
  static List<Scalar> argumentsOf(Scalar.Reduce reduce, boolean withStates) {
    Set<Scalar> read = new LinkedHashSet<>();
    collectArguments(reduce, Scalars.freeNames(reduce), withStates, read);
    return List.copyOf(read);
  }

  private static void collectArguments(
      Scalar scalar, Set<BoundName> outer, boolean withStates, Set<Scalar> found) {
    Set<BoundName> names = Scalars.freeNames(scalar);
    if (Collections.disjoint(names, outer)) {
      return;
    }
    if (outer.containsAll(names) && !Scalars.hasAggregate(scalar)) {
      found.add(scalar);
      return;
    }
    for (StateTerm state : scalar.states()) {
      if (withStates && outer.contains(state.name())) {
        found.add(Scalars.nameOf(state));
        found.add(Scalars.seqOf(state));
      }
    }
    scalar.operands().forEach(operand -> collectArguments(operand, outer, withStates, found));
  }

  @Override
  public void evaluate(Batch batch) {
    numberTuples(batch);
    int count = 0;
    int known = results.size() / 2;
    for (int row = 0; row < batch.size(); row++) {
      if (numberOfRow[row] == NOT_KEPT || numberOfRow[row] == known) {
        known += numberOfRow[row] == known ? 1 : 0;
        selected[count++] = row;
      }
    }
    compute(batch, count);
    for (int row = 0; row < batch.size(); row++) {
      if (numberOfRow[row] != NOT_KEPT) {
        low[row] = results.getLong(2 * numberOfRow[row]);
        high[row] = results.getLong(2 * numberOfRow[row] + 1);
      }
    }
  }

  /** A row whose arguments are not single is not kept. */
  private void numberTuples(Batch batch) {
    if (tuples == null || tuples.size() > EngineLimits.CACHED_AGGREGATES) {
      tuples = new TupleIndex(arguments, 0, 1);
      results.clear();
    }
    meter.charge((4L + arguments.size()) * batch.size());
    Arrays.fill(numberOfRow, 0);
    for (Node argument : arguments) {
      argument.evaluate(batch);
      for (int row = 0; row < batch.size(); row++) {
        numberOfRow[row] = argument.low[row] == argument.high[row] ? numberOfRow[row] : NOT_KEPT;
      }
    }
    int count = 0;
    for (int row = 0; row < batch.size(); row++) {
      selected[count] = row;
      count += numberOfRow[row] == NOT_KEPT ? 0 : 1;
    }
    tuples.add(selected, count, numbers);
    for (int i = 0; i < count; i++) {
      numberOfRow[selected[i]] = numbers[i];
    }
  }

  private void compute(Batch batch, int count) {
    if (count > 0) {
      fresh.copy(batch, selected, count);
      aggregate.evaluate(fresh);
    }
    for (int i = 0; i < count; i++) {
      low[selected[i]] = aggregate.low[i];
      high[selected[i]] = aggregate.high[i];
      if (numberOfRow[selected[i]] != NOT_KEPT) {
        results.add(aggregate.low[i]);
        results.add(aggregate.high[i]);
      }
    }
  }

  @Override
  public void propose(Batch batch, int[] rows, int count, Splits splits) {
    aggregate.propose(batch, rows, count, splits);
  }
}
