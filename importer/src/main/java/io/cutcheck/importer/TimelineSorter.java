package io.cutcheck.importer;

import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Orders the points of all processes together, as one topological sort, so that a guess in one
 * process never contradicts a call to another. Each timeline places its preferred point once the
 * remote points before it are placed. Where timelines wait for each other in a cycle, one of those
 * gives up a preference; the others keep theirs. Timestamps of two processes are never compared.
 */
final class TimelineSorter {
  private final Map<String, ProcessTimeline> incomplete = new LinkedHashMap<>();

  private TimelineSorter() {}

  static void sort(List<ProcessTimeline> timelines) {
    TimelineSorter sorter = new TimelineSorter();
    timelines.forEach(timeline -> sorter.incomplete.put(timeline.process(), timeline));
    while (!sorter.incomplete.isEmpty()) {
      if (!sorter.advance()) {
        SpanPoint point = sorter.deadlockBreaker();
        sorter.timelineOf(point).place(point);
      }
      sorter.incomplete.values().removeIf(ProcessTimeline::isComplete);
    }
  }

  /** Places every preferred point that waits for nothing. Returns whether there was one. */
  private boolean advance() {
    boolean progress = false;
    for (ProcessTimeline timeline : incomplete.values()) {
      while (!timeline.isComplete() && awaited(timeline.preferred()).isEmpty()) {
        timeline.place(timeline.preferred());
        progress = true;
      }
    }
    return progress;
  }

  /** The point to place out of turn: the first of these kinds that nothing certain forbids. */
  private SpanPoint deadlockBreaker() {
    List<ProcessTimeline> cycle = waitCycle();
    List<SpanPoint> waiting = cycle.stream().map(ProcessTimeline::preferred).toList();
    List<SpanPoint> awaited = waiting.stream().map(point -> awaited(point).orElseThrow()).toList();
    return Stream.of(
            waiting.stream(),
            candidates(cycle).filter(awaited::contains),
            candidates(cycle),
            candidates(incomplete.values()))
        .flatMap(points -> points)
        .filter(point -> point.certainlyAfter.stream().allMatch(earlier -> earlier.placed))
        .findFirst()
        // Timestamps contradict structure. If that is a cycle, the reader will name its events.
        .orElse(waiting.getFirst());
  }

  private List<ProcessTimeline> waitCycle() {
    List<ProcessTimeline> path = new ArrayList<>();
    ProcessTimeline next = incomplete.values().iterator().next();
    while (!path.contains(next)) {
      path.add(next);
      next = timelineOf(awaited(next.preferred()).orElseThrow());
    }
    return path.subList(path.indexOf(next), path.size());
  }

  private static Optional<SpanPoint> awaited(SpanPoint point) {
    return Stream.concat(point.certainlyAfter.stream(), Stream.ofNullable(point.probableResponse))
        .filter(earlier -> !earlier.placed)
        .findFirst();
  }

  private static Stream<SpanPoint> candidates(Collection<ProcessTimeline> timelines) {
    return timelines.stream().flatMap(ProcessTimeline::candidates);
  }

  private ProcessTimeline timelineOf(SpanPoint point) {
    return incomplete.get(point.process());
  }
}
