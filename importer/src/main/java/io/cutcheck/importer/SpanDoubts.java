package io.cutcheck.importer;

import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/** Finds what the spans themselves show to be missing from a run, or uncertain in it. */
final class SpanDoubts {
  private static final long NANOS_PER_MILLI = 1_000_000;

  /** A simulated clock starts below this. Today's time in seconds is above it. */
  private static final long ONE_SECOND = 1_000_000_000;

  /** Today's time in microseconds is below this. */
  private static final long IN_1973 = 100_000_000_000_000_000L;

  private final Map<String, OtlpSpan> spans;
  private final ImportDoubts doubts;

  private SpanDoubts(Map<String, OtlpSpan> spans, ImportDoubts doubts) {
    this.spans = spans;
    this.doubts = doubts;
  }

  static void find(
      Map<String, OtlpSpan> spans, List<ProcessTimeline> timelines, ImportDoubts doubts) {
    SpanDoubts found = new SpanDoubts(spans, doubts);
    found.doubt(
        DoubtKind.LOST_EVENTS,
        OtlpSpan::cutShort,
        "an SDK has dropped events, links or attributes of %d spans, so the run is not sealed;"
            + " raise its limits, such as OTEL_SPAN_EVENT_COUNT_LIMIT");
    found.doubt(
        DoubtKind.LOST_EVENTS,
        span -> !span.remoteParent() && found.isMissing(span.parent()),
        "%d spans have a parent that is not in the input, so the run is not sealed; a process that"
            + " hangs or dies inside a span never exports it");
    found.doubt(
        DoubtKind.ABSENT_CALLERS,
        span ->
            span.remoteParent() && found.isMissing(span.parent())
                || span.links().stream().anyMatch(found::isMissing),
        "%d spans have a caller or a link that is not in the input, so the run is not sealed; its"
            + " process may have hung, died or not been traced");
    found.doubt(
        DoubtKind.GUESSED_ORDER,
        found::outlastsItsCall,
        "%d server spans outlast their calls, so when the response left is a guess");
    timelines.forEach(found::doubtGuesses);
    timelines.forEach(found::doubtUnit);
    timelines.forEach(found::doubtStepBack);
  }

  private boolean isMissing(String id) {
    return id != null && !spans.containsKey(id);
  }

  private boolean outlastsItsCall(OtlpSpan server) {
    OtlpSpan client = spans.get(server.parent());
    return client != null && client.calls(server) && client.duration() < server.duration();
  }

  private void doubt(DoubtKind kind, Predicate<OtlpSpan> test, String textWithCount) {
    List<OtlpSpan> found = spans.values().stream().filter(test).toList();
    if (!found.isEmpty()) {
      OtlpSpan first = found.getFirst();
      doubts.add(
          kind,
          "%s. The first is \"%.80s\" (%s) on %s"
              .formatted(
                  textWithCount.formatted(found.size()),
                  first.name(),
                  first.id(),
                  first.process()));
    }
  }

  private void doubtGuesses(ProcessTimeline timeline) {
    List<SpanPoint> points = timeline.points();
    int[] guesses = IntStream.range(0, points.size()).filter(timeline::isGuess).toArray();
    if (guesses.length > 0) {
      doubts.add(
          DoubtKind.GUESSED_ORDER,
          ("%s: the order of %d of its %d events is a guess, because its clock counts in steps of"
                  + " %s. The first is event %d, \"%s\" after \"%s\"; each has"
                  + " \"order\":\"guessed\" in its meta")
              .formatted(
                  timeline.process(),
                  guesses.length,
                  points.size(),
                  timeline.coarsestTick() == NANOS_PER_MILLI
                      ? "1 ms"
                      : timeline.coarsestTick() + " ns",
                  guesses[0] + 1,
                  points.get(guesses[0]).label(),
                  points.get(guesses[0] - 1).label()));
    }
  }

  private void doubtStepBack(ProcessTimeline timeline) {
    for (SpanPoint point : timeline.points()) {
      if (point.laterCause().orElse(null) instanceof SpanPoint cause) {
        doubts.add(
            DoubtKind.ODD_TIMES,
            "%s: \"%s\" is dated %d ms before \"%s\", which it follows. If that clock was set back, the order of its events is wrong"
                .formatted(
                    timeline.process(),
                    point.label(),
                    (cause.time - point.time) / NANOS_PER_MILLI,
                    cause.label()));
        return;
      }
    }
  }

  private void doubtUnit(ProcessTimeline timeline) {
    long first = timeline.points().getFirst().time;
    long last = timeline.points().getLast().time;
    if (first < IN_1973 && (first >= ONE_SECOND || last >= IN_1973)) {
      doubts.add(
          DoubtKind.ODD_TIMES,
          "%s: its first startTimeUnixNano is %d, which is %s, so its times may not be in nanoseconds"
              .formatted(timeline.process(), first, Instant.EPOCH.plusNanos(first)));
    }
  }
}
