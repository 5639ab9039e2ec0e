package io.cutcheck.verify.rules;

import io.cutcheck.query.meter.Meter;
import io.cutcheck.verify.run.Run;
import it.unimi.dsi.fastutil.ints.IntArrayFIFOQueue;
import java.util.Arrays;
import java.util.Optional;

/**
 * Elimination (Chase and Garg 1998): moves a box's least cut up past every event that all its
 * allowed cuts must have. Mirrored, the same steps move the greatest cut down. Each event and arrow
 * is passed at most once.
 */
final class CausalClosure {
  private static final int UNSEEN = -1;

  private final CutInterval box;
  private final Run run;
  private final boolean mirrored;
  private final ForbiddenStates slice;
  private final Meter meter;
  private final ImplicationIndex links;
  private final int[] start;
  private final int[] reached;
  private final int[] limit;
  private final int[] nextLink;
  private final int[] nextExtra;
  private final boolean[] queued;
  private final IntArrayFIFOQueue queue = new IntArrayFIFOQueue();

  CausalClosure(CutInterval box, boolean mirrored, ForbiddenStates slice, Meter meter) {
    this.box = box;
    this.run = box.run();
    this.mirrored = mirrored;
    this.slice = slice;
    this.meter = meter;
    this.links = box.order().links(mirrored);
    this.start = mirrored ? mirror(box.upper()) : box.lower();
    this.limit = mirrored ? mirror(box.lower()) : box.upper();
    this.reached = start.clone();
    this.nextLink = new int[start.length];
    this.nextExtra = new int[start.length];
    this.queued = new boolean[start.length];
    Arrays.fill(nextLink, UNSEEN);
    meter.charge(20 + start.length / 2);
  }

  /** The box once these events are in, or when mirrored out; nothing if no cut is left. */
  Optional<CutInterval> close(int... events) {
    for (int event : events) {
      int process = run.processOf(event);
      reach(process, mirrored ? run.length(process) - run.number(event) + 1 : run.number(event));
    }
    for (int process = 0; slice != ForbiddenStates.NONE && process < start.length; process++) {
      enqueue(process);
    }
    while (!queue.isEmpty()) {
      int process = queue.dequeueInt();
      queued[process] = false;
      if (!skipForbidden(process)) {
        return Optional.empty();
      }
      if (nextLink[process] == UNSEEN) {
        nextLink[process] = links.firstFrom(run.first(process) + start[process]);
        nextExtra[process] = slice.arrows(mirrored).firstFrom(run.first(process));
        meter.charge(10);
      }
      follow(links, nextLink, process);
      follow(slice.arrows(mirrored), nextExtra, process);
    }
    return Optional.of(
        mirrored
            ? new CutInterval(box.order(), box.lower(), mirror(reached))
            : new CutInterval(box.order(), reached, box.upper()));
  }

  private boolean skipForbidden(int process) {
    int length = run.length(process);
    while (reached[process] <= limit[process]) {
      if (slice.allows(process, mirrored ? length - reached[process] : reached[process])) {
        return true;
      }
      reached[process]++;
      meter.charge(1);
    }
    return false;
  }

  private void follow(ImplicationIndex arrows, int[] next, int process) {
    int end = run.first(process) + reached[process];
    int arrow = next[process];
    for (; arrows.startsBefore(arrow, end); arrow++) {
      int event = arrows.target(arrow);
      int other = run.processOf(event);
      reach(other, event - run.first(other) + 1);
    }
    meter.charge(1 + arrow - next[process]);
    next[process] = arrow;
  }

  private void reach(int process, int state) {
    if (state > reached[process]) {
      reached[process] = state;
      enqueue(process);
    }
  }

  private void enqueue(int process) {
    if (!queued[process]) {
      queued[process] = true;
      queue.enqueue(process);
    }
  }

  private int[] mirror(int[] cut) {
    int[] mirror = new int[cut.length];
    Arrays.setAll(mirror, process -> run.length(process) - cut[process]);
    return mirror;
  }
}
