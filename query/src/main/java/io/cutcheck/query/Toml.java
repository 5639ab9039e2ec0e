package io.cutcheck.query;

import com.fasterxml.jackson.core.JacksonException;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.dataformat.toml.TomlFactory;
import java.io.IOException;
import java.io.Reader;
import java.io.StringReader;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Reads TOML into plain values, without the start-up time of an object mapper. */
final class Toml {
  /** Far more than a suite has. Dotted keys nest without any bracket for the parser to count. */
  private static final int MOST_NESTING = 20;

  /** Its values are tables, lists, strings, booleans, longs, and other numbers, kept exact. */
  record Table(Map<String, Object> entries) {}

  private Toml() {}

  static Table parse(String text) throws SuiteError {
    String older = TomlRespelling.inVersion10(text.startsWith("\uFEFF") ? text.substring(1) : text);
    try (JsonParser parser = new TomlFactory().createParser(wholeCharacters(older))) {
      parser.nextToken();
      return (Table) value(parser, 0);
    } catch (JacksonException e) {
      String line = e.getLocation() == null ? "" : "line " + e.getLocation().getLineNr() + ": ";
      throw new SuiteError(line + "not TOML: " + e.getOriginalMessage());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** The parser refuses a character of two halves if its buffer ends between them. */
  private static Reader wholeCharacters(String text) {
    return new StringReader(text) {
      private int at;

      @Override
      public int read(char[] buffer, int from, int length) throws IOException {
        int last = at + length - 1;
        boolean splits =
            length > 1 && last < text.length() && Character.isHighSurrogate(text.charAt(last));
        int count = super.read(buffer, from, splits ? length - 1 : length);
        at += Math.max(0, count);
        return count;
      }
    };
  }

  private static Object value(JsonParser parser, int depth) throws IOException, SuiteError {
    if (depth > MOST_NESTING) {
      throw new SuiteError("its tables and lists nest more than " + MOST_NESTING + " deep");
    }
    return switch (parser.currentToken()) {
      case START_OBJECT -> {
        Map<String, Object> entries = new LinkedHashMap<>();
        for (String key; (key = parser.nextFieldName()) != null; ) {
          parser.nextToken();
          entries.put(key, value(parser, depth + 1));
        }
        yield new Table(entries);
      }
      case START_ARRAY -> {
        List<Object> items = new ArrayList<>();
        while (parser.nextToken() != JsonToken.END_ARRAY) {
          items.add(value(parser, depth + 1));
        }
        yield items;
      }
      case VALUE_NUMBER_INT ->
          parser.getBigIntegerValue().bitLength() < Long.SIZE
              ? (Object) parser.getLongValue()
              : parser.getNumberValue();
      case VALUE_NUMBER_FLOAT -> parser.getNumberValue();
      case VALUE_TRUE, VALUE_FALSE -> parser.getBooleanValue();
      default -> parser.getText();
    };
  }

  /** A string as TOML spells it, which is also JSON. */
  static String quote(String text) {
    return Json.quote(text).replace("\u007f", "\\u007f");
  }
}
