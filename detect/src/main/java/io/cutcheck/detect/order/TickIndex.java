package io.cutcheck.detect.order;

import io.cutcheck.trace.Events;

/**
 * Finds the states that a process may be in at a tick of a whole run's {@link Timeline}. A search
 * of all its events would miss the processor's cache at nearly every step, so it starts from the
 * answer for one of a few evenly spaced ticks. Safe to share between threads.
 */
public final class TickIndex {
  private static final int EVENTS_PER_SAMPLE = 16;

  /** For ticks that are {@code 1 << shift} apart: the events that end the range of states. */
  private record Samples(int shift, int[] firstUndone, int[] firstBeyond) {}

  private final EventOrder order;
  private final Events events;

  /** By process, made when first needed. Threads may race to make them, which does no harm. */
  private final Samples[] samples;

  public TickIndex(EventOrder order) {
    this.order = order;
    this.events = order.events();
    this.samples = new Samples[events.processCount()];
  }

  /** Of these states of the process, the least that a cut of this tick or a later one may have. */
  public int leastState(Timeline timeline, int process, int tick, int from, int to) {
    Samples near = samplesOf(process);
    int first = events.first(process);
    int guess = near.firstUndone[sampleAt(near, tick)];
    return timeline.firstUndoneAt(tick, first + from, first + to, Math.max(guess, first + from))
        - first;
  }

  /** Likewise the greatest, for this tick or an earlier one. */
  public int greatestState(Timeline timeline, int process, int tick, int from, int to) {
    Samples near = samplesOf(process);
    int first = events.first(process);
    int guess = near.firstBeyond[sampleAt(near, tick)];
    return timeline.firstBeyond(tick, first + from, first + to, Math.max(guess, first + from))
        - first;
  }

  private static int sampleAt(Samples near, int tick) {
    return Math.min(tick >> near.shift, near.firstUndone.length - 1);
  }

  private Samples samplesOf(int process) {
    Samples known = samples[process];
    if (known == null) {
      known = sample(process);
      samples[process] = known;
    }
    return known;
  }

  private Samples sample(int process) {
    Timeline timeline = order.timeline();
    int ticksApart = timeline.lastTick() / (1 + events.countOf(process) / EVENTS_PER_SAMPLE);
    int shift = Integer.SIZE - Integer.numberOfLeadingZeros(ticksApart);
    int[] firstUndone = new int[(timeline.lastTick() >> shift) + 1];
    int[] firstBeyond = new int[firstUndone.length];
    int end = events.first(process + 1);
    int undone = events.first(process);
    int beyond = undone;
    for (int sample = 0; sample < firstUndone.length; sample++) {
      undone = timeline.firstUndoneAt(sample << shift, undone, end, undone);
      beyond = timeline.firstBeyond(sample << shift, beyond, end, beyond);
      firstUndone[sample] = undone;
      firstBeyond[sample] = beyond;
    }
    return new Samples(shift, firstUndone, firstBeyond);
  }
}
