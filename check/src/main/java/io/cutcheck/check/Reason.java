package io.cutcheck.check;

import com.fasterxml.jackson.core.JsonGenerator;
import io.cutcheck.query.Json;
import io.cutcheck.query.JsonReader;
import io.cutcheck.query.Query;
import io.cutcheck.query.Verdict;
import io.cutcheck.trace.Trace;
import io.cutcheck.trace.ValueType;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Why a predicate is true at its witness, small enough to read whatever the size of the run. The
 * terminal, the report and the page all render this one record.
 *
 * @param key what makes it true, in a few words, for grouping a batch's failures
 * @param sentences the reason in words
 * @param values the deciding processes' variables, the most important first
 * @param messages the deciding messages in flight, the most important first
 */
public record Reason(String key, List<String> sentences, List<Value> values, List<Message> messages)
    implements Json {
  /** The key of a verdict's details under which its reason lies. */
  public static final String DETAIL = "reason";

  private static final int LONGEST_STRING = 80;

  /**
   * An event, by its number in its process's log. The number 0, with line 0, is the state before
   * any event.
   */
  public record Place(String process, int event, String file, long line) {}

  /** A variable's value, spelled as in a query, and the event that gave it that value. */
  public record Value(Place since, String variable, String value) {}

  /** A message in flight, with the fields that the query reads, as in {@code credits = 40}. */
  public record Message(Place sent, String to, boolean lost, String fields) {}

  public Reason {
    sentences = List.copyOf(sentences);
    values = List.copyOf(values);
    messages = List.copyOf(messages);
  }

  /** The query must fit the run, and be true at the cut. */
  public static Reason of(Trace trace, Query query, int[] witness) {
    return new Reasoner(trace, query, witness).reason();
  }

  /** The reason that a verdict carries, whether it was made here or read from JSON. */
  public static Optional<Reason> in(Verdict verdict) {
    Json detail = verdict.details().get(DETAIL);
    if (detail == null || detail instanceof Reason) {
      return Optional.ofNullable((Reason) detail);
    }
    try {
      return Optional.of(JsonReader.parse(detail.toBytes(), Reason::read));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** A stored value as a query would spell it, with a long string cut short. */
  public static String spell(Trace trace, long value, ValueType type) {
    return switch (type) {
      case INTEGER -> Long.toString(value);
      case BOOLEAN -> Boolean.toString(value != 0);
      case STRING -> {
        String text = trace.strings().get(value);
        yield Json.quote(
            text.length() > LONGEST_STRING ? text.substring(0, LONGEST_STRING) + "..." : text);
      }
    };
  }

  @Override
  public void write(JsonGenerator json) throws IOException {
    json.writeStartObject();
    json.writeStringField("key", key);
    json.writeFieldName("sentences");
    json.writeArray(sentences.toArray(String[]::new), 0, sentences.size());
    json.writeArrayFieldStart("values");
    for (Value value : values) {
      startAt(value.since(), json);
      json.writeStringField("variable", value.variable());
      json.writeStringField("value", value.value());
      json.writeEndObject();
    }
    json.writeEndArray();
    json.writeArrayFieldStart("messages");
    for (Message message : messages) {
      startAt(message.sent(), json);
      json.writeStringField("to", message.to());
      json.writeBooleanField("lost", message.lost());
      json.writeStringField("fields", message.fields());
      json.writeEndObject();
    }
    json.writeEndArray();
    json.writeEndObject();
  }

  private static void startAt(Place place, JsonGenerator json) throws IOException {
    json.writeStartObject();
    json.writeStringField("process", place.process());
    json.writeNumberField("event", place.event());
    json.writeStringField("file", place.file());
    json.writeNumberField("line", place.line());
  }

  private static Reason read(JsonReader json) throws IOException {
    Map<String, String> scalars = new HashMap<>();
    List<String> sentences = new ArrayList<>();
    List<Value> values = new ArrayList<>();
    List<Message> messages = new ArrayList<>();
    json.object(
        key -> {
          switch (key) {
            case "sentences" -> sentences.addAll(json.list(JsonReader::string));
            case "values" -> values.addAll(json.list(Reason::readValue));
            case "messages" -> messages.addAll(json.list(Reason::readMessage));
            default -> scalars.put(key, json.scalar());
          }
        });
    return new Reason(json.required(scalars.get("key"), "key"), sentences, values, messages);
  }

  private static Value readValue(JsonReader json) throws IOException {
    Map<String, String> keys = json.map(JsonReader::scalar);
    return new Value(place(keys), keys.get("variable"), keys.get("value"));
  }

  private static Message readMessage(JsonReader json) throws IOException {
    Map<String, String> keys = json.map(JsonReader::scalar);
    boolean lost = Boolean.parseBoolean(keys.get("lost"));
    return new Message(place(keys), keys.get("to"), lost, keys.get("fields"));
  }

  private static Place place(Map<String, String> keys) {
    int event = Integer.parseInt(keys.get("event"));
    return new Place(
        keys.get("process"), event, keys.get("file"), Long.parseLong(keys.get("line")));
  }
}
