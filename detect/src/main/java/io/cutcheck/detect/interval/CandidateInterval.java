package io.cutcheck.detect.interval;

import io.cutcheck.detect.formula.StepFunction;
import io.cutcheck.detect.order.CausalFuture;
import io.cutcheck.detect.order.EventOrder;

/**
 * One process's true intervals, with the first that may still overlap the others', and the reason
 * why each earlier one can't.
 */
final class CandidateInterval {
  /** A false stretch of a track, by its step. */
  record Gap(CandidateInterval track, int step) {}

  final StepFunction holds;
  private final EventOrder order;
  private final int[] ranks;
  private final CandidateInterval[] coverTracks;
  private final int[] coverSteps;
  private int step;
  private CausalFuture future;
  int startRank;
  int endRank;

  CandidateInterval(StepFunction holds, EventOrder order) {
    this.holds = holds;
    this.order = order;
    this.ranks = order.ranks();
    this.coverTracks = new CandidateInterval[holds.size() + 1];
    this.coverSteps = new int[holds.size() + 1];
    moveTo(holds.value(0) == 0 ? 1 : 0);
  }

  /** Drops the candidate, which can end before the other track's candidate starts. */
  void eliminateBy(CandidateInterval other) {
    coverTracks[step + 1] = other;
    coverSteps[step + 1] = other.step - 1;
    moveTo(step + 2);
  }

  private void moveTo(int candidate) {
    step = candidate;
    future = null;
    if (!isExhausted()) {
      startRank = step == 0 ? EventOrder.BEFORE : ranks[start()];
      endRank = step + 1 == holds.size() ? EventOrder.AFTER : ranks[end()];
    }
  }

  boolean isExhausted() {
    return step >= holds.size();
  }

  int start() {
    return eventAt(step);
  }

  int end() {
    return eventAt(step + 1);
  }

  /** The event that begins the step. */
  int eventAt(int begun) {
    return order.events().event(holds.process(), holds.start(begun));
  }

  /** What follows from the candidate's start, which is an event. */
  CausalFuture future() {
    if (future == null) {
      future = new CausalFuture(order, start());
    }
    return future;
  }

  /** The false stretch that lasts to the end of an exhausted track. */
  Gap lastGap() {
    return new Gap(this, step - 1);
  }

  /**
   * The gap that can still last when this one begins, or null for one that is there from the start.
   */
  static Gap coverOf(Gap gap) {
    CandidateInterval cover = gap.track.coverTracks[gap.step];
    return cover == null ? null : new Gap(cover, gap.track.coverSteps[gap.step]);
  }
}
