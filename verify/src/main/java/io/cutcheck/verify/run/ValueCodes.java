package io.cutcheck.verify.run;

import com.fasterxml.jackson.databind.JsonNode;
import io.cutcheck.trace.ValueType;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The strings of a run with their codes, and the types of its variables, fields and maps. */
final class ValueCodes {
  final Map<String, ValueType> variableTypes = new HashMap<>();
  final Map<String, ValueType> fieldTypes = new HashMap<>();
  final Map<String, ValueType> mapTypes = new HashMap<>();
  private final Map<String, Integer> codes = new HashMap<>(Map.of("", 0));
  private final List<String> texts = new ArrayList<>(List.of(""));

  synchronized int code(String text) {
    if (codes.putIfAbsent(text, texts.size()) == null) {
      texts.add(text);
    }
    return codes.get(text);
  }

  synchronized String text(long code) {
    return texts.get((int) code);
  }

  /**
   * The value of a variable, field or map entry, whose type must agree with that in {@code types}.
   */
  long of(String name, JsonNode value, Map<String, ValueType> types, String file) throws BadLogs {
    ValueType type =
        value.isTextual()
            ? ValueType.STRING
            : value.isBoolean() ? ValueType.BOOLEAN : ValueType.INTEGER;
    if (type == ValueType.INTEGER && !(value.isIntegralNumber() && value.canConvertToLong())) {
      throw new BadLogs(file + ": " + name + " is no integer, boolean or string");
    }
    if (types.computeIfAbsent(name, _ -> type) != type) {
      throw new BadLogs(file + ": " + name + " has two types");
    }
    return type == ValueType.STRING ? code(value.textValue()) : value.asLong();
  }
}
