package io.cutcheck.query;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * The entries of {@code unset} that name a parameter, as in {@code "$swap" = ""}. Each declares the
 * parameter's strings, so that a shared suite can say what a quiet run may lack without knowing
 * what its users call it.
 */
public final class UnsetParameters {
  private static final String MARK = "$";

  private UnsetParameters() {}

  /** The names and values that the query's suite declares through a parameter. */
  public static Set<String> strings(Query query, Map<String, UnsetType> unset) {
    Set<String> strings = new HashSet<>();
    Map<String, Object> parameters = query.source().definitions().parameters();
    unset.keySet().forEach(key -> strings.addAll(stringsOf(key, parameters)));
    return strings;
  }

  /** Adds an entry for each such string. One that is declared outright stays as it is declared. */
  static Map<String, UnsetType> resolved(Map<String, UnsetType> unset, Definitions definitions) {
    Map<String, UnsetType> all = new HashMap<>(unset);
    unset.keySet().stream()
        .filter(key -> key.startsWith(MARK))
        .sorted()
        .forEach(
            key -> {
              List<String> strings = stringsOf(key, definitions.parameters());
              if (unset.get(key).hasKeys() && strings.stream().anyMatch(unset::containsKey)) {
                all.remove(key);
              } else {
                strings.forEach(string -> all.putIfAbsent(string, unset.get(key)));
              }
            });
    return all.equals(unset) ? unset : Map.copyOf(all);
  }

  /** The entries that a suite must have for {@link #resolved} to give the question's. */
  static Map<String, UnsetType> declared(Question question) {
    Map<String, UnsetType> entries = new HashMap<>(question.unset());
    Set<String> strings = strings(question.query(), entries);
    entries.entrySet().removeIf(it -> it.getValue().hasKeys() && strings.contains(it.getKey()));
    return entries;
  }

  private static List<String> stringsOf(String key, Map<String, Object> parameters) {
    return switch (key.startsWith(MARK) ? parameters.get(key.substring(1)) : null) {
      case String one -> List.of(one);
      case List<?> many ->
          many.stream().filter(String.class::isInstance).map(String.class::cast).toList();
      case null, default -> List.of();
    };
  }
}
