package io.cutcheck.query;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonParseException;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.io.IOException;
import java.io.StringWriter;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Reads JSON of a known shape from a stream of tokens. Each method reads the value that the stream
 * stands at, and refuses any other shape. Data binding would cost more to start than a check takes.
 */
public final class JsonReader {
  /** Reads one value. */
  public interface Value<T> {
    T read(JsonReader json) throws IOException;
  }

  /** Reads the value of one key, or ignores it. */
  public interface Key {
    void read(String key) throws IOException;
  }

  /** An object or an array whose end has not yet been read. */
  private static final class OpenValue {
    private final Map<String, Object> entries;
    private final LongArrayList numbers = new LongArrayList();
    private final List<Object> others = new ArrayList<>();
    private String key;

    OpenValue(boolean isObject) {
      entries = isObject ? new LinkedHashMap<>() : null;
    }

    void add(Object value) {
      if (entries != null) {
        entries.put(key, value);
      } else if (value instanceof Long number) {
        numbers.add(number.longValue());
      } else {
        others.add(value);
      }
    }
  }

  private final JsonParser parser;

  private JsonReader(JsonParser parser) {
    this.parser = parser;
  }

  /** Reads a text that is exactly one value. */
  public static <T> T parse(byte[] text, Value<T> shape) throws IOException {
    try (JsonParser parser = Json.FACTORY.createParser(text)) {
      parser.enable(JsonParser.Feature.STRICT_DUPLICATE_DETECTION);
      parser.nextToken();
      JsonReader json = new JsonReader(parser);
      T value = shape.read(json);
      if (parser.nextToken() != null) {
        throw json.error("expected one JSON value, found more");
      }
      return value;
    } catch (IllegalArgumentException | ArithmeticException e) {
      throw new IOException(e.getMessage(), e);
    }
  }

  public void object(Key reader) throws IOException {
    expect(JsonToken.START_OBJECT, "an object");
    for (String key; (key = parser.nextFieldName()) != null; ) {
      parser.nextToken();
      reader.read(key);
      parser.skipChildren();
    }
  }

  public <T> Map<String, T> map(Value<T> shape) throws IOException {
    Map<String, T> map = new LinkedHashMap<>();
    object(key -> map.put(key, shape.read(this)));
    return map;
  }

  public <T> List<T> list(Value<T> shape) throws IOException {
    List<T> list = new ArrayList<>();
    startArray();
    while (nextElement()) {
      list.add(shape.read(this));
    }
    return list;
  }

  public void startArray() throws IOException {
    expect(JsonToken.START_ARRAY, "an array");
  }

  /** Moves to the array's next element, if it has one. */
  public boolean nextElement() throws IOException {
    return parser.nextToken() != JsonToken.END_ARRAY;
  }

  public String string() throws IOException {
    expect(JsonToken.VALUE_STRING, "a string");
    return parser.getText();
  }

  public long number() throws IOException {
    expect(JsonToken.VALUE_NUMBER_INT, "an integer");
    return parser.getLongValue();
  }

  public int integer() throws IOException {
    return Math.toIntExact(number());
  }

  public boolean bool() throws IOException {
    return parser.getBooleanValue();
  }

  /** The text of a string, number or boolean. */
  public String scalar() throws IOException {
    return parser.getText();
  }

  /**
   * A map, a list, a string, a boolean or a long. A list of integers, or of nothing, is an array.
   */
  public Object tree() throws IOException {
    // Not by recursion: compiled frames can be so large that the deepest JSON overflows the stack.
    if (parser.currentToken() == JsonToken.END_ARRAY) {
      throw error("unexpected ]");
    }
    Deque<OpenValue> open = new ArrayDeque<>();
    for (JsonToken token = parser.currentToken(); ; token = parser.nextToken()) {
      Object value = null;
      switch (token) {
        case START_OBJECT, START_ARRAY -> open.push(new OpenValue(token == JsonToken.START_OBJECT));
        case FIELD_NAME -> open.element().key = parser.currentName();
        case END_OBJECT -> value = open.pop().entries;
        case END_ARRAY -> value = asList(open.pop());
        case VALUE_NUMBER_INT -> value = parser.getLongValue();
        case VALUE_TRUE, VALUE_FALSE -> value = parser.getBooleanValue();
        case VALUE_STRING -> value = parser.getText();
        case null, default -> throw error("unexpected " + parser.getText());
      }
      if (value != null) {
        if (open.isEmpty()) {
          return value;
        }
        open.element().add(value);
      }
    }
  }

  private Object asList(OpenValue array) throws IOException {
    if (!array.others.isEmpty() && !array.numbers.isEmpty()) {
      throw error("a list mixes integers with other values");
    }
    return array.others.isEmpty() ? array.numbers.toLongArray() : array.others;
  }

  public Json.Raw raw() throws IOException {
    StringWriter text = new StringWriter();
    try (JsonGenerator copy = Json.FACTORY.createGenerator(text)) {
      copy.copyCurrentStructure(parser);
    }
    return new Json.Raw(text.toString());
  }

  /** The value that was read for a key that must not be missing. */
  public <T> T required(T value, String key) throws IOException {
    if (value == null) {
      throw error("no \"" + key + "\"");
    }
    return value;
  }

  public IOException error(String message) {
    return new JsonParseException(parser, message);
  }

  private void expect(JsonToken token, String what) throws IOException {
    if (parser.currentToken() != token) {
      throw error("expected " + what);
    }
  }
}
