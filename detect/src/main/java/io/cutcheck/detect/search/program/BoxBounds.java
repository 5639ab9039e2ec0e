package io.cutcheck.detect.search.program;

import io.cutcheck.detect.range.Range;
import io.cutcheck.detect.search.space.SearchBox;
import java.util.Arrays;

/**
 * Bounds the formula over one box after another, each lane taken by itself, and finds what is still
 * <em>live</em> there: the nodes and lanes on which the formula's value may yet depend.
 */
public final class BoxBounds {
  private static final int STEPS_PER_TRACK_LOOKUP = 8;

  private final InputHistories tracks;
  private final ProgramNodes nodes;
  private final NodeBounds bounds;
  private final int[] seenLows;
  private final int[] seenHighs;
  private final Span trackSpans;
  private final Span inputSpans;
  private final boolean[] live;
  private long work;

  public BoxBounds(InputHistories tracks) {
    this.tracks = tracks;
    this.nodes = tracks.program().nodes();
    this.bounds = new NodeBounds(nodes);
    this.seenLows = new int[tracks.program().space().lanes()];
    this.seenHighs = new int[seenLows.length];
    this.trackSpans = new Span(tracks.count());
    this.inputSpans = new Span(nodes.count());
    this.live = new boolean[nodes.count()];
    Arrays.fill(seenLows, -1);
  }

  /** The result is good until the next call. */
  public NodeBounds over(SearchBox box) {
    for (int lane = 0; lane < seenLows.length; lane++) {
      if (seenLows[lane] != box.low(lane) || seenHighs[lane] != box.high(lane)) {
        look(lane, box.low(lane), box.high(lane));
      }
    }
    for (int node = 0; node < nodes.count(); node++) {
      inputSpans.set(node, Range.of(nodes.constant(node)), nodes.constant(node), 0);
    }
    for (int track = 0; track < tracks.count(); track++) {
      inputSpans.add(tracks.get(track).input(), trackSpans, track);
    }
    for (int node = 0; node < nodes.count(); node++) {
      if (nodes.op(node) == NodeOperator.INPUT) {
        bounds.setInput(
            node, inputSpans.range(node), inputSpans.samples[node], inputSpans.strides[node]);
      }
    }
    bounds.propagate();
    if (!bounds.ruleOut()) {
      findLive();
    }
    work += seenLows.length + tracks.count() + 2L * tracks.program().size();
    return bounds;
  }

  public boolean isLive(int lane) {
    for (int track = tracks.first(lane); track < tracks.first(lane + 1); track++) {
      if (trackSpans.strides[track] != 0 && live[tracks.get(track).input()]) {
        return true;
      }
    }
    return false;
  }

  /** A cheap test that every true cut of the box passes. */
  public LinearFilter filter() {
    return LinearFilter.of(nodes, bounds);
  }

  public long work() {
    return work;
  }

  private void look(int lane, int low, int high) {
    seenLows[lane] = low;
    seenHighs[lane] = high;
    for (int index = tracks.first(lane); index < tracks.first(lane + 1); index++) {
      InputHistory track = tracks.get(index);
      int from = track.indexAt(low);
      Range range = track.range(from, track.indexAt(high));
      trackSpans.set(index, range, track.total(from), range.isSingle() ? 0 : track.stride());
      work += STEPS_PER_TRACK_LOOKUP;
    }
  }

  private void findLive() {
    Arrays.fill(live, false);
    live[nodes.root()] = true;
    for (int node = nodes.root(); node >= 0; node--) {
      live[node] &= !bounds.isFixed(node);
      if (!live[node]) {
        continue;
      }
      if (nodes.op(node) == NodeOperator.CHOICE && bounds.isFixed(nodes.operand(node, 0))) {
        live[nodes.operand(node, bounds.sample(nodes.operand(node, 0)) != 0 ? 1 : 2)] = true;
      } else {
        for (int slot = nodes.firstOperand(node); slot < nodes.firstOperand(node + 1); slot++) {
          live[nodes.operandAt(slot)] = true;
        }
      }
    }
  }

  /** The ranges, samples and strides of some values, in flat arrays. */
  private static final class Span {
    private final long[] lows;
    private final long[] highs;
    private final long[] samples;
    private final long[] strides;

    Span(int size) {
      lows = new long[size];
      highs = new long[size];
      samples = new long[size];
      strides = new long[size];
    }

    Range range(int index) {
      return new Range(lows[index], highs[index]);
    }

    void set(int index, Range range, long sample, long stride) {
      lows[index] = range.least();
      highs[index] = range.greatest();
      samples[index] = sample;
      strides[index] = stride;
    }

    void add(int index, Span other, int otherIndex) {
      set(
          index,
          range(index).plus(other.range(otherIndex)),
          samples[index] + other.samples[otherIndex],
          Congruences.gcd(other.strides[otherIndex], strides[index]));
    }
  }
}
