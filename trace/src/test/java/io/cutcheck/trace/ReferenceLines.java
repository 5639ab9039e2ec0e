package io.cutcheck.trace;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.regex.Pattern;

/** The shape of a log's lines, judged with Jackson's tokens and the JDK's UTF-8 decoder. */
final class ReferenceLines {
  private static final Pattern ESCAPE =
      Pattern.compile("\\\\(?:u([dD][89a-fA-F]\\p{XDigit}{2})|.)");
  private static final JsonNodeFactory NODES = JsonNodeFactory.instance;
  private static final JsonFactory JSON =
      JsonFactory.builder()
          .streamReadConstraints(
              StreamReadConstraints.builder()
                  .maxNestingDepth(Integer.MAX_VALUE)
                  .maxNumberLength(Integer.MAX_VALUE)
                  .build())
          .build();

  private ReferenceLines() {}

  /** The lines that are not blank, by number; null for one that is malformed. */
  static SortedMap<Integer, JsonNode> parse(byte[] log) {
    var parsed = new TreeMap<Integer, JsonNode>();
    String[] lines = new String(log, ISO_8859_1).split("\n");
    for (int i = 0; i < lines.length; i++) {
      if (!lines[i].matches("[ \t\r]*")) {
        parsed.put(i + 1, parseLine(lines[i].getBytes(ISO_8859_1)));
      }
    }
    return parsed;
  }

  private static JsonNode parseLine(byte[] line) {
    try (JsonParser parser = JSON.createParser(decode(line))) {
      parser.nextToken();
      JsonNode json = tree(parser, 0);
      return parser.nextToken() == null && isLine(json) ? json : null;
    } catch (IOException e) {
      return null;
    }
  }

  /** Jackson refuses a lone surrogate's escape in a key, which RFC 8259 allows, so undo those. */
  private static String decode(byte[] line) throws IOException {
    return ESCAPE
        .matcher(UTF_8.newDecoder().decode(ByteBuffer.wrap(line)))
        .replaceAll(
            escape ->
                escape.group(1) == null
                    ? "$0"
                    : Character.toString(Integer.parseInt(escape.group(1), 16)));
  }

  /** Jackson's own trees can't refuse repeated keys everywhere but in {@code meta}. */
  private static JsonNode tree(JsonParser parser, int depth) throws IOException {
    if (depth > 4) {
      throw new IOException("too deep for anything but meta");
    }
    return switch (parser.currentToken()) {
      case START_OBJECT -> {
        ObjectNode object = NODES.objectNode();
        while (parser.nextToken() != JsonToken.END_OBJECT) {
          String key = parser.currentName();
          parser.nextToken();
          JsonNode value =
              depth == 0 && key.equals("meta") ? skip(parser) : tree(parser, depth + 1);
          if (object.replace(key, value) != null) {
            throw new IOException("a repeated key");
          }
        }
        yield object;
      }
      case START_ARRAY -> {
        ArrayNode array = NODES.arrayNode();
        while (parser.nextToken() != JsonToken.END_ARRAY) {
          array.add(tree(parser, depth + 1));
        }
        yield array;
      }
      case VALUE_STRING -> NODES.textNode(parser.getText());
      case VALUE_NUMBER_INT -> NODES.numberNode(parser.getBigIntegerValue());
      case VALUE_NUMBER_FLOAT -> NODES.pojoNode(parser.getText());
      case VALUE_TRUE, VALUE_FALSE -> NODES.booleanNode(parser.getBooleanValue());
      default -> NODES.nullNode();
    };
  }

  private static JsonNode skip(JsonParser parser) throws IOException {
    parser.skipChildren();
    return NODES.nullNode();
  }

  private static boolean isLine(JsonNode line) {
    return line.isObject()
        && line.propertyStream()
            .allMatch(member -> isMember(member.getKey(), member.getValue(), line.size() == 1));
  }

  private static boolean isMember(String key, JsonNode value, boolean alone) {
    return switch (key) {
      case "init" -> alone && isVariables(value);
      case "end" -> alone && isInteger(value);
      case "seq" -> isInteger(value);
      case "recv", "recv_again" -> isArray(value, ReferenceLines::isId);
      case "send" -> isArray(value, ReferenceLines::isMessage);
      case "set" -> isVariables(value);
      case "label" -> value.isTextual();
      case "ts" -> value.isNumber() || value.isPojo();
      default -> key.equals("meta");
    };
  }

  private static boolean isMessage(JsonNode json) {
    return isId(json.path("id"))
        && json.path("to").isTextual()
        && (json.size() == 2 || json.size() == 3 && isValues(json.path("data")));
  }

  private static boolean isValues(JsonNode json) {
    return isObject(json, ReferenceLines::isValue);
  }

  private static boolean isVariables(JsonNode json) {
    Predicate<JsonNode> entry = value -> value.isNull() || isValue(value);
    return isObject(json, entry.or(value -> isObject(value, entry)));
  }

  private static boolean isValue(JsonNode json) {
    return json.isTextual() || json.isBoolean() || isInteger(json);
  }

  private static boolean isObject(JsonNode json, Predicate<JsonNode> member) {
    return json.isObject() && json.valueStream().allMatch(member);
  }

  private static boolean isArray(JsonNode json, Predicate<JsonNode> element) {
    return json.isArray() && json.valueStream().allMatch(element);
  }

  private static boolean isId(JsonNode json) {
    return json.isTextual() && !json.asText().isEmpty();
  }

  private static boolean isInteger(JsonNode json) {
    return json.isIntegralNumber() && json.canConvertToLong();
  }
}
