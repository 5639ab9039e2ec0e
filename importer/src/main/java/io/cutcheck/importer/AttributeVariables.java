package io.cutcheck.importer;

import static java.util.stream.Collectors.joining;

import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * Gives each attribute a variable. Its name is the key, unless the importer has a variable of that
 * name. SDKs disagree on whether a whole number is an integer or a double, so where an attribute
 * has several types, 7.0 is 7.
 */
final class AttributeVariables {
  private static final String PREFIX = "attribute.";
  private static final String RESERVED = "cutcheck.";

  private final Map<String, String> renamed = new HashMap<>();
  private final Map<String, SortedSet<String>> types = new TreeMap<>();

  AttributeVariables(Collection<OtlpSpan> spans, ImportDoubts doubts, Collection<String> notes) {
    Set<String> own = new HashSet<>(Set.of("service", "errors", "open_spans"));
    Set<String> withFractions = new HashSet<>();
    for (OtlpSpan span : spans) {
      own.add("open." + span.name());
      noteTypes(span.attributes(), withFractions);
      span.events().forEach(event -> noteTypes(event.attributes(), withFractions));
    }
    Set<String> taken = new HashSet<>(types.keySet());
    SortedSet<String> doubles = new TreeSet<>();
    types.forEach(
        (key, its) -> {
          if (own.contains(key) || key.startsWith(RESERVED)) {
            rename(key, taken, doubts);
          }
          boolean allWhole =
              its.equals(Set.of("doubles", "integers")) && !withFractions.contains(key);
          if (its.size() > 1 && !allWhole) {
            doubts.add(
                DoubtKind.CHANGED_ATTRIBUTES,
                "the attribute \"%.80s\" has %s, so its values are all strings"
                    .formatted(key, String.join(" and ", its)));
          } else if (its.equals(Set.of("doubles"))) {
            doubles.add(key);
          }
        });
    if (!doubles.isEmpty()) {
      notes.add(
          "variables have no fractions, so %d attributes with doubles are strings, such as %s"
              .formatted(
                  doubles.size(),
                  doubles.stream().limit(3).collect(joining("\", \"", "\"", "\""))));
    }
  }

  /** A double that is a whole number as that integer, and any other value as it is. */
  static Object asInteger(Object value) {
    return value instanceof Double number
            && Math.abs(number) < 0x1p63
            && number == Math.rint(number)
        ? (Object) number.longValue()
        : value;
  }

  void set(RunBuilder.ImportedEvent event, Map<String, Object> attributes, List<String> stale) {
    event.reset(stale.stream().map(this::variableOf).toList());
    attributes.forEach(
        (key, given) -> {
          Object value = types.get(key).size() > 1 ? asInteger(given) : given;
          event.set(variableOf(key), value instanceof Double ? value.toString() : value);
        });
  }

  String variableOf(String key) {
    return renamed.getOrDefault(key, key);
  }

  private void noteTypes(Map<String, Object> attributes, Set<String> withFractions) {
    attributes.forEach(
        (key, value) -> {
          String type =
              switch (value) {
                case Long _ -> "integers";
                case Double _ -> "doubles";
                case Boolean _ -> "booleans";
                default -> "strings";
              };
          types.computeIfAbsent(key, _ -> new TreeSet<>()).add(type);
          if (asInteger(value) instanceof Double) {
            withFractions.add(key);
          }
        });
  }

  private void rename(String key, Set<String> taken, ImportDoubts doubts) {
    String variable = PREFIX + key;
    while (!taken.add(variable)) {
      variable = PREFIX + variable;
    }
    renamed.put(key, variable);
    doubts.add(
        DoubtKind.CHANGED_ATTRIBUTES,
        "the attribute \"%s\" is the variable \"%s\", since the importer has its own of that name"
            .formatted(key, variable));
  }
}
