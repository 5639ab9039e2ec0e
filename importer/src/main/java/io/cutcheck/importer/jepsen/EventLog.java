package io.cutcheck.importer.jepsen;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.util.MinimalPrettyPrinter;
import com.fasterxml.jackson.databind.SerializationFeature;
import com.fasterxml.jackson.databind.json.JsonMapper;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.HashMap;
import java.util.Map;

/** Writes one process's log. An event sets only the variables that change. */
final class EventLog implements AutoCloseable {
  /** In the place of a time: only its own log orders the event. */
  static final int UNTIMED = Integer.MIN_VALUE;

  static final JsonMapper JSON =
      JsonMapper.builder().disable(SerializationFeature.FLUSH_AFTER_WRITE_VALUE).build();

  private final JsonGenerator json;
  private final Map<String, Object> values;
  private int events;

  EventLog(Path file, Map<String, Object> initial) throws IOException {
    this.json = JSON.createGenerator(Files.newOutputStream(file, StandardOpenOption.CREATE_NEW));
    this.values = new HashMap<>(initial);
    json.setPrettyPrinter(new MinimalPrettyPrinter("\n"));
    json.writeObject(Map.of("init", initial));
  }

  int events() {
    return events;
  }

  /** Null if it has none. */
  Object valueOf(String variable) {
    return values.get(variable);
  }

  /**
   * @param meta null for none
   * @param changes names and values in turn. A value is a number, a string, or a patch for a map
   */
  void add(int time, String label, String meta, Object... changes) {
    events++;
    try {
      json.writeStartObject();
      if (time != UNTIMED) {
        json.writeNumberField("ts", time);
      }
      json.writeStringField("label", label);
      boolean sets = false;
      for (int at = 0; at < changes.length; at += 2) {
        String name = (String) changes[at];
        Object value = changes[at + 1];
        if (!value.equals(values.put(name, value))) {
          if (!sets) {
            json.writeObjectFieldStart("set");
          }
          sets = true;
          json.writeFieldName(name);
          switch (value) {
            case Long number -> json.writeNumber(number);
            case String text -> json.writeString(text);
            default -> json.writeObject(value);
          }
        }
      }
      if (sets) {
        json.writeEndObject();
      }
      if (meta != null) {
        json.writeStringField("meta", meta);
      }
      json.writeEndObject();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public void close() throws IOException {
    try (json) {
      json.writeRaw('\n');
    }
  }
}
