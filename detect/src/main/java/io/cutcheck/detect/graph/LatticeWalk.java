package io.cutcheck.detect.graph;

import io.cutcheck.detect.Decision;
import io.cutcheck.detect.limits.EngineLimits;
import io.cutcheck.detect.limits.TooManyRows;
import io.cutcheck.detect.order.Edges;
import io.cutcheck.detect.order.EventOrder;
import io.cutcheck.query.Modality;
import io.cutcheck.query.meter.Meter;
import io.cutcheck.query.proof.Derivation;
import io.cutcheck.trace.Events;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/**
 * Walks from the empty cut to the full one through cuts at which a predicate is false, depth first
 * and by the run's own order where it may. It is exact for any predicate, and exponential.
 */
final class LatticeWalk {
  static final String METHOD = "search";

  /** What remembering a cut takes beside its states. */
  private static final int WORDS_PER_CUT = 20;

  private final EventOrder order;
  private final Events events;
  private final Predicate<int[]> predicate;
  private final Meter meter;
  private final Set<IntList> seen = new HashSet<>();
  private final IntArrayList path = new IntArrayList();
  private final int[] cut;
  private int[] trueCut;

  private LatticeWalk(EventOrder order, Predicate<int[]> predicate, Meter meter) {
    this.order = order;
    this.events = order.events();
    this.predicate = predicate;
    this.meter = meter;
    this.cut = order.least();
  }

  /** Its witness and schedule have a skew's ticks. */
  static Decision decide(
      Modality modality, EventOrder order, Predicate<int[]> predicate, Meter meter) {
    LatticeWalk walk = new LatticeWalk(order, predicate, meter);
    if (modality == Modality.POSSIBLY) {
      walk.until(() -> walk.trueCut != null);
      return walk.trueCut != null
          ? new Decision.Held(METHOD, walk.trueCut)
          : new Decision.NeverHeld(
              METHOD, "all cuts: visited each in turn", new Derivation.Searched(meter.used()));
    }
    if (walk.until(() -> walk.path.size() == order.openCount())) {
      int[] events = walk.path.toIntArray();
      return new Decision.Avoidable(METHOD, () -> order.schedule(events));
    }
    return new Decision.Held(
        METHOD,
        walk.trueCut,
        Optional.of(new Derivation.SchedulesSearched(new int[0], meter.used())),
        List.of());
  }

  /** False if there is no further cut to go to. */
  private boolean until(BooleanSupplier isDone) {
    int triedRank = -1;
    if (!visit()) {
      return false;
    }
    while (!isDone.getAsBoolean()) {
      int event = nextEnabled(triedRank);
      if (event >= 0) {
        cut[events.processOf(event)]++;
        path.push(event);
        if (visit()) {
          triedRank = -1;
          continue;
        }
      } else if (path.isEmpty()) {
        return false;
      }
      triedRank = order.ranks()[path.topInt()];
      cut[events.processOf(path.popInt())]--;
    }
    return true;
  }

  /** Whether the cut is new, and the predicate false at it. */
  private boolean visit() {
    meter.charge(WORDS_PER_CUT + 2L * cut.length);
    if (!seen.add(IntArrayList.wrap(cut.clone()))) {
      return false;
    }
    if ((long) seen.size() * (cut.length + WORDS_PER_CUT) > EngineLimits.VISITED_WORDS) {
      throw new TooManyRows("no fast method takes it, and the run has too many cuts to visit");
    }
    if (predicate.test(cut)) {
      trueCut = trueCut == null ? cut.clone() : trueCut;
      return false;
    }
    return true;
  }

  /** The first event after this rank that can happen next, or -1. */
  private int nextEnabled(int afterRank) {
    int[] ranks = order.ranks();
    Edges needs = order.needs();
    int best = -1;
    meter.charge(2L * cut.length);
    for (int process = 0; process < cut.length; process++) {
      int event = events.first(process) + cut[process];
      if (cut[process] < events.countOf(process)
          && ranks[event] > afterRank
          && (best < 0 || ranks[event] < ranks[best])
          && IntStream.range(needs.first(event), needs.first(event + 1))
              .allMatch(edge -> events.isIn(needs.target(edge), cut))) {
        best = event;
      }
    }
    return best;
  }
}
