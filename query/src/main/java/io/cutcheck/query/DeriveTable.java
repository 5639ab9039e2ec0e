package io.cutcheck.query;

import io.cutcheck.query.Toml.Table;
import io.cutcheck.trace.ValueType;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * One {@code [derive.NAME]} of a suite, as it was written.
 *
 * @param key the key of a map's sample; null for a plain variable
 * @param initial a Long, a Boolean or a String
 * @param rules the texts of {@code step}, or of {@code put} and {@code remove}
 */
record DeriveTable(String name, String key, Object initial, SortedMap<String, String> rules) {
  static final String KEY = "derive";

  /**
   * A table without its parameters and definitions.
   *
   * @param text as {@link DeriveParser} reads it
   * @param reads the variables and maps that it names
   */
  record Expanded(DeriveTable table, String text, Set<String> reads) {}

  static DeriveTable read(String name, Object value) throws SuiteError {
    String place = KEY + "." + name + ": ";
    if (!(value instanceof Table table)) {
      throw new SuiteError(
          place + "write [derive.NAME], and under it init and step, or init, put and remove");
    }
    Map<String, Object> keys = new TreeMap<>(table.entries());
    Object initial = keys.remove("init");
    String key = null;
    if (initial instanceof Table sample && sample.entries().size() == 1) {
      key = sample.entries().keySet().iterator().next();
      initial = sample.entries().get(key);
    }
    if (!(initial instanceof Long || initial instanceof Boolean || initial instanceof String)) {
      throw new SuiteError(
          place
              + "init is an integer, a boolean or a string; or for a map a sample with one key, as"
              + " in { t0 = 0 }");
    }
    List<String> allowed = key == null ? List.of("step") : List.of("put", "remove");
    SortedMap<String, String> rules = new TreeMap<>();
    for (Map.Entry<String, Object> rule : keys.entrySet()) {
      if (!allowed.contains(rule.getKey())) {
        throw new SuiteError(
            place
                + "unknown key %s; a plain variable has init and step, and a map has init, put and remove"
                    .formatted(Json.quote(rule.getKey())));
      }
      if (!(rule.getValue() instanceof String text)) {
        throw new SuiteError(place + rule.getKey() + " is an expression in quotes");
      }
      rules.put(rule.getKey(), text);
    }
    if (rules.isEmpty()) {
      throw new SuiteError(place + "has no " + String.join(" and no ", allowed));
    }
    return new DeriveTable(name, key, initial, rules);
  }

  /** By name, in the suite's order. */
  static Map<String, Expanded> expandAll(List<DeriveTable> all, Definitions definitions)
      throws SuiteError {
    Set<String> later = new HashSet<>();
    for (DeriveTable table : all) {
      if (!later.add(table.name)) {
        throw new SuiteError(
            "derive.%s is declared twice; all the files share derived variables"
                .formatted(table.name));
      }
    }
    Map<String, Expanded> expanded = new LinkedHashMap<>();
    long length = 0;
    for (DeriveTable table : all) {
      expanded.put(table.name, table.expanded(definitions, later));
      later.remove(table.name);
      length += expanded.get(table.name).text.length();
      if (length > Suite.MAX_LENGTH) {
        throw new SuiteError(
            "the derived variables expand to more than " + Suite.MAX_LENGTH + " characters");
      }
    }
    return expanded;
  }

  private Expanded expanded(Definitions definitions, Set<String> later) throws SuiteError {
    String sample = key == null ? "" : UnsetType.ofKey(key) == ValueType.INTEGER ? "0: " : "\"\": ";
    var text =
        new StringBuilder(
            "%s %s %s (%s%s)"
                .formatted(
                    ModelParser.KEYWORD,
                    KEY,
                    Toml.quote(name),
                    sample,
                    Definitions.literal(initial)));
    Set<String> reads = new HashSet<>();
    for (Map.Entry<String, String> rule : rules.entrySet()) {
      String written = Queries.inParentheses(rule.getValue());
      try {
        Expander.Expansion expansion =
            Expander.expandUnder(
                Map.of(DerivedVariable.EVENT, DerivedVariable.EVENT), written, definitions);
        reads.addAll(readBy(rule.getKey(), expansion, later));
        text.append(' ').append(rule.getKey()).append(' ').append(expansion.text());
      } catch (QueryError e) {
        throw SuiteError.at(KEY + "." + name + ": " + rule.getKey(), e, written);
      }
    }
    return new Expanded(this, text.toString(), Set.copyOf(reads));
  }

  private static Set<String> readBy(String key, Expander.Expansion expansion, Set<String> later) {
    try {
      var tokens = new TokenCursor(Lexer.split(expansion.text()));
      Expr rule = new DeriveParser(tokens, new OperatorParser(tokens)).rule(key);
      tokens.expect(Token.Kind.END, "an operator or the end");
      DeriveParser.requireEarlier(rule, later);
      return DerivedVariable.readBy(rule, _ -> true);
    } catch (QueryError e) {
      throw expansion.source().locate(e);
    }
  }

  /** Those that the expressions read, however indirectly, in the suite's order. */
  static List<Expanded> neededBy(List<Expr> readers, Map<String, Expanded> all) {
    Deque<String> open = new ArrayDeque<>();
    readers.forEach(it -> open.addAll(DerivedVariable.readBy(it, _ -> true)));
    Set<String> needed = new HashSet<>();
    while (!open.isEmpty()) {
      String name = open.pop();
      if (all.containsKey(name) && needed.add(name)) {
        open.addAll(all.get(name).reads);
      }
    }
    return all.values().stream().filter(it -> needed.contains(it.table.name)).toList();
  }

  String toToml() {
    String value = Definitions.literal(initial);
    var toml =
        new StringBuilder(
            "[%s.%s]\ninit = %s\n"
                .formatted(
                    KEY,
                    Toml.quote(name),
                    key == null ? value : "{ %s = %s }".formatted(Toml.quote(key), value)));
    rules.forEach(
        (rule, text) -> toml.append(rule).append(" = ").append(Toml.quote(text)).append('\n'));
    return toml.toString();
  }
}
