package io.cutcheck.detect.interval;

import io.cutcheck.detect.formula.StepFunction;
import io.cutcheck.detect.order.CausalFuture;
import io.cutcheck.detect.order.EventOrder;
import io.cutcheck.detect.order.Timeline;
import io.cutcheck.query.Schedule;
import io.cutcheck.query.meter.Meter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.function.Supplier;

/**
 * A conjunction of local conditions is unavoidable exactly if there are true intervals, one for
 * each process, of which each starts before every other ends (Garg and Waldecker 1996). An interval
 * that can end before another's candidate starts is in no such set, so the candidates only move on.
 *
 * <p>No clocks are needed. An end that precedes a start in the topological order is eliminated at
 * once; only when none does are the futures of the starts explored, and the earliest end is tried
 * first, so that no process explores the same stretch twice.
 */
public final class IntervalOverlap {
  public sealed interface Result {}

  public record Unavoidable(Passage passage) implements Result {}

  public record Avoided(Supplier<Schedule> schedule) implements Result {}

  private static final int EVENTS_PER_EXPLORED = 32;

  private final CandidateInterval[] tracks;
  private CandidateInterval exhausted;

  private final Meter meter;
  private long charged;
  private final EventOrder order;

  /** Null until the futures have been explored for one in so many events. */
  private Timeline timeline;

  private long explored;

  private IntervalOverlap(EventOrder order, List<StepFunction> conditions, Meter meter) {
    this.meter = meter;
    this.order = order;
    this.tracks =
        conditions.stream()
            .map(holds -> new CandidateInterval(holds, order))
            .toArray(CandidateInterval[]::new);
  }

  /**
   * The order is that of a whole run. The conditions are of different processes, and not constant.
   */
  public static Result of(EventOrder order, List<StepFunction> conditions, Meter meter) {
    IntervalOverlap overlap = new IntervalOverlap(order, conditions, meter);
    overlap.eliminateByRank();
    if (overlap.exhausted != null) {
      // The intervals never overlap in the order of the ranks, so that is such a schedule.
      return new Avoided(order::schedule);
    }
    overlap.settle();
    CandidateInterval last = overlap.exhausted;
    return last == null
        ? new Unavoidable(overlap.passage())
        : new Avoided(() -> AvoidingSchedule.schedule(order, last.lastGap()));
  }

  /** The first few of the passages, for the same arguments as {@link #of}. */
  public static List<Passage> passages(
      EventOrder order, List<StepFunction> conditions, int most, Meter meter) {
    IntervalOverlap overlap = new IntervalOverlap(order, conditions, meter);
    List<Passage> passages = new ArrayList<>();
    while (passages.size() < most
        && overlap.explored <= (long) most * order.openCount()
        && overlap.settle()) {
      passages.add(overlap.passage());
      CandidateInterval endsFirst = overlap.tracks[0];
      overlap.eliminate(endsFirst, endsFirst);
    }
    return passages;
  }

  /** Whether there are candidates left when none can be eliminated. */
  private boolean settle() {
    do {
      eliminateByRank();
      chargeExplored();
    } while (exhausted == null && eliminateByFuture());
    chargeExplored();
    return exhausted == null;
  }

  private void chargeExplored() {
    meter.charge(explored - charged + tracks.length);
    charged = explored;
  }

  private void eliminateByRank() {
    CandidateInterval latest = tracks[0];
    for (CandidateInterval track : tracks) {
      latest = track.startRank > latest.startRank ? track : latest;
    }
    for (int i = 0, quiet = 0; quiet < tracks.length && exhausted == null; ) {
      CandidateInterval track = tracks[i];
      if (track.endRank < latest.startRank) {
        eliminate(track, latest);
        if (track.startRank > latest.startRank) {
          latest = track;
          quiet = 0;
        }
      } else {
        quiet++;
        i = (i + 1) % tracks.length;
      }
    }
  }

  private boolean eliminateByFuture() {
    CandidateInterval endsFirst = tracks[0];
    CandidateInterval startsLast = tracks[0];
    for (CandidateInterval track : tracks) {
      endsFirst = track.endRank < endsFirst.endRank ? track : endsFirst;
      startsLast = track.startRank > startsLast.startRank ? track : startsLast;
    }
    // This pair nearly always does it, and then nothing need be sorted.
    if (eliminates(startsLast, endsFirst)) {
      return true;
    }
    CandidateInterval[] byStart = tracks.clone();
    Arrays.sort(
        byStart, Comparator.comparingInt((CandidateInterval track) -> track.startRank).reversed());
    Arrays.sort(tracks, Comparator.comparingInt(track -> track.endRank));
    for (CandidateInterval ending : tracks) {
      for (CandidateInterval starting : byStart) {
        if (eliminates(starting, ending)) {
          return true;
        }
      }
    }
    return false;
  }

  private boolean eliminates(CandidateInterval starting, CandidateInterval ending) {
    if (starting == ending || startsBeforeEnd(starting, ending)) {
      return false;
    }
    eliminate(ending, starting);
    return true;
  }

  /** Whether the one candidate starts before the other ends, in every schedule. */
  private boolean startsBeforeEnd(CandidateInterval starting, CandidateInterval ending) {
    if (starting.startRank == EventOrder.BEFORE || ending.endRank == EventOrder.AFTER) {
      return true;
    }
    if (timeline == null && explored > order.openCount() / EVENTS_PER_EXPLORED) {
      timeline = order.timeline();
    }
    if (timeline != null && timeline.until(starting.start()) < timeline.since(ending.end())) {
      return true;
    }
    CausalFuture future = starting.future();
    int before = future.nextRank();
    boolean included = future.includes(ending.end());
    explored += future.nextRank() - before;
    return included;
  }

  private void eliminate(CandidateInterval track, CandidateInterval by) {
    track.eliminateBy(by);
    if (track.isExhausted()) {
      exhausted = track;
    }
  }

  private Passage passage() {
    return new Passage(
        Arrays.stream(tracks)
            .filter(t -> t.startRank != EventOrder.BEFORE)
            .map(CandidateInterval::start)
            .sorted()
            .toList(),
        Arrays.stream(tracks)
            .filter(t -> t.endRank != EventOrder.AFTER)
            .map(CandidateInterval::end)
            .sorted()
            .toList());
  }
}
