package io.cutcheck.detect.interval;

import io.cutcheck.detect.formula.Steps;
import io.cutcheck.detect.order.Order;
import io.cutcheck.query.Schedule;
import io.cutcheck.query.proof.Gate;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.function.LongConsumer;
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
public final class Overlap {
  public sealed interface Result {}

  public record Unavoidable(Gate gate) implements Result {}

  public record Avoided(Supplier<Schedule> schedule) implements Result {}

  private final Track[] tracks;
  private Track exhausted;

  private Overlap(Order order, List<Steps> conditions) {
    this.tracks = conditions.stream().map(holds -> new Track(holds, order)).toArray(Track[]::new);
  }

  /**
   * The order is that of a whole run. The conditions are of different processes, and not constant.
   * The consumer is told how many events were explored.
   */
  public static Result of(Order order, List<Steps> conditions, LongConsumer explored) {
    Overlap overlap = new Overlap(order, conditions);
    overlap.settle();
    explored.accept(overlap.explored());
    Track last = overlap.exhausted;
    return last == null
        ? new Unavoidable(overlap.gate())
        : new Avoided(() -> Relay.schedule(order, last.lastGap()));
  }

  /** The first few of the gates, for the same arguments as {@link #of}. */
  public static List<Gate> gates(Order order, List<Steps> conditions, int most) {
    Overlap overlap = new Overlap(order, conditions);
    List<Gate> gates = new ArrayList<>();
    while (gates.size() < most
        && overlap.explored() <= (long) most * order.openCount()
        && overlap.settle()) {
      gates.add(overlap.gate());
      Track endsFirst = overlap.tracks[0];
      overlap.eliminate(endsFirst, endsFirst);
    }
    return gates;
  }

  private long explored() {
    return Arrays.stream(tracks).mapToLong(track -> track.explored).sum();
  }

  /** Whether there are candidates left when none can be eliminated. */
  private boolean settle() {
    do {
      eliminateByRank();
    } while (exhausted == null && eliminateByFuture());
    return exhausted == null;
  }

  private void eliminateByRank() {
    Track latest = tracks[0];
    for (Track track : tracks) {
      latest = track.startRank > latest.startRank ? track : latest;
    }
    for (int i = 0, quiet = 0; quiet < tracks.length && exhausted == null; ) {
      Track track = tracks[i];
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
    Track[] byStart = tracks.clone();
    Arrays.sort(byStart, Comparator.comparingInt((Track track) -> track.startRank).reversed());
    Arrays.sort(tracks, Comparator.comparingInt(track -> track.endRank));
    for (Track ending : tracks) {
      for (Track starting : byStart) {
        if (starting != ending && !starting.startsBeforeEndOf(ending)) {
          eliminate(ending, starting);
          return true;
        }
      }
    }
    return false;
  }

  private void eliminate(Track track, Track by) {
    track.eliminateBy(by);
    if (track.isExhausted()) {
      exhausted = track;
    }
  }

  private Gate gate() {
    return new Gate(
        Arrays.stream(tracks)
            .filter(t -> t.startRank != Order.BEFORE)
            .map(Track::start)
            .sorted()
            .toList(),
        Arrays.stream(tracks)
            .filter(t -> t.endRank != Order.AFTER)
            .map(Track::end)
            .sorted()
            .toList());
  }
}
