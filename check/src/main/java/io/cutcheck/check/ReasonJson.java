package io.cutcheck.check;

import com.fasterxml.jackson.core.JsonGenerator;
import io.cutcheck.check.Reason.Binding;
import io.cutcheck.check.Reason.DescribedEvent;
import io.cutcheck.check.Reason.Message;
import io.cutcheck.check.Reason.Place;
import io.cutcheck.check.Reason.Value;
import io.cutcheck.query.JsonReader;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;

/**
 * Writes and reads a {@link Reason}. Each entry is a flat object that includes its place's keys.
 */
final class ReasonJson {
  private static final String RECEIVED = "received_";

  private interface EntryWriter<T> {
    void write(T entry) throws IOException;
  }

  private ReasonJson() {}

  static void write(Reason reason, JsonGenerator json) throws IOException {
    json.writeStartObject();
    json.writeStringField("key", reason.key());
    json.writeFieldName("sentences");
    json.writeArray(reason.sentences().toArray(String[]::new), 0, reason.sentences().size());
    if (reason.culprit().isPresent()) {
      json.writeObjectFieldStart("culprit");
      write(reason.culprit().get(), json);
      json.writeEndObject();
    }
    writeList("bindings", reason.bindings(), json, it -> write(it, json));
    writeList("values", reason.values(), json, it -> write(it, json));
    writeList("messages", reason.messages(), json, it -> write(it, json));
    writeList("lead_up", reason.leadUp(), json, it -> write(it, json));
    json.writeEndObject();
  }

  private static <T> void writeList(
      String key, List<T> entries, JsonGenerator json, EntryWriter<T> writer) throws IOException {
    json.writeArrayFieldStart(key);
    for (T entry : entries) {
      json.writeStartObject();
      writer.write(entry);
      json.writeEndObject();
    }
    json.writeEndArray();
  }

  private static void write(Binding binding, JsonGenerator json) throws IOException {
    json.writeStringField("name", binding.name());
    json.writeStringField("kind", binding.kind());
    json.writeStringField("value", binding.value());
    if (binding.place().isPresent()) {
      write("", binding.place().get(), json);
    }
  }

  private static void write(Value value, JsonGenerator json) throws IOException {
    write("", value.since(), json);
    json.writeStringField("variable", value.variable());
    json.writeStringField("value", value.value());
    if (value.state().isPresent()) {
      json.writeNumberField("state", value.state().getAsInt());
    }
  }

  private static void write(Message message, JsonGenerator json) throws IOException {
    write("", message.sent(), json);
    json.writeStringField("to", message.to());
    json.writeBooleanField("lost", message.lost());
    json.writeStringField("fields", message.fields());
    if (message.received().isPresent()) {
      write(RECEIVED, message.received().get(), json);
    }
  }

  private static void write(DescribedEvent event, JsonGenerator json) throws IOException {
    write("", event.place(), json);
    json.writeStringField("description", event.description());
  }

  private static void write(String prefix, Place place, JsonGenerator json) throws IOException {
    json.writeStringField(prefix + "process", place.process());
    json.writeNumberField(prefix + "event", place.event());
    json.writeStringField(prefix + "file", place.file());
    json.writeNumberField(prefix + "line", place.line());
  }

  /** Also reads the reasons of 1.0, which lack some of the lists. */
  static Reason read(JsonReader json) throws IOException {
    Map<String, String> scalars = new HashMap<>();
    List<String> sentences = new ArrayList<>();
    Map<String, List<Map<String, String>>> lists = new HashMap<>();
    json.object(
        key -> {
          switch (key) {
            case "sentences" -> sentences.addAll(json.list(JsonReader::string));
            case "bindings", "values", "messages", "lead_up" ->
                lists.put(key, json.list(entry -> entry.map(JsonReader::scalar)));
            case "culprit" -> lists.put(key, List.of(json.map(JsonReader::scalar)));
            default -> scalars.put(key, json.scalar());
          }
        });
    return new Reason(
        json.required(scalars.get("key"), "key"),
        sentences,
        lists.getOrDefault("culprit", List.of()).stream().map(ReasonJson::event).findFirst(),
        lists.getOrDefault("bindings", List.of()).stream().map(ReasonJson::binding).toList(),
        lists.getOrDefault("values", List.of()).stream().map(ReasonJson::value).toList(),
        lists.getOrDefault("messages", List.of()).stream().map(ReasonJson::message).toList(),
        lists.getOrDefault("lead_up", List.of()).stream().map(ReasonJson::event).toList());
  }

  private static DescribedEvent event(Map<String, String> keys) {
    return new DescribedEvent(place("", keys).orElseThrow(), keys.get("description"));
  }

  private static Binding binding(Map<String, String> keys) {
    return new Binding(keys.get("name"), keys.get("kind"), keys.get("value"), place("", keys));
  }

  private static Value value(Map<String, String> keys) {
    String state = keys.get("state");
    return new Value(
        place("", keys).orElseThrow(),
        keys.get("variable"),
        keys.get("value"),
        state == null ? OptionalInt.empty() : OptionalInt.of(Integer.parseInt(state)));
  }

  private static Message message(Map<String, String> keys) {
    boolean lost = Boolean.parseBoolean(keys.get("lost"));
    return new Message(
        place("", keys).orElseThrow(),
        keys.get("to"),
        lost,
        keys.get("fields"),
        place(RECEIVED, keys));
  }

  private static Optional<Place> place(String prefix, Map<String, String> keys) {
    return Optional.ofNullable(keys.get(prefix + "process"))
        .map(
            process ->
                new Place(
                    process,
                    Integer.parseInt(keys.get(prefix + "event")),
                    keys.get(prefix + "file"),
                    Long.parseLong(keys.get(prefix + "line"))));
  }
}
