package io.cutcheck.detect.search.program;

import io.cutcheck.detect.formula.Operation;
import io.cutcheck.detect.range.Range;
import io.cutcheck.detect.search.space.SearchBox;
import java.util.Arrays;
import java.util.function.IntFunction;

/**
 * Bounds the formula over one box after another, each lane taken by itself. Each node gets a range,
 * and its exact value at the box's least cut (the <em>sample</em>). The nodes and lanes on which
 * the formula's value may still depend are <em>live</em>.
 */
public final class BoxBounds {
  private static final int STEPS_PER_TRACK_LOOKUP = 8;

  private final InputHistories tracks;
  private final ProgramNodes nodes;
  private final int[] seenLows;
  private final int[] seenHighs;
  private final Range[] trackRanges;
  private final long[] trackSamples;
  private final Range[] ranges;
  private final IntFunction<Range> rangeOf = this::range;
  private final long[] samples;
  private final boolean[] varies;
  private final boolean[] live;
  private long work;

  public BoxBounds(InputHistories tracks) {
    this.tracks = tracks;
    this.nodes = tracks.program().nodes();
    this.seenLows = new int[tracks.program().space().lanes()];
    this.seenHighs = new int[seenLows.length];
    this.trackRanges = new Range[tracks.count()];
    this.trackSamples = new long[tracks.count()];
    this.ranges = new Range[nodes.count()];
    this.samples = new long[nodes.count()];
    this.varies = new boolean[nodes.count()];
    this.live = new boolean[nodes.count()];
    Arrays.fill(seenLows, -1);
  }

  /** All other methods speak of this box, until the next call. */
  public void moveTo(SearchBox box) {
    for (int lane = 0; lane < seenLows.length; lane++) {
      if (seenLows[lane] != box.low(lane) || seenHighs[lane] != box.high(lane)) {
        look(lane, box.low(lane), box.high(lane));
      }
    }
    addUpTracks();
    for (int node = 0; node < nodes.count(); node++) {
      bound(node);
    }
    if (!ruleOut()) {
      findLive();
    }
    work += seenLows.length + tracks.count() + 2L * tracks.program().size();
  }

  /** Whether the formula is false at every cut of the box. */
  public boolean ruleOut() {
    return ranges[nodes.root()].isZero();
  }

  public boolean trueAtLeastCut() {
    return samples[nodes.root()] != 0;
  }

  public boolean isLive(int lane) {
    for (int track = tracks.first(lane); track < tracks.first(lane + 1); track++) {
      if (!trackRanges[track].isSingle() && live[tracks.get(track).input()]) {
        return true;
      }
    }
    return false;
  }

  /** A cheap test that every true cut of the box passes. */
  public LinearFilter filter() {
    return LinearFilter.of(nodes, this);
  }

  public long work() {
    return work;
  }

  Range range(int node) {
    return ranges[node];
  }

  boolean isFixed(int node) {
    return ranges[node].isSingle();
  }

  long sample(int node) {
    return samples[node];
  }

  private void look(int lane, int low, int high) {
    seenLows[lane] = low;
    seenHighs[lane] = high;
    for (int index = tracks.first(lane); index < tracks.first(lane + 1); index++) {
      InputHistory track = tracks.get(index);
      int from = track.indexAt(low);
      trackRanges[index] = track.range(from, track.indexAt(high));
      trackSamples[index] = track.total(from);
      work += STEPS_PER_TRACK_LOOKUP;
    }
  }

  private void addUpTracks() {
    for (int node = 0; node < nodes.count(); node++) {
      samples[node] = nodes.constant(node);
      ranges[node] = Range.of(samples[node]);
      varies[node] = false;
    }
    for (int track = 0; track < tracks.count(); track++) {
      int input = tracks.get(track).input();
      samples[input] += trackSamples[track];
      ranges[input] = ranges[input].plus(trackRanges[track]);
      varies[input] |= !trackRanges[track].isSingle();
    }
  }

  /** A node of which no operand varies is fixed, even if its interval arithmetic overflows. */
  private void bound(int node) {
    if (nodes.op(node) == Operation.INPUT) {
      ranges[node] = varies[node] ? ranges[node].meet(nodes.range(node)) : Range.of(samples[node]);
      return;
    }
    samples[node] = nodes.compute(node, samples);
    for (int slot = nodes.firstOperand(node); slot < nodes.firstOperand(node + 1); slot++) {
      varies[node] |= !isFixed(nodes.operandAt(slot));
    }
    ranges[node] = varies[node] ? nodes.bound(node, rangeOf) : Range.of(samples[node]);
  }

  private void findLive() {
    Arrays.fill(live, false);
    live[nodes.root()] = true;
    for (int node = nodes.root(); node >= 0; node--) {
      live[node] &= !isFixed(node);
      if (!live[node]) {
        continue;
      }
      if (nodes.op(node) == Operation.CHOICE && isFixed(nodes.operand(node, 0))) {
        live[nodes.operand(node, samples[nodes.operand(node, 0)] != 0 ? 1 : 2)] = true;
      } else {
        for (int slot = nodes.firstOperand(node); slot < nodes.firstOperand(node + 1); slot++) {
          live[nodes.operandAt(slot)] = true;
        }
      }
    }
  }
}
