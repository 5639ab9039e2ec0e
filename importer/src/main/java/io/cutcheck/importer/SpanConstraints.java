package io.cutcheck.importer;

import static java.util.Comparator.comparingLong;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;

import io.cutcheck.importer.OtlpSpan.SpanEvent;
import io.cutcheck.importer.SpanPoint.PointKind;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;

/**
 * Splits spans into points, and records which points the spans put before which.
 *
 * <p>Timestamps alone are not enough. The JavaScript SDK takes a span's start from a clock that
 * counts whole milliseconds, and adds an exact duration to get the end. So each span is reported up
 * to one tick early, and two times that are less than a tick apart may be in either order.
 */
final class SpanConstraints {
  /** Bounds the work where thousands of siblings start within one tick. */
  private static final int MOST_EARLIER_SIBLINGS = 32;

  /** Synchronised clocks seldom differ by more. */
  private static final long USUAL_SKEW_MILLIS = 5;

  static final long USUAL_SKEW = USUAL_SKEW_MILLIS * 1_000_000;

  private final Map<String, OtlpSpan> spans;
  private final Map<String, Long> ticks = new HashMap<>();
  private final Set<String> contradicted = new LinkedHashSet<>();
  private final List<String> movedEvents = new ArrayList<>();
  private final Map<String, Long> anchors = new HashMap<>();
  private final Map<String, SpanPoint> starts = new HashMap<>();
  private final Map<String, SpanPoint> ends = new HashMap<>();
  private final Map<String, TreeMap<Long, SpanPoint>> pointsByTime = new HashMap<>();

  private SpanConstraints(Map<String, OtlpSpan> spans) {
    this.spans = spans;
  }

  /** Returns a timeline for each process, by name. The spans are in the order of their export. */
  static List<ProcessTimeline> timelines(Map<String, OtlpSpan> spansById, ImportDoubts doubts) {
    SpanConstraints constraints = new SpanConstraints(spansById);
    List<ProcessTimeline> timelines = new ArrayList<>();
    spansById.values().stream()
        .collect(groupingBy(OtlpSpan::process, TreeMap::new, toList()))
        .forEach((process, own) -> timelines.add(constraints.timeline(process, own)));
    spansById.values().forEach(constraints::orderAfterCauses);
    if (!constraints.contradicted.isEmpty()) {
      doubts.add(
          DoubtKind.ODD_TIMES,
          ("%d spans start before their parent or end after their call, by over %d ms. Either"
               + " clocks differ, or a span was backdated or answered early. Of that order only a"
               + " server's start after its caller's is kept, so a held may be false. The first is"
               + " %s")
              .formatted(
                  constraints.contradicted.size(),
                  USUAL_SKEW_MILLIS,
                  constraints.contradicted.iterator().next()));
    }
    List<String> moved = constraints.movedEvents;
    if (!moved.isEmpty()) {
      doubts.add(
          DoubtKind.ODD_TIMES,
          ("%d span events lie outside their spans by over %d ms, and are moved to the nearer end,"
                  + " which may hide what they overlap. The first is in %s")
              .formatted(moved.size(), USUAL_SKEW_MILLIS, moved.getFirst()));
    }
    return timelines;
  }

  private ProcessTimeline timeline(String process, List<OtlpSpan> own) {
    List<SpanPoint> points = new ArrayList<>();
    own.forEach(span -> split(span, points));
    points.forEach(point -> point.anchor = anchorOf(point.span));
    pointsByTime.put(process, new TreeMap<>());
    points.forEach(point -> pointsByTime.get(process).put(point.time, point));
    long tick = ClockResolution.usual(own);
    ticks.put(process, tick);
    own.forEach(span -> endBeforeParent(span, tick));
    groups(own, span -> span.origin().scope()).forEach(scope -> endInExportOrder(scope, tick));
    groups(own, span -> Objects.toString(span.parent())).forEach(group -> takeTurns(group, tick));
    return new ProcessTimeline(process, tick, ClockResolution.coarsest(points, tick), points);
  }

  /** Each span on the way is noted at once, which also ends a cycle of parents. */
  private long anchorOf(OtlpSpan span) {
    List<OtlpSpan> path = new ArrayList<>();
    OtlpSpan root = span;
    while (anchors.putIfAbsent(root.id(), root.start()) == null) {
      path.add(root);
      if (!root.remoteParent()
          && spans.get(root.parent()) instanceof OtlpSpan parent
          && parent.process().equals(span.process())) {
        root = parent;
      }
    }
    long anchor = anchors.get(root.id());
    path.forEach(it -> anchors.put(it.id(), anchor));
    return anchor;
  }

  private void split(OtlpSpan span, List<SpanPoint> points) {
    points.add(new SpanPoint(span, PointKind.START, span.start(), null));
    starts.put(span.id(), points.getLast());
    for (SpanEvent event : span.events().stream().sorted(comparingLong(SpanEvent::time)).toList()) {
      long time = Math.clamp(event.time(), span.start(), span.end());
      append(new SpanPoint(span, PointKind.EVENT, time, event), points);
      if (points.getLast().wasMoved()) {
        movedEvents.add(span.id());
      }
    }
    append(new SpanPoint(span, PointKind.END, span.end(), null), points);
    ends.put(span.id(), points.getLast());
  }

  private static void append(SpanPoint point, List<SpanPoint> points) {
    point.certainlyAfter.add(points.getLast());
    points.add(point);
  }

  private void orderAfterCauses(OtlpSpan span) {
    // A link may be added at any time until the span ends, as by a consumer that waits.
    span.links().stream()
        .filter(id -> spans.containsKey(id) && !id.equals(span.parent()))
        .distinct()
        .forEach(id -> ends.get(span.id()).certainlyAfter.add(starts.get(id)));
    OtlpSpan parent = spans.get(span.parent());
    if (parent == null) {
      return;
    }
    // A consumer may learn its parent from a message, and date its span back to when it began to
    // wait.
    boolean early = parent.start() - span.start() > USUAL_SKEW;
    if (early && !parent.process().equals(span.process())) {
      contradicted.add(span.id() + " on " + span.process());
    }
    (early && span.role() != OtlpSpan.SpanRole.SERVER ? ends : starts)
        .get(span.id())
        .certainlyAfter
        .add(starts.get(parent.id()));
    if (parent.calls(span)) {
      orderResponse(parent, span);
    }
  }

  /**
   * Takes the response to leave as late as it can have: at the server span's end, but no longer
   * after its start than the call took, nor after the call's end by the clocks. A busy server often
   * ends its span after the client has gone on.
   */
  private void orderResponse(OtlpSpan client, OtlpSpan server) {
    SpanPoint arrival = ends.get(client.id());
    long latest = client.end() + ticks.get(client.process()) + ticks.get(server.process()) - 1;
    boolean outlasts = client.duration() < server.duration();
    boolean answered = client.gotResponse() && !client.process().equals(server.process());
    if (outlasts && !answered) {
      return;
    }

    TreeMap<Long, SpanPoint> points = pointsByTime.get(server.process());
    long departure = outlasts ? points.floorKey(server.start() + client.duration()) : server.end();
    if (departure - client.end() > USUAL_SKEW) {
      contradicted.add(server.id() + " on " + server.process());
    } else if (!outlasts && departure <= latest) {
      arrival.certainlyAfter.add(ends.get(server.id()));
    } else if (answered) {
      // A request may wait in a queue until its caller has gone, but not one that was answered.
      arrival.probableResponse =
          latest < server.start()
              ? starts.get(server.id())
              : points.floorEntry(Math.min(departure, latest)).getValue();
    }
  }

  /** A child usually ends before its parent. */
  private void endBeforeParent(OtlpSpan span, long tick) {
    OtlpSpan parent = spans.get(span.parent());
    if (parent != null && parent.process().equals(span.process())) {
      prefer(ends.get(span.id()), ends.get(parent.id()), tick);
    }
  }

  /** An SDK exports the spans of one scope in the order in which they ended. */
  private void endInExportOrder(List<OtlpSpan> exported, long tick) {
    for (int index = 1; index < exported.size(); index++) {
      OtlpSpan earlier = exported.get(index - 1);
      OtlpSpan later = exported.get(index);
      if (!earlier.id().equals(later.parent())) {
        prefer(ends.get(earlier.id()), ends.get(later.id()), tick);
      }
    }
  }

  /** Siblings that overlap by less than a tick were probably consecutive steps. */
  private void takeTurns(List<OtlpSpan> siblings, long tick) {
    siblings.sort(comparingLong(OtlpSpan::start).thenComparingLong(OtlpSpan::end));
    for (int index = 1; index < siblings.size(); index++) {
      OtlpSpan later = siblings.get(index);
      for (OtlpSpan earlier : siblings.subList(Math.max(0, index - MOST_EARLIER_SIBLINGS), index)) {
        prefer(ends.get(earlier.id()), starts.get(later.id()), tick);
      }
    }
  }

  private static void prefer(SpanPoint first, SpanPoint second, long tick) {
    if (Math.abs(first.time - second.time) < tick) {
      second.probablyAfter.add(first);
    }
  }

  private static Collection<List<OtlpSpan>> groups(
      List<OtlpSpan> spans, Function<OtlpSpan, String> key) {
    return spans.stream().collect(groupingBy(key, LinkedHashMap::new, toList())).values();
  }
}
