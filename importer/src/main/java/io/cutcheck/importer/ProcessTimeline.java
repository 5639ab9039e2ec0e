package io.cutcheck.importer;

import static java.util.Comparator.comparingLong;

import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * The span points of one process, as they are put in order. Points at least one tick of its clock
 * apart keep the order of their timestamps. Closer points are ordered by their constraints, and
 * then by timestamp.
 */
final class ProcessTimeline {
  private final String process;
  private final long tick;
  private final long coarsestTick;
  private final SequencedSet<SpanPoint> unplaced = new LinkedHashSet<>();
  private final List<SpanPoint> ordered = new ArrayList<>();

  /** Null until the first point is asked for, since other timelines still add constraints. */
  private ReadyPoints allowed;

  private ReadyPoints likely;

  ProcessTimeline(String process, long tick, long coarsestTick, List<SpanPoint> points) {
    this.process = process;
    this.tick = tick;
    this.coarsestTick = coarsestTick;
    points.stream()
        .sorted(
            comparingLong((SpanPoint point) -> point.time)
                // At one instant, what began earlier ends before what is new starts.
                .thenComparing(point -> point.time == point.span.start())
                .thenComparing(point -> point.kind))
        .forEach(unplaced::add);
  }

  boolean isComplete() {
    return unplaced.isEmpty();
  }

  /** The point that should be next, as far as this process can tell. It may wait for another. */
  SpanPoint preferred() {
    if (allowed == null) {
      allowed = new ReadyPoints(unplaced, point -> point.certainlyAfter.stream());
      likely =
          new ReadyPoints(
              unplaced,
              point -> Stream.concat(point.certainlyAfter.stream(), point.probablyAfter.stream()));
    }
    return likely
        .first()
        .filter(this::couldBeNext)
        .or(() -> allowed.first().filter(this::couldBeNext))
        .orElse(unplaced.getFirst());
  }

  private boolean couldBeNext(SpanPoint point) {
    return point.time - unplaced.getFirst().time < tick;
  }

  /** The points that could be next, as far as the clock can tell. */
  Stream<SpanPoint> candidates() {
    return unplaced.stream().takeWhile(this::couldBeNext);
  }

  void place(SpanPoint point) {
    if (point.probableResponse != null && !point.probableResponse.placed) {
      point.probableResponse = null;
    }
    point.placed = true;
    unplaced.remove(point);
    allowed.place(point);
    likely.place(point);
    ordered.add(point);
  }

  String process() {
    return process;
  }

  long coarsestTick() {
    return coarsestTick;
  }

  List<SpanPoint> points() {
    return ordered;
  }

  /** Whether neither the clock nor the structure proves that a point follows the one before it. */
  boolean isGuess(int index) {
    return index > 0
        && ordered.get(index).time - ordered.get(index - 1).time < tickOf(ordered.get(index - 1))
        && !ordered.get(index).certainlyAfter.contains(ordered.get(index - 1));
  }

  /**
   * For each point, the index of the first that it is not proven to follow, or else its own. A
   * clock that has been stepped proves nothing, since when and how far is not known.
   */
  int[] firstUnproven(Set<DoubtKind> accepted) {
    int[] first = new int[ordered.size()];
    if (!accepted.contains(DoubtKind.ODD_TIMES)
        && ordered.stream().anyMatch(it -> it.wasMoved() || it.laterCause().isPresent())) {
      return first;
    }
    // From each time until which some point may have happened, to the first such point.
    TreeMap<Long, Integer> reaching = new TreeMap<>();
    int lastGuess = 0;
    for (int at = 0; at < first.length; at++) {
      SpanPoint point = ordered.get(at);
      long until = point.time + Math.min(tickOf(point) - 1, Long.MAX_VALUE - point.time);
      if (reaching.isEmpty() || until > reaching.lastKey()) {
        reaching.put(until, at);
      }
      lastGuess = isGuess(at) && !accepted.contains(DoubtKind.GUESSED_ORDER) ? at : lastGuess;
      int from = reaching.ceilingEntry(point.time).getValue();
      while (from < lastGuess && point.certainlyAfter.contains(ordered.get(from))) {
        from++;
      }
      first[at] = from < lastGuess ? from : at;
    }
    return first;
  }

  /** An end that was rounded down to before its start is reported as that start. */
  private long tickOf(SpanPoint point) {
    boolean rounded =
        point.time % coarsestTick == 0
            || point.span.start() % coarsestTick == 0
            || point.anchor % coarsestTick == 0
            || point.span.duration() == 0;
    return rounded ? coarsestTick : tick;
  }
}
