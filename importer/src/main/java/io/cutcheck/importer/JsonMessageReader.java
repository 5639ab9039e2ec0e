package io.cutcheck.importer;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.protobuf.ByteString;
import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.EnumValueDescriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Message;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.Base64;
import java.util.HashMap;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.Locale;
import java.util.Map;
import java.util.Set;

/**
 * Fills one of OTLP's messages from JSON, by the protocol's own description of it. So every field
 * is read, or refused with its path, or doubted as unknown: none can pass for zero. Protobuf's own
 * JSON parser can't be used, because OTLP writes ids in hex where that parser expects base64.
 *
 * <p>An id becomes the bytes of its text, in lower-case hex if it came in base64.
 */
final class JsonMessageReader {
  private static final Map<String, String> OLDER_NAMES =
      Map.of("instrumentationlibraryspans", "scopespans", "instrumentationlibrary", "scope");

  /** Reading a number takes time in the square of its length. */
  private static final int LONGEST_NUMBER = 100;

  private static final int LARGEST_EXPONENT = 30;
  private static final int DEEPEST = 100;

  private final String source;
  private final String line;
  private final ImportDoubts doubts;
  private final Map<Descriptor, Map<String, FieldDescriptor>> fields = new HashMap<>();
  private int depth;

  /** Where a value is in the input. It is written out only for a message. */
  record JsonPath(JsonPath owner, Object step) {
    @Override
    public String toString() {
      if (owner == null) {
        return step.toString();
      }
      return (step instanceof String ? "%s.%.80s" : "%s[%.80s]").formatted(owner, step);
    }
  }

  /**
   * @param line the source with the line on which the request starts
   */
  JsonMessageReader(String source, String line, ImportDoubts doubts) {
    this.source = source;
    this.line = line;
    this.doubts = doubts;
  }

  /** Producers write {@code scopeSpans}, {@code scope_spans} and {@code ScopeSpans}. */
  static String plainName(String key) {
    return key.replace("_", "").toLowerCase(Locale.ROOT);
  }

  /** Whether a value says no more than a field that is left out. */
  static boolean isEmpty(JsonNode json) {
    return json.isContainerNode()
        ? json.isEmpty()
        : json.isNull() || Set.of("", "0").contains(json.asText());
  }

  void fill(Message.Builder message, JsonNode json, JsonPath path) throws ImportException {
    if (!json.isObject() || ++depth > DEEPEST) {
      throw unreadable(path, json, json.isObject() ? "less nesting" : "an object" + hint(message));
    }
    Set<Object> given = new HashSet<>();
    for (Map.Entry<String, JsonNode> entry : json.properties()) {
      JsonNode value = entry.getValue();
      JsonPath place = new JsonPath(path, entry.getKey());
      FieldDescriptor field = fieldOf(message.getDescriptorForType(), entry.getKey());
      if (field == null) {
        skip(message, entry.getKey(), value, place);
      } else if (!value.isNull() && !(field.isRepeated() && value.isArray() && value.isEmpty())) {
        if (!given.add(field.getContainingOneof() == null ? field : field.getContainingOneof())) {
          throw unreadable(path, json, "one value for " + field.getJsonName());
        }
        set(message, field, value, place);
      }
    }
    depth--;
  }

  private void set(Message.Builder message, FieldDescriptor field, JsonNode json, JsonPath path)
      throws ImportException {
    if (!field.isRepeated()) {
      message.setField(field, value(message, field, json, path));
      return;
    }
    if (!json.isArray()) {
      throw unreadable(path, json, "a list");
    }
    for (int index = 0; index < json.size(); index++) {
      JsonNode item = json.get(index);
      JsonPath place = new JsonPath(path, item.path("key").isTextual() ? item.get("key") : index);
      message.addRepeatedField(field, value(message, field, item, place));
    }
  }

  /** A newer protocol may add a field to a span. It won't move the spans, or a value, elsewhere. */
  private void skip(Message.Builder message, String key, JsonNode value, JsonPath path)
      throws ImportException {
    String type = message.getDescriptorForType().getName();
    if (type.equals("AnyValue") && !value.isNull()) {
      throw new ImportException(
          line + ": " + path + " is no type of value in OTLP" + hint(message));
    }
    if (isEmpty(value)) {
      return;
    }
    if (type.endsWith("Spans") && value.isContainerNode()) {
      throw new ImportException(
          "%s: no spans can be read from %s; OTLP has \"scopeSpans\", each with \"spans\""
              .formatted(line, path));
    }
    doubts.add(
        DoubtKind.SKIPPED_INPUT,
        "%s: OTLP's %s has no field \"%.80s\", so that is not read".formatted(source, type, key));
  }

  private Object value(Message.Builder owner, FieldDescriptor field, JsonNode json, JsonPath path)
      throws ImportException {
    if (field.getJavaType() == FieldDescriptor.JavaType.MESSAGE) {
      Message.Builder message = owner.newBuilderForField(field);
      fill(message, json, path);
      return message.build();
    }
    try {
      if (json.isValueNode()
          && !json.isNull()
          && scalar(field, json.asText()) instanceof Object value) {
        return value;
      }
    } catch (IllegalArgumentException | ArithmeticException _) {
      // It is refused below, with its path.
    }
    throw unreadable(path, json, expected(field));
  }

  /**
   * Exporters write numbers as strings too, and enums as numbers or by name. Null if it is none.
   */
  private static Object scalar(FieldDescriptor field, String text) {
    return switch (field.getType()) {
      case STRING -> text;
      case BOOL -> Set.of("true", "false").contains(text) ? Boolean.valueOf(text) : null;
      case DOUBLE -> Double.valueOf(text);
      case INT64, SFIXED64 -> integer(text).longValueExact();
      case FIXED64 -> integer(text).bitLength() <= Long.SIZE ? integer(text).longValue() : null;
      case INT32, UINT32, FIXED32 ->
          integer(text).bitLength() <= Integer.SIZE ? integer(text).intValue() : null;
      case ENUM ->
          field.getEnumType().getValues().stream()
              .filter(it -> isNamed(it, text))
              .findFirst()
              .orElse(null);
      case BYTES ->
          isId(field) ? ByteString.copyFromUtf8(id(text)) : ByteString.copyFrom(base64(text));
      default -> null;
    };
  }

  private static BigInteger integer(String text) {
    BigDecimal number = new BigDecimal(text.length() > LONGEST_NUMBER ? "" : text);
    if (Math.abs((long) number.scale()) > LARGEST_EXPONENT) {
      throw new ArithmeticException();
    }
    return number.toBigIntegerExact();
  }

  private static boolean isNamed(EnumValueDescriptor value, String text) {
    String name = value.getName();
    return text.equals(Integer.toString(value.getNumber()))
        || name.equalsIgnoreCase(text)
        || name.substring(name.lastIndexOf('_') + 1).equalsIgnoreCase(text);
  }

  private static boolean isId(FieldDescriptor field) {
    return field.getName().endsWith("_id");
  }

  /** Eight bytes and sixteen both need padding in base64. */
  private static String id(String text) {
    return text.endsWith("=")
        ? HexFormat.of().formatHex(base64(text))
        : text.toLowerCase(Locale.ROOT);
  }

  private static byte[] base64(String text) {
    return Base64.getDecoder().decode(text.replace('-', '+').replace('_', '/'));
  }

  private static String expected(FieldDescriptor field) {
    return switch (field.getJavaType()) {
      case BOOLEAN -> "true or false";
      case DOUBLE -> "a number";
      case LONG -> "an integer of 64 bits";
      case INT -> "an integer of 32 bits";
      case ENUM -> "one of " + field.getEnumType().getValues() + ", or its number";
      case BYTE_STRING -> isId(field) ? "a string in hex or base64" : "a string in base64";
      default -> "a string";
    };
  }

  private static String hint(Message.Builder message) {
    return message.getDescriptorForType().getName().equals("AnyValue")
        ? ", as in {\"stringValue\":\"7\"} or {\"intValue\":7}"
        : "";
  }

  private FieldDescriptor fieldOf(Descriptor type, String key) {
    Map<String, FieldDescriptor> byName = fields.computeIfAbsent(type, _ -> new HashMap<>());
    if (byName.isEmpty()) {
      type.getFields().forEach(field -> byName.put(plainName(field.getName()), field));
    }
    String name = plainName(key);
    return byName.get(OLDER_NAMES.getOrDefault(name, name));
  }

  private ImportException unreadable(JsonPath path, JsonNode value, String expected) {
    return new ImportException(
        "%s: %s is %.80s; expected %s".formatted(line, path, value, expected));
  }
}
