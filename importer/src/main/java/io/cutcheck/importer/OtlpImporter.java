package io.cutcheck.importer;

import io.cutcheck.importer.OtlpSpan.SpanOrigin;
import io.cutcheck.importer.RunBuilder.ImportedEvent;
import io.cutcheck.importer.RunBuilder.ImportedLog;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Imports OpenTelemetry traces as one run. A service instance is a process; a span's start, its
 * span events and its end are that process's events. Exports may be added from several threads.
 */
public final class OtlpImporter {
  private static final String ASSUMED_ORDER =
      "order assumed: within a service instance, by its own timestamps; between instances, a span"
          + " starts after its parent has started, and ends after the spans it links to have"
          + " started, and a server span ends before its client span does, unless the client"
          + " failed, gave up or was the shorter. Timestamps of different instances never add"
          + " order, but may rule such an assumption out";
  private static final long NANOS_PER_MILLI = 1_000_000;

  /** A span is at least two events, and the reader admits four million by default. */
  private static final int MAX_SPANS = 2_000_000;

  private final Map<String, OtlpSpan> spans = new LinkedHashMap<>();
  private final Set<SpanOrigin> origins = new HashSet<>();
  private long bytesLeft;
  private int refusals;
  private String firstRefusal;
  private final List<String> otherLosses = new ArrayList<>();
  private SavedExports saved;
  private boolean unmarked;

  /** Spans may take half the heap. The rest is for decoding, and for making the run. */
  public OtlpImporter() {
    this(Runtime.getRuntime().maxMemory() / 2);
  }

  OtlpImporter(long memoryBytes) {
    bytesLeft = memoryBytes;
  }

  /** From now on, an export is added only once it is in that folder. */
  public synchronized void saveTo(SavedExports folder) {
    saved = folder;
  }

  /** Adds a file of exports, which may be one that a listener has left. */
  public void add(Path file) throws ImportException, IOException {
    switch (file.getFileName().toString()) {
      case SavedExports.LOSS -> recordLoss(Files.readString(file));
      case SavedExports.UNFINISHED -> recordLoss("the listener could not save an export");
      case SavedExports.LISTENING -> recordLoss("the listener died before the end of the run");
      default -> add(file.toString(), Files.readAllBytes(file));
    }
  }

  /**
   * Adds the spans of one export request, or of several in a row. If it fails, none is added.
   *
   * @param source the input's name in messages
   */
  public void add(String source, byte[] export) throws ImportException, IOException {
    add(source, export, OtlpLimits.FILE);
  }

  synchronized void add(String source, byte[] export, OtlpLimits limits)
      throws ImportException, IOException {
    Map<String, OtlpSpan> added = new LinkedHashMap<>();
    for (OtlpSpan span : OtlpDecoder.decode(source, export, limits)) {
      if (span.id() == null || span.end() == 0 || span.end() < span.start()) {
        throw new ImportException(
            "%s: the span \"%s\" (%s) has no id, has no end, or ends before it starts"
                .formatted(source, span.name(), span.id()));
      }
      // Exporters retry, so the same span twice is no fault.
      if (!spans.getOrDefault(span.id(), added.getOrDefault(span.id(), span)).equals(span)) {
        throw new ImportException(source + ": two different spans have the id " + span.id());
      }
      added.put(span.id(), span);
    }
    added.keySet().removeIf(spans::containsKey);
    keep(source, export, added);
  }

  private void keep(String source, byte[] export, Map<String, OtlpSpan> added)
      throws ImportException, IOException {
    if (spans.size() + added.size() > MAX_SPANS) {
      throw new ImportException(source + ": over " + MAX_SPANS + " spans; import a shorter run");
    }
    // By identity: an origin may be large, and is in memory once for each export that has it.
    Set<SpanOrigin> theirOrigins = Collections.newSetFromMap(new IdentityHashMap<>());
    added.values().forEach(span -> theirOrigins.add(span.origin()));
    long bytes = added.values().stream().mapToLong(OtlpSpan::memoryBytes).sum();
    for (SpanOrigin origin : theirOrigins) {
      bytes += OtlpSpan.memoryBytes(origin.process() + origin.scope(), origin.resource());
      if (bytes > bytesLeft) {
        throw new ImportException(
            source
                + ": the spans fill the heap; import a shorter run, or give it more, as in"
                + " CUTCHECK_JAVA_OPTS=-Xmx8g");
      }
    }
    if (saved != null && !added.isEmpty()) {
      saved.add(export);
    }
    bytesLeft -= bytes;
    origins.addAll(theirOrigins);
    spans.putAll(added);
  }

  /** Says that no more exports will come, and that each loss has been recorded. */
  public synchronized void endListening() {
    try {
      if (saved != null && !unmarked) {
        saved.endListening();
      }
    } catch (IOException _) {
      // The folder then passes for incomplete, which does no harm to the run.
    }
  }

  /** Remembers that an export was lost, since the run then lacks spans. */
  synchronized void recordRefusal(ImportException reason) {
    if (refusals++ == 0) {
      firstRefusal = reason.getMessage();
      saveLoss("an export was refused: " + firstRefusal);
    }
  }

  /** Remembers another reason why the run lacks spans. */
  public synchronized void recordLoss(String why) {
    otherLosses.add(why);
    saveLoss(why);
  }

  private void saveLoss(String why) {
    try {
      if (saved != null) {
        saved.recordLoss(why);
      }
    } catch (IOException e) {
      unmarked = true;
      otherLosses.add(saved.folder() + " could not be marked as incomplete: " + e.getMessage());
    }
  }

  /** Makes a run of the spans that have been added. */
  public synchronized ImportResult finish(List<InitialValue> initialValues)
      throws ImportException, IOException {
    if (spans.isEmpty()) {
      throw new ImportException(
          refusals > 0
              ? "no spans; an export was refused: " + firstRefusal
              : "no spans in the input; expected OTLP traces, which have \"resourceSpans\"");
    }
    List<String> warnings = new ArrayList<>();
    List<ProcessTimeline> timelines = SpanConstraints.timelines(spans, warnings);
    TimelineSorter.sort(timelines);
    RunBuilder run = new RunBuilder();
    Map<SpanPoint, ImportedEvent> events = new LinkedHashMap<>();
    if (refusals > 0) {
      warnings.add(
          refusals
              + " exports were refused, so spans are missing and the run is not sealed; first: "
              + firstRefusal);
    }
    otherLosses.forEach(
        why -> warnings.add("spans may be missing, so the run is not sealed: " + why));
    List<OtlpSpan> cutShort = spans.values().stream().filter(OtlpSpan::cutShort).toList();
    if (!cutShort.isEmpty()) {
      warnings.add(
          ("an SDK has dropped events or attributes of %d spans, so the run is not sealed; raise"
                  + " its limits, such as OTEL_SPAN_EVENT_COUNT_LIMIT. The first is %s on %s")
              .formatted(cutShort.size(), cutShort.getFirst().id(), cutShort.getFirst().process()));
    }
    if (refusals > 0 || !otherLosses.isEmpty() || !cutShort.isEmpty()) {
      run.markIncomplete();
    }
    List<String> names = spans.values().stream().map(OtlpSpan::name).distinct().sorted().toList();
    AttributeNames attributes = new AttributeNames(spans.values());
    warnings.addAll(attributes.warnings());
    for (ProcessTimeline timeline : timelines) {
      names.forEach(name -> run.process(timeline.process()).init().set("open." + name, 0L));
      addEvents(timeline, run.process(timeline.process()), attributes, events);
      warnOfGuesses(timeline, warnings);
    }
    events.forEach(
        (point, event) ->
            Stream.concat(point.certainlyAfter.stream(), Stream.ofNullable(point.probableResponse))
                .filter(cause -> !cause.process().equals(point.process()))
                .forEach(cause -> run.link(events.get(cause), event)));
    warnOfEarlyResponses(warnings);
    warnings.addAll(new MergedInstances(origins).warnings());
    List<String> notes = notes();
    ImportResult.ImportedRun imported = run.finish("otlp", initialValues, notes);
    InitialValue.requireProcesses(initialValues, List.of(run));
    return new ImportResult(List.of(imported), notes, warnings);
  }

  private static void addEvents(
      ProcessTimeline timeline,
      ImportedLog log,
      AttributeNames attributes,
      Map<SpanPoint, ImportedEvent> events) {
    String service = timeline.points().getFirst().span.origin().service();
    log.init().set("service", service).set("open_spans", 0L).set("errors", 0L);
    Map<String, Long> counters = new HashMap<>();
    long latest = Long.MIN_VALUE;
    for (int index = 0; index < timeline.points().size(); index++) {
      SpanPoint point = timeline.points().get(index);
      OtlpSpan span = point.span;
      ImportedEvent event = log.addEvent();
      events.put(point, event);
      // Reordering must not make the clock run backwards, or no skew bound would fit the run.
      latest = Math.max(latest, point.time);
      event.line().put("label", point.label()).put("ts", latest / NANOS_PER_MILLI);
      if (timeline.isGuess(index)) {
        event.line().withObjectProperty("meta").put("order", "guessed");
      }
      event.line().withObjectProperty("meta").put("span", span.id());
      BiConsumer<String, Object> set = (key, value) -> event.set(attributes.variableOf(key), value);
      String open = "open." + span.name();
      Map<String, Long> steps = new LinkedHashMap<>();
      switch (point.kind) {
        case START -> {
          span.attributes().forEach(set);
          steps.put("open_spans", 1L);
          steps.put(open, 1L);
        }
        case EVENT -> point.event.attributes().forEach(set);
        case END -> {
          steps.put("open_spans", -1L);
          steps.put(open, -1L);
          steps.put("errors", span.failed() ? 1L : 0L);
        }
      }
      steps.forEach((name, step) -> event.set(name, counters.merge(name, step, Long::sum)));
    }
  }

  private static void warnOfGuesses(ProcessTimeline timeline, List<String> warnings) {
    List<SpanPoint> points = timeline.points();
    int[] guesses = IntStream.range(0, points.size()).filter(timeline::isGuess).toArray();
    if (guesses.length > 0) {
      warnings.add(
          ("%s: the order of %d of its %d events is a guess, because its clock counts in steps of"
                  + " %s. The first is event %d, \"%s\" after \"%s\"; each has"
                  + " \"order\":\"guessed\" in its meta")
              .formatted(
                  timeline.process(),
                  guesses.length,
                  points.size(),
                  timeline.tick() == NANOS_PER_MILLI ? "1 ms" : timeline.tick() + " ns",
                  guesses[0] + 1,
                  points.get(guesses[0]).label(),
                  points.get(guesses[0] - 1).label()));
    }
  }

  private void warnOfEarlyResponses(List<String> warnings) {
    List<OtlpSpan> outlasting = new ArrayList<>();
    for (OtlpSpan server : spans.values()) {
      OtlpSpan client = spans.get(server.parent());
      if (client != null && client.calls(server) && client.duration() < server.duration()) {
        outlasting.add(server);
      }
    }
    if (!outlasting.isEmpty()) {
      warnings.add(
          "%d server spans outlast their calls, so when the response left is a guess. The first is %s on %s"
              .formatted(
                  outlasting.size(), outlasting.getFirst().id(), outlasting.getFirst().process()));
    }
  }

  private List<String> notes() {
    List<String> notes = new ArrayList<>(List.of(ASSUMED_ORDER));
    long missing =
        spans.values().stream()
            .flatMap(span -> span.causes().stream())
            .filter(id -> !spans.containsKey(id))
            .count();
    if (missing > 0) {
      notes.add(
          missing
              + " parents or linked spans are not in the input; without them, events may look"
              + " concurrent that were not");
    }
    new MergedInstances(origins).note().ifPresent(notes::add);
    notes.add("spans don't show what was sent, so this can't answer questions about inflight");
    return notes;
  }
}
