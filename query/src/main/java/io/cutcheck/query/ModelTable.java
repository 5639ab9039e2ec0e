package io.cutcheck.query;

import io.cutcheck.query.Definitions.Definition;
import io.cutcheck.query.Toml.Table;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/**
 * One {@code [model.NAME]} of a suite, as it was written.
 *
 * @param initial each is a Long, a Boolean or a String
 */
record ModelTable(String name, Map<String, Object> initial, List<WrittenStep> steps) {
  static final String KEY = "model";

  /**
   * @param head its name and arguments, and its condition as the body
   */
  record WrittenStep(Definition head, Map<String, String> changes) {}

  static ModelTable read(String name, Object value) throws SuiteError {
    String place = "model " + name;
    require(Lexer.isName(name), place, "this is not a name that a query could use");
    Map<String, Object> keys =
        new LinkedHashMap<>(
            entries(value, place, "write [model.NAME], and under it init and the steps"));
    String advice =
        "init gives each variable an integer, a boolean or a string, as in { holder = \"\" }";
    Map<String, Object> initial = entries(keys.remove("init"), place, advice);
    for (Map.Entry<String, Object> variable : initial.entrySet()) {
      Object first = variable.getValue();
      require(
          first instanceof Long || first instanceof Boolean || first instanceof String,
          place,
          advice);
      require(
          Lexer.isName(variable.getKey()) && !List.of("true", "false").contains(variable.getKey()),
          place,
          Json.quote(variable.getKey()) + " is not a name that an expression could use");
    }
    List<WrittenStep> steps = new ArrayList<>();
    for (Map.Entry<String, Object> entry : keys.entrySet()) {
      WrittenStep step =
          step(place + ": " + entry.getKey(), entry.getKey(), entry.getValue(), initial);
      require(
          steps.stream().noneMatch(it -> it.head.name().equals(step.head.name())),
          place,
          "two steps are named " + Json.quote(step.head.name()));
      steps.add(step);
    }
    require(
        !steps.isEmpty(),
        place,
        "it has no step; write one as \"flip()\" = { set = { up = 'not up' } }");
    return new ModelTable(name, initial, List.copyOf(steps));
  }

  private static WrittenStep step(
      String place, String title, Object value, Map<String, Object> initial) throws SuiteError {
    String advice =
        "write a step as \"take(who)\" = { if = 'holder == \"\"', set = { holder = 'who' } }";
    Map<String, Object> keys = entries(value, place, advice);
    require(
        List.of("if", "set").containsAll(keys.keySet()),
        place,
        "it may have only if and set; " + advice);
    require(keys.getOrDefault("if", "") instanceof String, place, "if is an expression in quotes");
    Definition head;
    try {
      head = Definition.parse(title, (String) keys.getOrDefault("if", "true"));
    } catch (SuiteError e) {
      throw new SuiteError(
          place + ": " + e.getMessage().replaceFirst("^(define|the definition of .*?\\)): ", ""));
    }
    require(
        head.isCall(), place, "a step has parentheses, even without arguments, as in \"flip()\"");
    require(
        head.arguments().stream().noneMatch(initial::containsKey),
        place,
        "an argument is named like a variable; rename one");
    Map<String, String> changes = new LinkedHashMap<>();
    for (Map.Entry<String, Object> change :
        entries(keys.getOrDefault("set", new Table(Map.of())), place, advice).entrySet()) {
      String variable = change.getKey();
      require(
          initial.containsKey(variable),
          place,
          "init has no variable "
              + Json.quote(variable)
              + SpellingHint.among(variable, initial.keySet()));
      require(
          change.getValue() instanceof String,
          place,
          "the new value of %s is an expression in quotes, as in '0'".formatted(variable));
      changes.put(variable, (String) change.getValue());
    }
    return new WrittenStep(head, changes);
  }

  /** As {@link ModelParser} reads it, without the parameters and definitions. */
  String expanded(Definitions definitions) throws SuiteError {
    List<String> all = new ArrayList<>(initial.keySet());
    steps.forEach(step -> all.addAll(step.head.arguments()));
    StringBuilder text = new StringBuilder(ModelParser.KEYWORD + " " + name);
    text.append(
        initial.entrySet().stream()
            .map(it -> spelling(it.getKey(), all) + ": " + Definitions.literal(it.getValue()))
            .collect(Collectors.joining(", ", "(", ")")));
    for (WrittenStep step : steps) {
      List<String> arguments = Lists.map(step.head.arguments(), it -> spelling(it, all));
      Map<String, String> bound = new LinkedHashMap<>();
      Lists.concat(List.copyOf(initial.keySet()), step.head.arguments())
          .forEach(it -> bound.put(it, spelling(it, all)));
      List<String> changes = new ArrayList<>();
      for (Map.Entry<String, String> change : step.changes.entrySet()) {
        changes.add(
            bound.get(change.getKey())
                + ": "
                + expand(change.getValue(), step, bound, definitions));
      }
      text.append(
          ",\n  %s(%s) if (%s) set(%s)"
              .formatted(
                  step.head.name(),
                  String.join(", ", arguments),
                  expand(step.head.text(), step, bound, definitions),
                  String.join(", ", changes)));
      require(
          text.length() <= Queries.MAX_LENGTH,
          "model " + name,
          "it expands to more than " + Queries.MAX_LENGTH + " characters");
    }
    return text.toString();
  }

  /** A name that is built in, such as {@code count}, gets a spelling that no other has. */
  private static String spelling(String name, List<String> all) {
    String spelling = name;
    while (Expander.isBuiltIn(spelling) || !spelling.equals(name) && all.contains(spelling)) {
      spelling += "_";
    }
    return spelling;
  }

  private String expand(
      String written, WrittenStep step, Map<String, String> bound, Definitions definitions)
      throws SuiteError {
    try {
      Expander.Expansion expansion = Expander.expandUnder(bound, written, definitions);
      try {
        TokenCursor tokens = new TokenCursor(Lexer.split(expansion.text()));
        ModelParser parser = new ModelParser(tokens, new OperatorParser(tokens));
        bound.values().forEach(parser::bind);
        parser.expression();
        tokens.expect(Token.Kind.END, "an operator or the end");
        return expansion.text();
      } catch (QueryError e) {
        throw expansion.source().locate(e);
      }
    } catch (QueryError e) {
      throw SuiteError.at("model " + name + ": " + step.head.title(), e, written);
    }
  }

  String toToml() {
    StringBuilder toml = new StringBuilder("[%s.%s]\n".formatted(KEY, Toml.quote(name)));
    toml.append("init = ").append(inline(initial)).append('\n');
    for (WrittenStep step : steps) {
      toml.append(
          "%s = { if = %s, set = %s }\n"
              .formatted(
                  Toml.quote(step.head.title()),
                  Toml.quote(step.head.text()),
                  inline(step.changes)));
    }
    return toml.toString();
  }

  private static String inline(Map<String, ?> values) {
    return values.entrySet().stream()
        .map(it -> Toml.quote(it.getKey()) + " = " + Definitions.literal(it.getValue()))
        .collect(Collectors.joining(", ", "{ ", " }"));
  }

  private static Map<String, Object> entries(Object value, String place, String advice)
      throws SuiteError {
    require(value instanceof Table, place, advice);
    return ((Table) value).entries();
  }

  private static void require(boolean condition, String place, String message) throws SuiteError {
    if (!condition) {
      throw new SuiteError(place + ": " + message);
    }
  }
}
