package io.cutcheck.importer;

import static java.util.Comparator.comparingLong;

import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.SequencedSet;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Puts the span points of one process in order. Points at least one tick of its clock apart keep
 * the order of their timestamps. Closer points are ordered by their constraints, and then by
 * timestamp.
 *
 * <p>All timelines are ordered together, as one topological sort, so that a guess in one process
 * never contradicts a call to another. Timestamps of different processes are never compared.
 */
final class ProcessTimeline {
  private final String process;
  private final long tick;
  private final SequencedSet<SpanPoint> unplaced = new LinkedHashSet<>();
  private final List<SpanPoint> ordered = new ArrayList<>();

  ProcessTimeline(String process, long tick, List<SpanPoint> points) {
    this.process = process;
    this.tick = tick;
    points.stream()
        .sorted(
            comparingLong((SpanPoint point) -> point.time)
                // At one instant, what began earlier ends before what is new starts.
                .thenComparing(point -> point.time == point.span.start())
                .thenComparing(point -> point.kind))
        .forEach(unplaced::add);
  }

  /** Places every point. A preference gives way only when no timeline could go on otherwise. */
  static void orderAll(List<ProcessTimeline> timelines) {
    while (timelines.stream().anyMatch(timeline -> !timeline.unplaced.isEmpty())) {
      boolean progress = false;
      for (ProcessTimeline timeline : timelines) {
        while (timeline.place(timeline.preferred())) {
          progress = true;
        }
      }
      if (!progress && timelines.stream().noneMatch(one -> one.place(one.possible()))) {
        // Timestamps contradict structure. If that is a cycle, the reader will name its events.
        ProcessTimeline stuck =
            timelines.stream().filter(one -> !one.unplaced.isEmpty()).findFirst().orElseThrow();
        stuck.place(Optional.of(stuck.unplaced.getFirst()));
      }
    }
  }

  /** The earliest point that waits for nothing in this process, if it waits for no other either. */
  private Optional<SpanPoint> preferred() {
    Predicate<SpanPoint> placedOrRemote = point -> point.placed || !point.process().equals(process);
    return candidates()
        .filter(point -> point.certainlyAfter.stream().allMatch(placedOrRemote))
        .filter(point -> point.probablyAfter.stream().allMatch(placedOrRemote))
        .findFirst()
        .filter(ProcessTimeline::mayBePlaced);
  }

  private Optional<SpanPoint> possible() {
    return candidates().filter(ProcessTimeline::mayBePlaced).findFirst();
  }

  private static boolean mayBePlaced(SpanPoint point) {
    return point.certainlyAfter.stream().allMatch(earlier -> earlier.placed);
  }

  /** The points that could be next, as far as the clock can tell. */
  private Stream<SpanPoint> candidates() {
    return unplaced.stream().takeWhile(point -> point.time - unplaced.getFirst().time < tick);
  }

  private boolean place(Optional<SpanPoint> next) {
    next.ifPresent(
        point -> {
          point.placed = true;
          unplaced.remove(point);
          ordered.add(point);
        });
    return next.isPresent();
  }

  String process() {
    return process;
  }

  long tick() {
    return tick;
  }

  List<SpanPoint> points() {
    return ordered;
  }

  /** Whether neither the clock nor the structure proves that a point follows the one before it. */
  boolean isGuess(int index) {
    return index > 0
        && ordered.get(index).time - ordered.get(index - 1).time < tick
        && !ordered.get(index).certainlyAfter.contains(ordered.get(index - 1));
  }
}
