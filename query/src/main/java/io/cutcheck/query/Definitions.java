package io.cutcheck.query;

import io.cutcheck.query.Token.Kind;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * The parameters, definitions, derived variables and models of a suite, which all of its files
 * share.
 *
 * @param parameters each is a Long, a Boolean, a String, or a list of one of those
 * @param expandedModels by name, what follows an expanded query that names the model
 * @param traced whether each token keeps the uses that led to it, of which there may be only so
 *     many; if not, it keeps only the one in its query
 */
record Definitions(
    Map<String, Object> parameters,
    Map<String, Definition> definitions,
    Map<String, ModelTable> models,
    Map<String, String> expandedModels,
    Map<String, DeriveTable.Expanded> derived,
    boolean traced) {
  static final Definitions NONE =
      new Definitions(Map.of(), Map.of(), Map.of(), Map.of(), Map.of(), true);

  /**
   * One entry of {@code [define]}.
   *
   * @param title as in the suite: "leads(p)"
   * @param isCall whether it is used with parentheses, even if they are empty
   */
  record Definition(
      String title,
      String name,
      List<String> arguments,
      boolean isCall,
      String text,
      TokenCursor body) {
    static Definition parse(String title, String text) throws SuiteError {
      List<String> names = new ArrayList<>();
      boolean isCall;
      try {
        TokenCursor head = new TokenCursor(Lexer.split(title));
        names.add(head.expect(Kind.NAME, "a name").text());
        isCall = head.accept("(");
        while (isCall && !head.accept(")")) {
          Token argument = head.expect(Kind.NAME, "the name of an argument");
          if (names.lastIndexOf(argument.text()) > 0
              || argument.is("true")
              || argument.is("false")) {
            throw argument.error("give this argument a name of its own");
          }
          names.add(argument.text());
          if (!head.peek().is(")")) {
            head.expect(",");
          }
        }
        head.expect(Kind.END, "nothing more, as in \"leads(p)\"");
      } catch (QueryError e) {
        throw SuiteError.at("define", e, title);
      }
      try {
        TokenCursor body = bracketedIfGenerator(Lexer.split(text));
        requireOneExpression(body);
        return new Definition(title, names.removeFirst(), List.copyOf(names), isCall, text, body);
      } catch (QueryError e) {
        throw SuiteError.at("the definition of " + title, e, text);
      }
    }

    /** A bare generator gets brackets that have no text, since each use adds real ones. */
    private static TokenCursor bracketedIfGenerator(List<Token> tokens) {
      TokenCursor plain = new TokenCursor(tokens);
      int at = 0;
      while (at < plain.end() && !plain.at(at).is("for")) {
        at = plain.closerAt(at) + 1;
      }
      if (at == plain.end()) {
        return plain;
      }
      List<Token> bracketed = new ArrayList<>(tokens);
      int start = tokens.getFirst().span().start();
      bracketed.add(plain.end(), new Token(Kind.SYMBOL, ")", tokens.getLast().span()));
      bracketed.addFirst(new Token(Kind.SYMBOL, "(", new Span(start, start)));
      return new TokenCursor(bracketed);
    }

    /**
     * Only a use says whether an argument is a value, a state or a message, and so lets the body be
     * parsed. Until then this checks that operands and operators take turns.
     */
    private static void requireOneExpression(TokenCursor body) {
      boolean afterOperand = false;
      int depth = 0;
      for (Token last = null; ; ) {
        Token token = body.peek();
        boolean opens = token.is("(") || token.is("[");
        boolean closes = token.is(")") || token.is("]");
        boolean operand = Set.of(Kind.NAME, Kind.NUMBER, Kind.STRING).contains(token.kind());
        boolean mayBeEmpty = closes && (last.is(",") || last.is("(") || last.is("["));
        if (!afterOperand
            && !(operand || opens || mayBeEmpty || token.is("-") || token.is("not"))) {
          throw body.unexpected("a value");
        }
        if (afterOperand && (operand || depth == 0 && token.is(","))) {
          throw body.unexpected("an operator");
        }
        if (token.kind() == Kind.END) {
          return;
        }
        depth += opens ? 1 : closes ? -1 : 0;
        afterOperand = operand || closes || afterOperand && token.is("not");
        last = body.next();
      }
    }
  }

  /** Checks all that can be checked of them before they are used. */
  static Definitions of(Map<String, Object> parameters, List<Definition> all, boolean traced)
      throws SuiteError {
    Map<String, Definition> byName = new LinkedHashMap<>();
    for (String name : parameters.keySet()) {
      requireOwnName("params", name);
    }
    for (Definition definition : all) {
      String name = definition.name();
      requireOwnName("define", name);
      if (parameters.containsKey(name)) {
        throw new SuiteError("define: " + Json.quote(name) + " is a parameter already");
      }
      if (byName.putIfAbsent(name, definition) != null) {
        throw new SuiteError(
            "define: " + Json.quote(name) + " is defined twice; all the files share definitions");
      }
    }
    Definitions definitions =
        new Definitions(parameters, byName, Map.of(), Map.of(), Map.of(), traced);
    Map<String, Set<String>> uses = new LinkedHashMap<>();
    for (Definition definition : all) {
      try {
        uses.put(definition.name(), Expander.definitionsUsedBy(definition, definitions));
      } catch (QueryError e) {
        throw SuiteError.at("the definition of " + definition.title(), e, definition.text());
      }
    }
    Set<String> acyclic = new HashSet<>();
    for (String name : uses.keySet()) {
      requireAcyclic(new ArrayList<>(List.of(name)), uses, acyclic);
    }
    return definitions;
  }

  Definitions withModels(List<ModelTable> all) throws SuiteError {
    Map<String, ModelTable> byName = new LinkedHashMap<>();
    Map<String, String> expanded = new LinkedHashMap<>();
    long length = 0;
    for (ModelTable model : all) {
      if (byName.put(model.name(), model) != null) {
        throw new SuiteError(
            "model %s is declared twice; all the files share models".formatted(model.name()));
      }
      expanded.put(model.name(), model.expanded(this));
      length += expanded.get(model.name()).length();
      if (length > Suite.MAX_LENGTH) {
        throw new SuiteError("the models expand to more than " + Suite.MAX_LENGTH + " characters");
      }
    }
    return new Definitions(parameters, definitions, byName, expanded, derived, traced);
  }

  Definitions withDerived(List<DeriveTable> all) throws SuiteError {
    return new Definitions(
        parameters, definitions, models, expandedModels, DeriveTable.expandAll(all, this), traced);
  }

  private static void requireOwnName(String table, String name) throws SuiteError {
    if (!Lexer.isName(name) || Expander.BUILT_IN.contains(name)) {
      throw new SuiteError(
          "%s: %s is %s; choose another name"
              .formatted(
                  table,
                  Json.quote(name),
                  Lexer.isName(name) ? "built in" : "not a name that a query could use"));
    }
  }

  private static void requireAcyclic(
      List<String> path, Map<String, Set<String>> uses, Set<String> acyclic) throws SuiteError {
    String name = path.getLast();
    if (path.indexOf(name) < path.size() - 1) {
      throw new SuiteError(
          "define: %s uses itself: %s"
              .formatted(name, String.join(" -> ", path.subList(path.indexOf(name), path.size()))));
    }
    if (path.size() > Queries.MAX_DEPTH) {
      throw new SuiteError(
          "define: %s nests more than %d deep".formatted(path.getFirst(), Queries.MAX_DEPTH));
    }
    if (!acyclic.contains(name)) {
      for (String used : uses.get(name)) {
        path.add(used);
        requireAcyclic(path, uses, acyclic);
        path.removeLast();
      }
      acyclic.add(name);
    }
  }

  boolean isEmpty() {
    return parameters.isEmpty() && definitions.isEmpty() && models.isEmpty() && derived.isEmpty();
  }

  /** A parameter's value, spelt so that both a query and TOML can read it. */
  static String literal(Object value) {
    return switch (value) {
      case String text -> Toml.quote(text);
      case List<?> list ->
          list.stream().map(Definitions::literal).collect(Collectors.joining(", ", "[", "]"));
      default -> value.toString();
    };
  }
}
