package io.cutcheck.query;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Settles the value of each parameter: a file overrides those that it includes, and the command
 * line overrides all. The type stays.
 */
final class Parameters {
  private record Setting(Path file, Object value) {}

  /** By name, the settings that no file has overridden so far. */
  private final Map<String, List<Setting>> settings = new LinkedHashMap<>();

  /** Adds a file's {@code [params]}, after those of the files that it includes. */
  void add(Map<String, Object> table, Path file, Set<Path> included) throws SuiteError {
    for (Map.Entry<String, Object> entry : table.entrySet()) {
      String where = "params: " + entry.getKey();
      if (typeOf(entry.getValue()) == null) {
        throw new SuiteError(
            where + " must be a 64-bit integer, a boolean, a string, or a list of one of those");
      }
      List<Setting> earlier = settings.computeIfAbsent(entry.getKey(), _ -> new ArrayList<>());
      for (Setting setting : earlier) {
        requireSameType(where, setting.value(), entry.getValue());
      }
      earlier.removeIf(setting -> included.contains(setting.file()));
      earlier.add(new Setting(file, entry.getValue()));
    }
  }

  Map<String, Object> resolve(Map<String, String> commandLine) throws SuiteError {
    for (String name : commandLine.keySet()) {
      if (!settings.containsKey(name)) {
        throw new SuiteError(
            "--param %s: the suite has no such parameter%s"
                .formatted(name, SpellingHint.among(name, settings.keySet())));
      }
    }
    Map<String, Object> values = new LinkedHashMap<>();
    for (Map.Entry<String, List<Setting>> entry : settings.entrySet()) {
      String name = entry.getKey();
      Setting first = entry.getValue().getFirst();
      if (commandLine.containsKey(name)) {
        values.put(name, parse("--param " + name, commandLine.get(name), first.value()));
        continue;
      }
      for (Setting other : entry.getValue()) {
        if (!other.value().equals(first.value())) {
          throw new SuiteError(
              "params: %s and %s disagree on %s; set it in the file that includes both"
                  .formatted(first.file(), other.file(), name));
        }
      }
      values.put(name, first.value());
    }
    return values;
  }

  /** A value as TOML spells it. A string needs no quotes, which a shell would take away. */
  private static Object parse(String where, String text, Object replaced) throws SuiteError {
    Object value;
    try {
      Map<String, Object> entries = Toml.parse("value = " + text).entries();
      value = entries.size() == 1 ? entries.get("value") : text;
    } catch (SuiteError notToml) {
      value = text;
    }
    if (replaced instanceof String && !(value instanceof String && text.matches("(?s)[\"'].*"))) {
      return text;
    }
    requireSameType(where, replaced, value);
    return value;
  }

  private static void requireSameType(String where, Object replaced, Object value)
      throws SuiteError {
    String wanted = typeOf(replaced);
    String found = typeOf(value);
    // An empty list is "a list", and so goes with a list of any type.
    if (found == null || !wanted.startsWith(found) && !found.startsWith(wanted)) {
      throw new SuiteError(
          "%s must be %s, like the value that it overrides, %s"
              .formatted(where, wanted, Definitions.literal(replaced)));
    }
  }

  /** In words; null for what no parameter can be. */
  private static String typeOf(Object value) {
    return switch (value) {
      case Long _ -> "an integer";
      case Boolean _ -> "a boolean";
      case String _ -> "a string";
      case List<?> list when list.isEmpty() -> "a list";
      case List<?> list when list.stream().allMatch(Long.class::isInstance) -> "a list of integers";
      case List<?> list when list.stream().allMatch(Boolean.class::isInstance) ->
          "a list of booleans";
      case List<?> list when list.stream().allMatch(String.class::isInstance) ->
          "a list of strings";
      default -> null;
    };
  }
}
