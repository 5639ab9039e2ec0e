package io.cutcheck.detect.join.scan;

import io.cutcheck.detect.join.algebra.BoundName;
import io.cutcheck.detect.join.algebra.Scalar;
import io.cutcheck.detect.join.interval.NameCursor;
import io.cutcheck.detect.join.interval.ScalarNode;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The members of one name's domain that its own conditions allow, as rows. */
abstract sealed class RowTable permits StateTable, MessageTable {
  private static final int MOST_SAMPLES = 2048;

  final JoinContext context;
  final BoundName name;
  private final Map<List<Scalar>, Double> expectedBuckets = new HashMap<>();

  RowTable(JoinContext context, BoundName name) {
    this.context = context;
    this.name = name;
  }

  abstract int size();

  /** How many rows share these values with a typical row, by the collisions in a sample. */
  double expectedBucket(List<Scalar> sides) {
    return sides.isEmpty() || size() == 0
        ? size()
        : expectedBuckets.computeIfAbsent(sides, this::sampleBuckets);
  }

  private double sampleBuckets(List<Scalar> sides) {
    ScalarCompiler compiler = ScalarCompiler.forRows(context, name);
    NameCursor cursor = compiler.cursorOf(name);
    List<ScalarNode> nodes = compiler.compile(sides);
    int samples = Math.min(size(), MOST_SAMPLES);
    Long2IntOpenHashMap seen = new Long2IntOpenHashMap();
    long collisions = 0;
    for (int sample = 0; sample < samples; sample++) {
      moveTo((int) ((long) sample * size() / samples), cursor);
      cursor.setRange(cursor.from(), cursor.from());
      long hash = 0;
      for (ScalarNode node : nodes) {
        node.evaluate();
        hash = HashCommon.mix(hash + node.min());
      }
      collisions += seen.addTo(hash, 1);
    }
    context.steps().charge((long) samples * ScalarCompiler.costOf(sides));
    return 1 + 2.0 * collisions / samples * size() / samples;
  }

  /** Whether the scalar has one value in each row, so that the rows can be hashed by it. */
  abstract boolean canIndex(Scalar scalar);

  /** Whether every row meets the condition throughout. */
  abstract boolean guarantees(Scalar condition);

  abstract void moveTo(int row, NameCursor cursor);

  /** Narrows the cut to those in which the row is in its domain. False if there is none. */
  abstract boolean assume(int row);

  /** The event that such a cut must have, or a negative number. */
  abstract int openingEvent(int row);

  /** The event that such a cut must lack, or a negative number. */
  abstract int closingEvent(int row);
}
