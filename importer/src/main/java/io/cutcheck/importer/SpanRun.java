package io.cutcheck.importer;

import io.cutcheck.importer.RunBuilder.ImportedEvent;
import io.cutcheck.importer.RunBuilder.ImportedLog;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;

/** Turns spans into a run: a span's start, its span events and its end are its process's events. */
final class SpanRun {
  private static final String ASSUMED_ORDER =
      "order assumed: within a service instance, by its own timestamps; between instances, a span"
          + " starts after its parent has started, and ends after the spans it links to have"
          + " started, and a server span ends before its client span does, unless the client"
          + " failed, gave up or was the shorter. Timestamps of different instances never add"
          + " order, but may rule such an assumption out";

  private final AttributeVariables attributes;
  private final TimestampUnit unit;
  private final Map<SpanPoint, ImportedEvent> events = new LinkedHashMap<>();

  private SpanRun(AttributeVariables attributes, TimestampUnit unit) {
    this.attributes = attributes;
    this.unit = unit;
  }

  static RunBuilder of(
      Collection<OtlpSpan> exported,
      TimestampUnit unit,
      Set<DoubtKind> accepted,
      ImportDoubts doubts,
      List<String> notes) {
    notes.add(ASSUMED_ORDER);
    Map<String, OtlpSpan> spans =
        SpanSet.withDistinctIds(ServiceInstances.separate(exported, notes));
    List<ProcessTimeline> timelines = SpanConstraints.timelines(spans, doubts);
    TimelineSorter.sort(timelines);
    SpanDoubts.find(spans, timelines, doubts);
    ServiceInstances.doubtMerged(spans, doubts);

    RunBuilder run = new RunBuilder(doubts);
    SpanRun writer = new SpanRun(new AttributeVariables(spans.values(), doubts, notes), unit);
    List<String> names = spans.values().stream().map(OtlpSpan::name).distinct().sorted().toList();
    UnprovenChanges unproven = new UnprovenChanges(timelines);
    for (ProcessTimeline timeline : timelines) {
      ImportedLog log = run.process(timeline.process());
      names.forEach(name -> log.init().set("open." + name, 0L));
      writer.addEvents(timeline, log);
      unproven.add(
          timeline.points(),
          timeline.firstUnproven(accepted),
          timeline.points().stream().map(writer.variablesIn(timeline)).toList());
    }
    unproven.storeIn(run.process(timelines.getFirst().process()).init());
    writer.events.forEach(
        (point, event) ->
            point.remoteCauses().forEach(cause -> run.link(writer.events.get(cause), event)));
    long tick = timelines.stream().mapToLong(ProcessTimeline::coarsestTick).max().orElseThrow();
    notes.add(
        "ts is in %s since 1970, and so is a skew%s"
            .formatted(
                unit.plural(),
                tick == 1
                    ? ""
                    : ", which must allow for a clock that counts in steps of "
                        + unit.ofNanos(tick)));
    notes.add("spans don't show what was sent, so this can't answer questions about inflight");
    return run;
  }

  private void addEvents(ProcessTimeline timeline, ImportedLog log) {
    String service = timeline.points().getFirst().span.origin().service();
    log.init().set("service", service).set("open_spans", 0L).set("errors", 0L);
    Map<String, Long> counters = new HashMap<>();
    StaleAttributes stale = new StaleAttributes(timeline);
    long latest = Long.MIN_VALUE;
    for (int index = 0; index < timeline.points().size(); index++) {
      SpanPoint point = timeline.points().get(index);
      OtlpSpan span = point.span;
      ImportedEvent event = log.addEvent();
      events.put(point, event);
      // Reordering must not make the clock run backwards, or no skew bound would fit the run.
      latest = Math.max(latest, point.time);
      event.line().put("label", point.label()).put("ts", unit.ofNanos(latest));
      if (timeline.isGuess(index)) {
        event.line().withObjectProperty("meta").put("order", "guessed");
      }
      event.line().withObjectProperty("meta").put("span", span.id());
      if (point.kind != SpanPoint.PointKind.END) {
        attributes.set(
            event,
            point.event == null ? span.attributes() : point.event.attributes(),
            stale.at(point));
      }
      stepsOf(point)
          .forEach((name, step) -> event.set(name, counters.merge(name, step, Long::sum)));
    }
  }

  /** What the point adds to each counter. */
  private static Map<String, Long> stepsOf(SpanPoint point) {
    Map<String, Long> steps = new LinkedHashMap<>();
    if (point.kind != SpanPoint.PointKind.EVENT) {
      long step = point.kind == SpanPoint.PointKind.START ? 1 : -1;
      steps.put("open_spans", step);
      steps.put("open." + point.span.name(), step);
    }
    if (point.kind == SpanPoint.PointKind.END) {
      steps.put("errors", point.span.failed() ? 1L : 0L);
    }
    return steps;
  }

  /** The variables that a point may change. Points that are alike share one list. */
  private Function<SpanPoint, List<String>> variablesIn(ProcessTimeline timeline) {
    StaleAttributes keys = new StaleAttributes(timeline);
    Map<List<Object>, List<String>> known = new HashMap<>();
    return point -> {
      Map<String, Long> steps = stepsOf(point);
      return known.computeIfAbsent(
          List.of(point.label(), steps),
          _ ->
              Stream.concat(
                      steps.keySet().stream().filter(name -> steps.get(name) != 0),
                      keys.usualKeysOf(point).stream().map(attributes::variableOf))
                  .toList());
    };
  }
}
