package io.cutcheck.importer;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.cutcheck.trace.RejectedRun;
import io.cutcheck.trace.RunSource;
import io.cutcheck.trace.Trace;
import io.cutcheck.trace.Traces;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * Builds the logs of an imported run. A value is a {@link Long}, {@link Boolean} or {@link String}; a
 * variable that is given values of several types becomes a string.
 */
final class RunBuilder {
  static final class EventBuilder {
    private final LogBuilder process;
    private final ObjectNode line = JsonNodeFactory.instance.objectNode();
    private final Map<String, Object> changes = new LinkedHashMap<>();

    private EventBuilder(LogBuilder process) {
      this.process = process;
    }

    EventBuilder set(String variable, Object value) {
      changes.put(variable, value);
      return this;
    }

    /** The event's JSON, for the keys that are only shown to people. */
    ObjectNode line() {
      return line;
    }
  }

  static final class LogBuilder {
    private final EventBuilder init = new EventBuilder(this);
    private final List<EventBuilder> events = new ArrayList<>();
    private String name;

    EventBuilder init() {
      return init;
    }

    EventBuilder addEvent() {
      events.add(new EventBuilder(this));
      return events.getLast();
    }
  }

  private record OrderEdge(EventBuilder from, EventBuilder to) {}

  private final Map<String, LogBuilder> processes = new TreeMap<>();
  private final List<OrderEdge> links = new ArrayList<>();

  LogBuilder process(String name) {
    return processes.computeIfAbsent(name, _ -> new LogBuilder());
  }

  /** Orders two events by a message. */
  void link(EventBuilder from, EventBuilder to) {
    links.add(new OrderEdge(from, to));
  }

  /** Writes the logs as text, and checks them with the ordinary reader. */
  ImportResult.ImportedRun finish(String name, List<String> notes) throws ImportException, IOException {
    nameProcesses(notes);
    int sent = 0;
    for (OrderEdge link : links) {
      String id = "m" + ++sent;
      link.from()
          .line
          .withArrayProperty("send")
          .addObject()
          .put("id", id)
          .put("to", link.to().process.name);
      link.to().line.withArrayProperty("recv").add(id);
    }
    Map<String, Class<?>> types = types();
    SortedMap<String, String> logs = new TreeMap<>();
    processes.values().forEach(process -> logs.put(process.name + ".jsonl", text(process, types)));
    try {
      return new ImportResult.ImportedRun(
          name, logs, Traces.read(RunSource.ofLogs(name, logs)).events().count());
    } catch (RejectedRun rejected) {
      throw new ImportException(
          "the imported run would be rejected: " + rejected.problems().getFirst());
    }
  }

  /** Names that are legal as they stand go first, so that they keep them. */
  private void nameProcesses(List<String> notes) {
    NameSanitizer names = new NameSanitizer();
    List<String> changed = new ArrayList<>();
    processes.keySet().stream()
        .sorted(Comparator.comparing(original -> !new NameSanitizer().claim(original).equals(original)))
        .forEach(
            original -> {
              LogBuilder process = processes.get(original);
              process.name = names.claim(original);
              process.init.set(Trace.INFERRED_MESSAGES, true);
              if (!process.name.equals(original)) {
                changed.add("\"" + original + "\" is " + process.name);
              }
            });
    if (!changed.isEmpty()) {
      notes.add(
          "%d of the process names had to change; for one, %s"
              .formatted(changed.size(), changed.getFirst()));
    }
  }

  private Map<String, Class<?>> types() {
    Map<String, Class<?>> types = new HashMap<>();
    for (LogBuilder process : processes.values()) {
      List<EventBuilder> all = new ArrayList<>(process.events);
      all.add(process.init);
      all.forEach(
          event ->
              event.changes.forEach(
                  (variable, value) ->
                      types.merge(
                          variable,
                          value.getClass(),
                          (one, other) -> one == other ? one : String.class)));
    }
    return types;
  }

  private static String text(LogBuilder process, Map<String, Class<?>> types) {
    StringBuilder log =
        new StringBuilder("{\"init\":").append(values(process.init, types)).append("}\n");
    for (EventBuilder event : process.events) {
      log.append(event.line.<JsonNode>set("set", values(event, types))).append('\n');
    }
    return log.append("{\"end\":").append(process.events.size()).append("}\n").toString();
  }

  private static ObjectNode values(EventBuilder event, Map<String, Class<?>> types) {
    ObjectNode values = JsonNodeFactory.instance.objectNode();
    event.changes.forEach(
        (variable, value) -> {
          switch (types.get(variable) == String.class ? value.toString() : value) {
            case Long number -> values.put(variable, number);
            case Boolean truth -> values.put(variable, truth);
            default -> values.put(variable, value.toString());
          }
        });
    return values;
  }
}
