package io.cutcheck.detect.join.scan;

import io.cutcheck.detect.join.algebra.Scalar;
import io.cutcheck.detect.join.algebra.ScalarInequality;
import io.cutcheck.detect.join.algebra.ScalarOperator;
import io.cutcheck.detect.join.interval.Batch;
import io.cutcheck.detect.join.interval.Node;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;

/**
 * An inequality between sums, with the terms that read a table's row brought to one side and those
 * that read the case to the other.
 */
final class ValueThreshold implements Threshold {
  /** One term of {@code high - low}. */
  private record Addend(Scalar value, boolean isAdded) {}

  private final Scope scope;
  private final RowValues rowValues;
  private final int margin;
  private final List<Addend> own = new ArrayList<>();
  private final List<Addend> known = new ArrayList<>();
  private final List<Node> knownNodes = new ArrayList<>();
  private final long[] overflows = new long[Batch.CAPACITY];

  private ValueThreshold(Scope scope, RowValues rowValues, boolean strict) {
    this.scope = scope;
    this.rowValues = rowValues;
    this.margin = strict ? 1 : 0;
  }

  /** Nothing, if a term reads both the row and the case, or no term reads one of them. */
  static Optional<Threshold> of(ScalarInequality test, Scope scope, RowValues rowValues) {
    var it = new ValueThreshold(scope, rowValues, test.strict());
    boolean parts = it.add(test.high(), true) && it.add(test.low(), false);
    return parts && !it.own.isEmpty() && !it.known.isEmpty() ? Optional.of(it) : Optional.empty();
  }

  private boolean add(Scalar term, boolean isAdded) {
    if (rowValues.isOfCase(term)) {
      return known.add(new Addend(term, isAdded));
    }
    if (rowValues.table.determines(term) || rowValues.isOfPartners(term)) {
      return own.add(new Addend(term, isAdded));
    }
    return term instanceof Scalar.Apply(ScalarOperator operator, List<Scalar> parts)
        && (operator == ScalarOperator.ADD || operator == ScalarOperator.SUBTRACT)
        && add(parts.getFirst(), isAdded)
        && add(parts.getLast(), isAdded == (operator == ScalarOperator.ADD));
  }

  @Override
  public long[] ofRows() {
    Table table = rowValues.table;
    List<Node> nodes = own.stream().map(it -> rowValues.compile(it.value)).toList();
    long[] values = new long[table.size()];
    long[] sums = new long[Batch.CAPACITY];
    for (int start = 0; start < values.length; start += Batch.CAPACITY) {
      Batch rows = table.rowsFrom(start);
      greatestSums(own, nodes, rows, 0, sums);
      System.arraycopy(sums, 0, values, start, rows.size());
    }
    return values;
  }

  /** {@code own + known >= margin} is {@code own >= ~(known - margin - 1)}. */
  @Override
  public void ofCases(Batch cases, int[] someRows, long[] needed) {
    if (knownNodes.isEmpty()) {
      known.forEach(it -> knownNodes.add(scope.compile(it.value)));
    }
    greatestSums(known, knownNodes, cases, -margin - 1, needed);
    for (int row = 0; row < cases.size(); row++) {
      needed[row] = ~needed[row];
    }
  }

  /** A sum that has left 64 bits on the way counts as the greatest of all. */
  private void greatestSums(
      List<Addend> addends, List<Node> nodes, Batch batch, long start, long[] sums) {
    int size = batch.size();
    Arrays.fill(sums, 0, size, start);
    Arrays.fill(overflows, 0, size, 0);
    for (int at = 0; at < nodes.size(); at++) {
      Node node = nodes.get(at);
      node.evaluate(batch);
      scope.context.meter.charge((long) Scope.costOf(addends.get(at).value) * size);
      if (addends.get(at).isAdded) {
        addAll(node.high, sums, size);
      } else {
        subtractAll(node.low, sums, size);
      }
    }
    for (int row = 0; row < size; row++) {
      sums[row] = overflows[row] < 0 ? Long.MAX_VALUE : sums[row];
    }
  }

  private void addAll(long[] terms, long[] sums, int size) {
    for (int row = 0; row < size; row++) {
      long sum = sums[row] + terms[row];
      overflows[row] |= (sums[row] ^ sum) & (terms[row] ^ sum);
      sums[row] = sum;
    }
  }

  private void subtractAll(long[] terms, long[] sums, int size) {
    for (int row = 0; row < size; row++) {
      long difference = sums[row] - terms[row];
      overflows[row] |= (sums[row] ^ terms[row]) & (sums[row] ^ difference);
      sums[row] = difference;
    }
  }
}
