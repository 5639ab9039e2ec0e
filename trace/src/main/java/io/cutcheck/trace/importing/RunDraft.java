package io.cutcheck.trace.importing;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.cutcheck.trace.RejectedRun;
import io.cutcheck.trace.RunSource;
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
 * A run being put together. A value is a {@link Long}, {@link Boolean} or {@link String}; a
 * variable that is given values of several types becomes a string.
 */
final class RunDraft {
  static final class Event {
    private final Process process;
    private final ObjectNode line = JsonNodeFactory.instance.objectNode();
    private final Map<String, Object> changes = new LinkedHashMap<>();

    private Event(Process process) {
      this.process = process;
    }

    Event set(String variable, Object value) {
      changes.put(variable, value);
      return this;
    }

    /** The event's JSON, for the keys that are only shown to people. */
    ObjectNode line() {
      return line;
    }
  }

  static final class Process {
    private final Event init = new Event(this);
    private final List<Event> events = new ArrayList<>();
    private String name;

    Event init() {
      return init;
    }

    Event addEvent() {
      events.add(new Event(this));
      return events.getLast();
    }
  }

  private record Link(Event from, Event to) {}

  private final Map<String, Process> processes = new TreeMap<>();
  private final List<Link> links = new ArrayList<>();

  Process process(String name) {
    return processes.computeIfAbsent(name, _ -> new Process());
  }

  /** Orders two events by a message. */
  void link(Event from, Event to) {
    links.add(new Link(from, to));
  }

  /** The run, once the ordinary reader has accepted it. */
  Imported.Run finish(String name, List<String> notes) throws ImportError, IOException {
    nameProcesses(notes);
    int sent = 0;
    for (Link link : links) {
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
      return new Imported.Run(
          name, logs, Traces.read(RunSource.ofLogs(name, logs)).events().count());
    } catch (RejectedRun rejected) {
      throw new ImportError(
          "the imported run would be rejected: " + rejected.problems().getFirst());
    }
  }

  /** Names that are legal as they stand go first, so that they keep them. */
  private void nameProcesses(List<String> notes) {
    SafeNames names = new SafeNames();
    List<String> changed = new ArrayList<>();
    processes.keySet().stream()
        .sorted(Comparator.comparing(original -> !new SafeNames().claim(original).equals(original)))
        .forEach(
            original -> {
              Process process = processes.get(original);
              process.name = names.claim(original);
              process.init.set(Imported.INFERRED_MESSAGES, true);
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
    for (Process process : processes.values()) {
      List<Event> all = new ArrayList<>(process.events);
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

  private static String text(Process process, Map<String, Class<?>> types) {
    StringBuilder log =
        new StringBuilder("{\"init\":").append(values(process.init, types)).append("}\n");
    for (Event event : process.events) {
      log.append(event.line.<JsonNode>set("set", values(event, types))).append('\n');
    }
    return log.append("{\"end\":").append(process.events.size()).append("}\n").toString();
  }

  private static ObjectNode values(Event event, Map<String, Class<?>> types) {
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
