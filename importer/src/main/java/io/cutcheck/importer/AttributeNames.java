package io.cutcheck.importer;

import io.cutcheck.trace.Trace;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/** Gives each attribute a variable: its key, unless the importer has a variable of that name. */
final class AttributeNames {
  private static final String PREFIX = "attribute.";

  private final Map<String, String> renamed = new TreeMap<>();

  AttributeNames(Collection<OtlpSpan> spans) {
    Set<String> own =
        new TreeSet<>(Set.of("service", "errors", "open_spans", Trace.INFERRED_MESSAGES));
    Set<String> keys = new HashSet<>();
    for (OtlpSpan span : spans) {
      own.add("open." + span.name());
      keys.addAll(span.attributes().keySet());
      span.events().forEach(event -> keys.addAll(event.attributes().keySet()));
    }
    own.retainAll(keys);
    for (String key : own) {
      String variable = PREFIX + key;
      while (!keys.add(variable)) {
        variable = PREFIX + variable;
      }
      renamed.put(key, variable);
    }
  }

  String variableOf(String key) {
    return renamed.getOrDefault(key, key);
  }

  List<String> warnings() {
    return renamed.entrySet().stream()
        .map(
            it ->
                "the attribute \"%s\" is the variable \"%s\", since the importer has its own of that name"
                    .formatted(it.getKey(), it.getValue()))
        .toList();
  }
}
