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
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.regex.Pattern;

/**
 * Builds the logs of an imported run. A value is a {@link Long}, {@link Boolean}, {@link String} or
 * {@link CapturedText}; a variable that is given values of several types becomes a string.
 */
final class RunBuilder {
  static final class ImportedEvent {
    private final ImportedLog log;
    private final ObjectNode line = JsonNodeFactory.instance.objectNode();
    private final Map<String, Object> changes = new LinkedHashMap<>();
    private List<String> resets = List.of();

    private ImportedEvent(ImportedLog log) {
      this.log = log;
    }

    ImportedEvent set(String variable, Object value) {
      changes.put(variable, value);
      return this;
    }

    /** Gives these their initial values again. */
    void reset(List<String> variables) {
      resets = variables;
    }

    /** The event's JSON, for the keys that are only shown to people. */
    ObjectNode line() {
      return line;
    }
  }

  static final class ImportedLog {
    private final ImportedEvent init = new ImportedEvent(this);
    private final List<ImportedEvent> events = new ArrayList<>();
    private String name;

    ImportedEvent init() {
      return init;
    }

    ImportedEvent addEvent() {
      events.add(new ImportedEvent(this));
      return events.getLast();
    }
  }

  private record InferredMessage(ImportedEvent from, ImportedEvent to) {}

  /** JSON may have one as an escape, but UTF-8 has no bytes for it. */
  private static final Pattern LONE_SURROGATE = Pattern.compile("\\p{Cs}");

  private static final Map<Class<?>, Object> ZEROS =
      Map.of(Long.class, 0L, Boolean.class, false, String.class, "");

  private final Map<String, ImportedLog> logs = new TreeMap<>();
  private final List<InferredMessage> messages = new ArrayList<>();
  private final Map<String, Class<?>> types = new HashMap<>();
  private final ImportDoubts doubts;

  RunBuilder(ImportDoubts doubts) {
    this.doubts = doubts;
  }

  ImportedLog process(String name) {
    return logs.computeIfAbsent(name, _ -> new ImportedLog());
  }

  /** Orders two events by a message. */
  void link(ImportedEvent from, ImportedEvent to) {
    messages.add(new InferredMessage(from, to));
  }

  /** Writes the logs as text, and checks them with the ordinary reader. */
  ImportResult.ImportedRun finish(String name, ImportOptions options, Collection<String> notes)
      throws ImportException, IOException {
    nameProcesses(notes);
    int sent = 0;
    for (InferredMessage message : messages) {
      String id = "m" + ++sent;
      ObjectNode send = message.from().line.withArrayProperty("send").addObject();
      send.put("id", id).put("to", message.to().log.name);
      message.to().line.withArrayProperty("recv").add(id);
    }
    for (ImportedLog log : logs.values()) {
      inferTypes(log.init);
      log.events.forEach(this::inferTypes);
    }
    initialise(options.initialValues(), notes);
    doubts.accept(options.accepted(), notes);
    ImportedEvent start = logs.values().iterator().next().init;
    doubts.variables().forEach(start::set);
    inferTypes(start);
    SortedMap<String, String> files = new TreeMap<>();
    logs.values().forEach(log -> files.put(log.name + ".jsonl", text(log)));
    try {
      return new ImportResult.ImportedRun(
          name, files, Traces.read(RunSource.ofLogs(name, files)).events().count());
    } catch (RejectedRun rejected) {
      throw new ImportException(
          "the imported run would be rejected: " + rejected.problems().getFirst());
    }
  }

  /** Whether a finished run has a process of this name, as in the input or as in the run. */
  boolean hasProcess(String name) {
    return !logsNamed(name).isEmpty();
  }

  private Collection<ImportedLog> logsNamed(String name) {
    return logs.containsKey(name)
        ? List.of(logs.get(name))
        : logs.values().stream().filter(log -> log.name.equals(name)).toList();
  }

  /** Names that are legal as they stand go first, so that they keep them. */
  private void nameProcesses(Collection<String> notes) {
    NameSanitizer names = new NameSanitizer();
    List<String> changed = new ArrayList<>();
    logs.keySet().stream()
        .sorted(
            Comparator.comparing(original -> !new NameSanitizer().claim(original).equals(original)))
        .forEach(
            original -> {
              ImportedLog log = logs.get(original);
              log.name = names.claim(original);
              log.init.set(Trace.INFERRED_MESSAGES, true);
              if (!log.name.equals(original)) {
                changed.add("\"" + original + "\" is " + log.name);
              }
            });
    if (!changed.isEmpty()) {
      notes.add(
          "%d of the process names had to change; for one, %s"
              .formatted(changed.size(), changed.getFirst()));
    }
  }

  /** A value for one process wins over a value for all, in whichever order they were given. */
  private void initialise(List<InitialValue> values, Collection<String> notes)
      throws ImportException {
    Map<String, Class<?>> typesInInput = Map.copyOf(types);
    for (InitialValue initial :
        values.stream().sorted(Comparator.comparing(one -> one.process().isPresent())).toList()) {
      CapturedText value = new CapturedText(initial.value());
      Class<?> type = typesInInput.get(initial.variable());
      if (type == null) {
        notes.add("no event sets \"" + initial.variable() + "\", so it keeps its initial value");
      } else if (type != String.class && type != parsed(value).getClass()) {
        throw new ImportException(
            "\"%s\" is %s in the input, so its initial value can't be \"%s\""
                .formatted(
                    initial.variable(), type == Long.class ? "an integer" : "a boolean", value));
      }
      for (ImportedLog log : initial.process().map(this::logsNamed).orElse(logs.values())) {
        inferTypes(log.init.set(initial.variable(), value));
      }
    }
  }

  private void inferTypes(ImportedEvent event) {
    event.changes.forEach(
        (variable, value) ->
            types.merge(
                variable,
                parsed(value).getClass(),
                (one, other) -> one == other ? one : String.class));
  }

  private String text(ImportedLog log) {
    StringBuilder text = new StringBuilder("{\"init\":").append(values(log.init)).append("}\n");
    for (ImportedEvent event : log.events) {
      text.append(event.line.<JsonNode>set("set", values(event))).append('\n');
    }
    if (!doubts.lacksEvents()) {
      text.append("{\"end\":").append(log.events.size()).append("}\n");
    }
    return LONE_SURROGATE
        .matcher(text)
        .replaceAll(half -> "\\\\u" + Integer.toHexString(half.group().charAt(0)));
  }

  private ObjectNode values(ImportedEvent event) {
    ObjectNode values = JsonNodeFactory.instance.objectNode();
    Map<String, Object> changes = new LinkedHashMap<>(event.changes);
    for (String variable : event.resets) {
      changes.put(
          variable, event.log.init.changes.getOrDefault(variable, ZEROS.get(types.get(variable))));
    }
    changes.forEach(
        (variable, value) -> {
          switch (types.get(variable) == String.class ? value.toString() : parsed(value)) {
            case Long number -> values.put(variable, number);
            case Boolean truth -> values.put(variable, truth);
            default -> values.put(variable, value.toString());
          }
        });
    return values;
  }

  private static Object parsed(Object value) {
    return value instanceof CapturedText captured ? captured.parsed() : value;
  }
}
