package io.cutcheck.detect.search.program;

import io.cutcheck.detect.formula.Operation;
import java.util.Arrays;
import java.util.stream.IntStream;

/**
 * The formula's value at a cut that moves. Only the nodes above a change are computed again, lowest
 * first, and nothing is allocated.
 */
public final class IncrementalEvaluator {
  private static final int NONE = -1;
  private static final int CLEAN = -2;
  private static final int MAX_SIZE_TO_RECOMPUTE = 20;

  private final ProgramNodes nodes;
  private final MoveEffects effects;
  private final long[] values;

  /** All nodes but the inputs, if they are so few that keeping track would cost more. */
  private final int[] inner;

  /** What an input or a sum will be once it is settled. */
  private final long[] totals;

  /** The stale nodes, as one linked list for each height. */
  private final int[] firstStale;

  private final int[] nextStale;
  private int staleCount;
  private long work;

  /** Starts at the least cut. */
  public IncrementalEvaluator(Program program) {
    nodes = program.nodes();
    effects = program.effects();
    values = new long[nodes.count()];
    for (int node = 0; node < values.length; node++) {
      values[node] =
          nodes.op(node) == Operation.INPUT ? nodes.constant(node) : nodes.compute(node, values);
    }
    totals = values.clone();
    inner =
        program.size() <= MAX_SIZE_TO_RECOMPUTE
            ? IntStream.range(0, values.length)
                .filter(n -> nodes.op(n) != Operation.INPUT)
                .toArray()
            : null;
    firstStale = new int[nodes.height(nodes.root()) + 1];
    nextStale = new int[values.length];
    Arrays.fill(firstStale, NONE);
    Arrays.fill(nextStale, CLEAN);
  }

  /** Jumps to the least cut of the box that the bounds were last computed for. */
  public void load(BoxBounds bounds) {
    isTrue();
    for (int node = 0; node < values.length; node++) {
      values[node] = totals[node] = bounds.sample(node);
    }
  }

  /** Moves one lane from one position to another, in either direction. */
  public void shift(int from, int to) {
    long sign = from < to ? 1 : -1;
    int start = effects.first(Math.min(from, to));
    int end = effects.first(Math.max(from, to));
    for (int effect = start; effect < end; effect++) {
      if (inner != null) {
        values[effects.input(effect)] += sign * effects.amount(effect);
      } else {
        add(effects.input(effect), sign * effects.amount(effect));
      }
    }
    work += end - start;
  }

  /** Only where all shifts so far add up to a cut does the answer mean anything. */
  public boolean isTrue() {
    if (inner != null) {
      for (int node : inner) {
        values[node] = nodes.compute(node, values);
      }
      work += inner.length;
    }
    for (int height = 0; staleCount > 0; height++) {
      int node = firstStale[height];
      firstStale[height] = NONE;
      while (node != NONE) {
        int next = nextStale[node];
        nextStale[node] = CLEAN;
        staleCount--;
        settle(node);
        node = next;
      }
    }
    return values[nodes.root()] != 0;
  }

  /** How many effects and operands were handled so far. */
  public long work() {
    return work;
  }

  long value(int node) {
    return values[node];
  }

  private void settle(int node) {
    Operation op = nodes.op(node);
    long value =
        op == Operation.INPUT || op == Operation.SUM ? totals[node] : nodes.compute(node, values);
    long change = value - values[node];
    if (change != 0) {
      values[node] = value;
      int end = nodes.firstUse(node + 1);
      work += end - nodes.firstUse(node);
      for (int use = nodes.firstUse(node); use < end; use++) {
        add(nodes.user(use), nodes.useFactor(use) * change);
      }
    }
  }

  private void add(int node, long amount) {
    totals[node] += amount;
    if (nextStale[node] == CLEAN) {
      int height = nodes.height(node);
      nextStale[node] = firstStale[height];
      firstStale[height] = node;
      staleCount++;
    }
  }
}
