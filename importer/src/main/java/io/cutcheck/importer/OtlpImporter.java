package io.cutcheck.importer;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;

/**
 * Imports OpenTelemetry traces in OTLP's JSON encoding. A service instance is a process; a span's
 * start, its events and its end are that process's events.
 */
public final class OtlpImporter {
  private static final String ASSUMED_ORDER =
      "order assumed: within a service instance, by its own timestamps; between instances, a span"
          + " starts after its parent and the spans it links to have started, and a server span"
          + " ends before its client span does, unless the client failed or was the shorter."
          + " Timestamps of different instances are never compared";
  private static final ObjectMapper JSON = new ObjectMapper();
  private static final long NANOS_A_MILLI = 1_000_000;

  /** At one instant, what began earlier ends before what is new starts. */
  private enum Phase {
    INSIDE,
    END,
    START,
    INSIDE_AT_ONCE,
    END_AT_ONCE
  }

  private record Moment(long nanos, Phase phase, OtlpSpan span, JsonNode source) {}

  private final Map<String, OtlpSpan> spans = new LinkedHashMap<>();
  private final Map<String, RunBuilder.EventBuilder> starts = new HashMap<>();
  private final Map<String, RunBuilder.EventBuilder> ends = new HashMap<>();
  private final RunBuilder builder = new RunBuilder();
  private final List<String> notes = new ArrayList<>(List.of(ASSUMED_ORDER));

  private OtlpImporter() {}

  /** Makes one run of all the files, each being one export request or several, as JSON Lines. */
  public static ImportResult read(Map<String, String> fileNameToText) throws ImportException, IOException {
    OtlpImporter importer = new OtlpImporter();
    for (Map.Entry<String, String> file : fileNameToText.entrySet()) {
      importer.parse(file.getKey(), file.getValue());
    }
    if (importer.spans.isEmpty()) {
      throw new ImportException(
          String.join(", ", fileNameToText.keySet())
              + ": no spans; expected OTLP's JSON, with \"resourceSpans\"");
    }
    importer.addEvents();
    importer.addLinks();
    importer.notes.add(
        "spans don't show what was sent, so this can't answer questions about inflight");
    return new ImportResult(List.of(importer.builder.finish("otlp", importer.notes)), importer.notes);
  }

  private void parse(String file, String text) throws ImportException, IOException {
    try (JsonParser parser = JSON.createParser(text)) {
      while (parser.nextToken() != null) {
        int line = parser.currentLocation().getLineNr();
        JsonNode request = JSON.readTree(parser);
        for (JsonNode resource : request.path("resourceSpans")) {
          collect(resource, file, line);
        }
      }
    } catch (JsonProcessingException e) {
      throw new ImportException(
          file,
          e.getLocation() == null ? 1 : e.getLocation().getLineNr(),
          "not JSON: " + e.getOriginalMessage());
    }
  }

  private void collect(JsonNode resource, String file, int line) throws ImportException {
    Map<String, Object> about = OtlpSpan.attributes(resource.path("resource"));
    String service = about.getOrDefault("service.name", "unknown_service").toString();
    Stream<String> keys =
        about.containsKey("service.instance.id")
            ? Stream.of("service.instance.id")
            : Stream.of("host.name", "process.pid");
    String process =
        keys.map(about::get)
            .filter(Objects::nonNull)
            .map(part -> "@" + part)
            .reduce(service, String::concat);
    for (JsonNode scope :
        resource.path(resource.has("scopeSpans") ? "scopeSpans" : "instrumentationLibrarySpans")) {
      for (JsonNode json : scope.path("spans")) {
        OtlpSpan span = new OtlpSpan(json, process, service);
        if (json.path("spanId").asText().isEmpty()
            || !json.has("endTimeUnixNano")
            || span.end() < span.start()) {
          throw new ImportException(
              file, line, "span " + span.id() + " has no id, has no end, or ends before it starts");
        }
        // Exporters retry, so the same span twice is no fault.
        OtlpSpan earlier = spans.putIfAbsent(span.id(), span);
        if (earlier != null && !earlier.equals(span)) {
          throw new ImportException(file, line, "two different spans have the id " + span.id());
        }
      }
    }
  }

  private void addEvents() {
    List<Moment> moments = new ArrayList<>();
    for (OtlpSpan span : spans.values()) {
      moments.add(new Moment(span.start(), Phase.START, span, span.json()));
      for (JsonNode event : span.json().path("events")) {
        long nanos = Math.clamp(event.path("timeUnixNano").asLong(), span.start(), span.end());
        moments.add(
            new Moment(
                nanos, nanos == span.start() ? Phase.INSIDE_AT_ONCE : Phase.INSIDE, span, event));
      }
      moments.add(
          new Moment(
              span.end(),
              span.end() == span.start() ? Phase.END_AT_ONCE : Phase.END,
              span,
              span.json()));
    }
    moments.sort(
        Comparator.comparingLong(Moment::nanos)
            .thenComparing(Moment::phase)
            .thenComparingInt(this::nesting));
    Map<List<String>, Long> counters = new HashMap<>();
    moments.forEach(moment -> addEvent(moment, counters));
  }

  /** At one instant, outer spans start first and end last. */
  private int nesting(Moment moment) {
    int depth = 0;
    for (OtlpSpan span = moment.span(); span != null && depth <= spans.size(); depth++) {
      span = spans.get(span.parent());
    }
    return moment.phase() == Phase.START ? depth : -depth;
  }

  private void addEvent(Moment moment, Map<List<String>, Long> counters) {
    OtlpSpan span = moment.span();
    RunBuilder.LogBuilder process = builder.process(span.process());
    process.init().set("service", span.service()).set("open_spans", 0L).set("errors", 0L);
    RunBuilder.EventBuilder event = process.addEvent();
    event.line().put("ts", moment.nanos() / NANOS_A_MILLI).putObject("meta").put("span", span.id());
    Map<String, Long> steps = new LinkedHashMap<>();
    switch (moment.phase()) {
      case START -> {
        starts.put(span.id(), event);
        event.line().put("label", "start " + span.name());
        OtlpSpan.attributes(span.json()).forEach(event::set);
        process.init().set("open." + span.name(), 0L);
        steps.put("open_spans", 1L);
        steps.put("open." + span.name(), 1L);
      }
      case END, END_AT_ONCE -> {
        ends.put(span.id(), event);
        event.line().put("label", "end " + span.name());
        steps.put("open_spans", -1L);
        steps.put("open." + span.name(), -1L);
        steps.put("errors", span.failed() ? 1L : 0L);
      }
      case INSIDE, INSIDE_AT_ONCE -> {
        event.line().put("label", moment.source().path("name").asText());
        OtlpSpan.attributes(moment.source()).forEach(event::set);
      }
    }
    steps.forEach(
        (counter, step) ->
            event.set(counter, counters.merge(List.of(span.process(), counter), step, Long::sum)));
  }

  private void addLinks() {
    int missing = 0;
    for (OtlpSpan span : spans.values()) {
      for (String id :
          Stream.concat(Stream.ofNullable(span.parent()), span.links().stream())
              .distinct()
              .toList()) {
        OtlpSpan cause = spans.get(id);
        if (cause == null) {
          missing++;
        } else if (!cause.process().equals(span.process())) {
          builder.link(starts.get(id), starts.get(span.id()));
          if (id.equals(span.parent()) && cause.waitedFor(span)) {
            builder.link(ends.get(span.id()), ends.get(id));
          }
        }
      }
    }
    if (missing > 0) {
      notes.add(
          missing
              + " parents or linked spans are not in the input; without them, events may look"
              + " concurrent that were not");
    }
  }
}
