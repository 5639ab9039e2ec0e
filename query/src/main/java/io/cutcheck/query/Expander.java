package io.cutcheck.query;

import io.cutcheck.query.Definitions.Definition;
import io.cutcheck.query.SourceMap.Frame;
import io.cutcheck.query.SourceMap.Origin;
import io.cutcheck.query.SourceMap.Place;
import io.cutcheck.query.Token.Kind;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Writes a query out without its parameters and definitions. It works on tokens, so that a
 * parameter may stand wherever a literal may, and nothing after it needs to know of either.
 *
 * <p>The expansion is hygienic (Kohlbecker et al. 1986): each name is looked up where it was
 * written, and a bound name gets a new spelling if it would hide another.
 */
final class Expander {
  static final Set<String> BUILT_IN =
      Stream.of(
              AtomParser.FUNCTIONS,
              DomainParser.DOMAINS,
              List.of("true", "false", "ended"),
              Queries.FIRST_WORDS)
          .flatMap(List::stream)
          .collect(Collectors.toUnmodifiableSet());

  /** The built-in names that a suite's own definitions and parameters hide. */
  private static final List<String> HIDEABLE =
      Lists.concat(
          Lists.concat(TabularParser.NAMES, Mail.NAMES),
          List.of(QueryMarks.TIMED, AtomParser.STAMPED));

  /** Brackets and uses together. The parser has a lower limit for the brackets alone. */
  private static final int MOST_NESTING = 3 * Queries.MAX_DEPTH;

  /** The tokens at the positions from one up to another, with what their names mean. */
  private record Stretch(TokenCursor tokens, int from, int to, Frame frame, Scope scope) {
    Stretch part(int newFrom, int newTo, Scope newScope) {
      return new Stretch(tokens, newFrom, newTo, frame, newScope);
    }

    Place place(int first, int last) {
      return new Place(frame, tokens.at(first).span().through(tokens.at(last).span()));
    }

    /** The position after this token, or after the whole bracket that it opens. */
    int after(int position) {
      return tokens.closerAt(position) + 1;
    }
  }

  /** A name that is bound, and so has a spelling, or that stands for an argument. Null is empty. */
  private record Scope(String name, String spelling, Stretch argument, Scope outer) {
    static Scope find(Scope scope, String name) {
      Scope at = scope;
      while (at != null && !at.name.equals(name)) {
        at = at.outer;
      }
      return at;
    }
  }

  /** Stands in an outline for a parameter or a definition. No query can contain this keyword. */
  private static final String HOLE = "pass";

  /** Null while an outline is written. */
  private final Definitions definitions;

  /** Whether the bodies of definitions are written out, or only their arguments. */
  private final boolean deep;

  private final StringBuilder text = new StringBuilder();
  private final List<Origin> origins = new ArrayList<>();
  private final Set<String> used = new LinkedHashSet<>();

  /** For each model of the suite that is named, the first place. */
  private final Map<String, Place> models = new LinkedHashMap<>();

  /** The spellings of the names that the aggregates around the end of the text bind. */
  private final Set<String> spellings = new HashSet<>();

  /** Those of {@link #HIDEABLE} that no parameter or definition hides. */
  private List<String> visible;

  private int nesting;
  private int uses;

  private Expander(Definitions definitions, boolean deep) {
    this.definitions = definitions;
    this.deep = deep;
    this.visible =
        HIDEABLE.stream()
            .filter(
                it ->
                    definitions == null
                        || !definitions.parameters().containsKey(it)
                            && !definitions.definitions().containsKey(it))
            .toList();
  }

  /** The text of a query once it is expanded, and the way back. */
  record Expansion(String text, SourceMap source) {}

  /** The same for a definition. */
  record Body(String text, SourceMap source, Set<String> arguments) {}

  /** These derived variables follow the query. */
  static Expansion expand(
      String query, Definitions definitions, List<DeriveTable.Expanded> derived) {
    Expander expander = new Expander(definitions, true);
    Frame frame = new Frame(query, new Span(0, query.length()), null, null, null);
    if (!definitions.isEmpty()) {
      TokenCursor tokens = new TokenCursor(Lexer.split(query));

      expander.writeQuery(new Stretch(tokens, 0, tokens.end(), frame, null));
      expander.models.forEach(
          (name, use) -> expander.append("\n" + definitions.expandedModels().get(name), use));
      derived.forEach(
          it -> expander.writeDerived(it, new Stretch(tokens, 0, tokens.end(), frame, null)));
    }
    return expander.used.isEmpty() && expander.models.isEmpty() && derived.isEmpty()
        ? new Expansion(query, new SourceMap(frame, definitions, List.of(), 0, Set.of()))
        : new Expansion(
            expander.text.toString(),
            new SourceMap(frame, definitions, expander.origins, expander.uses, expander.used));
  }

  /** An expression in which these names are bound, as an expanded query spells them. */
  static Expansion expandUnder(List<String> bound, String expression, Definitions definitions) {
    Expander expander = new Expander(definitions, true);
    Map<String, String> spelt = new LinkedHashMap<>();
    for (String spelling : bound) {
      String stem = spelling.replaceFirst("_[0-9]+$", "");
      spelt.put(expander.isReserved(stem) ? stem : spelling, spelling);
    }
    expander.spellings.addAll(bound);
    return expandUnder(spelt, expression, definitions, expander);
  }

  /** An expression in which these names are bound, each with the spelling that it is to get. */
  static Expansion expandUnder(
      Map<String, String> bound, String expression, Definitions definitions) {
    Expander expander = new Expander(definitions, true);
    expander.spellings.addAll(bound.values());
    return expandUnder(bound, expression, definitions, expander);
  }

  /** Whether it has a meaning of its own, if only where nothing hides that. */
  static boolean isBuiltIn(String name) {
    return BUILT_IN.contains(name) || HIDEABLE.contains(name);
  }

  private static Expansion expandUnder(
      Map<String, String> bound, String expression, Definitions definitions, Expander expander) {
    Scope scope = null;
    for (Map.Entry<String, String> name : bound.entrySet()) {
      scope = new Scope(name.getKey(), name.getValue(), null, scope);
    }
    Frame frame = new Frame(expression, new Span(0, expression.length()), null, null, null);
    TokenCursor tokens = new TokenCursor(Lexer.split(expression));
    expander.write(new Stretch(tokens, 0, tokens.end(), frame, scope));
    var source = new SourceMap(frame, definitions, expander.origins, expander.uses, expander.used);
    return new Expansion(expander.text.toString(), source);
  }

  /**
   * Whether some parameters and definitions make one text of the other. Each use of one becomes a
   * single token or a single bracket, and all else stays.
   */
  static boolean mayExpandTo(String query, String expanded) {
    // The suite may have hidden any of these names, or left it its own meaning.
    List<String> names = HIDEABLE.stream().filter(query::contains).toList();
    return IntStream.range(0, 1 << names.size())
        .anyMatch(
            subset ->
                mayExpandTo(
                    query,
                    expanded,
                    names.stream().filter(it -> (subset >> names.indexOf(it) & 1) == 0).toList()));
  }

  private static boolean mayExpandTo(String query, String expanded, List<String> visible) {
    Expander expander = new Expander(null, false);
    expander.visible = visible;
    TokenCursor written = new TokenCursor(Lexer.split(query));
    Frame frame = new Frame(query, new Span(0, query.length()), null, null, null);
    expander.writeQuery(new Stretch(written, 0, written.end(), frame, null));
    TokenCursor actual = new TokenCursor(Lexer.split(expanded));
    int at = 0;
    for (Token token : Lexer.split(expander.text.toString())) {
      Token other = actual.at(at);
      if (token.is(HOLE) && at < actual.end()) {
        at = actual.closerAt(at);
      } else if (token.kind() == Kind.END && other.is(ModelParser.KEYWORD)) {
        return true;
      } else if (token.kind() != other.kind() || !token.text().equals(other.text())) {
        return false;
      }
      at++;
    }
    return true;
  }

  /** Checks the names in a definition's body. Errors point into that body. */
  static Set<String> definitionsUsedBy(Definition definition, Definitions definitions) {
    Expander expander = new Expander(definitions, false);
    Scope scope = null;
    for (String argument : definition.arguments()) {
      scope = new Scope(argument, argument, null, scope);
    }
    Frame frame = new Frame(definition.text(), null, null, null, null);
    expander.write(new Stretch(definition.body(), 0, definition.body().end(), frame, scope));
    expander.used.retainAll(definitions.definitions().keySet());
    return expander.used;
  }

  /**
   * A definition's body with all that it uses written out. Its arguments keep their names, or get
   * others if those are built in.
   */
  static Body expand(Definition definition, Definitions definitions) {
    Expander expander = new Expander(definitions, true);
    Scope scope = null;
    for (String argument : definition.arguments()) {
      scope = new Scope(argument, expander.spell(argument), null, scope);
    }
    Set<String> arguments = Set.copyOf(expander.spellings);
    Frame frame = new Frame(definition.text(), null, null, null, null);
    expander.write(new Stretch(definition.body(), 0, definition.body().end(), frame, scope));
    var source = new SourceMap(frame, definitions, expander.origins, expander.uses, expander.used);
    return new Body(expander.text.toString(), source, arguments);
  }

  /**
   * It counts as a definition that is used where the query names it, or else by the whole query.
   */
  private void writeDerived(DeriveTable.Expanded derived, Stretch query) {
    String name = derived.table().name();
    Place use =
        IntStream.range(0, query.to)
            .filter(at -> query.tokens.at(at).text().equals(name))
            .mapToObj(at -> query.place(at, at))
            .findFirst()
            .orElse(query.place(0, query.to - 1));
    var tokens = new TokenCursor(Lexer.split(derived.text()));
    var frame =
        new Frame(
            derived.text(),
            new Span(0, derived.text().length()),
            use,
            DeriveTable.KEY + "." + name,
            null);
    var whole = new Stretch(tokens, 0, tokens.end(), frame, null);
    text.append('\n');
    for (int at = 0; at < tokens.end(); at++) {
      writeGap(whole, at);
      copy(whole, at);
    }
  }

  /** All that follows the colon sees the names of a leading {@code for}. */
  private void writeQuery(Stretch query) {
    if (!query.tokens.at(0).is("for")) {
      write(query);
      return;
    }
    int colon = next(query.part(0, query.to + 1, null), 0, ":", ":");
    Scope bound = writeClauses(query.part(0, colon + 1, null), 0, new HashMap<>());
    writeAfterGap(query.part(colon, query.to, bound));
  }

  private void write(Stretch stretch) {
    if (++nesting > MOST_NESTING) {
      throw error(stretch, stretch.from, Queries.TOO_DEEP);
    }
    TokenCursor tokens = stretch.tokens;
    for (int at = stretch.from; at < stretch.to; ) {
      if (at > stretch.from) {
        writeGap(stretch, at);
      }
      if (tokens.at(at).kind() == Kind.NAME
          && (at == 0 || !tokens.at(at - 1).is("."))
          && !tokens.at(at + 1).is("=")) {
        at = writeName(stretch, at);
      } else if (tokens.closerAt(at) > at) {
        writeBracket(stretch.part(at, stretch.after(at), stretch.scope));
        at = stretch.after(at);
      } else {
        copy(stretch, at++);
      }
    }
    nesting--;
  }

  /** Returns the position after the name, and after its arguments if it is a definition's. */
  private int writeName(Stretch stretch, int at) {
    String name = stretch.tokens.at(at).text();
    boolean called = stretch.tokens.at(at + 1).is("(");
    Scope bound = Scope.find(stretch.scope, name);
    Place use = stretch.place(at, at);
    if (bound == null && stretch.tokens.atStepOfModel(at)) {
      if (definitions != null && definitions.models().containsKey(name)) {
        models.putIfAbsent(name, use);
      }
      append(name, use);
    } else if (called && ReferenceParser.NEVER_HIDDEN.contains(name)
        || bound == null && BUILT_IN.contains(name)
        || isVisible(name, called, bound)
        || bound != null && bound.argument == null && isNeverHiddenDomain(stretch.tokens, at)) {
      append(name, use);
    } else if (bound != null && bound.argument == null) {
      append(bound.spelling, use);
    } else if (bound != null) {
      Stretch given = bound.argument;
      Span whole = given.place(given.from, given.to - 1).span();
      Frame frame = new Frame(given.frame.text(), whole, use, null, given.frame);
      writeInParentheses(new Stretch(given.tokens, given.from, given.to, frame, given.scope));
    } else if (definitions == null) {
      append(" " + HOLE + " ", use);
      return called ? stretch.after(at + 1) : at + 1;
    } else if (definitions.parameters().containsKey(name)) {
      used.add(name);
      String literal = deep ? Definitions.literal(definitions.parameters().get(name)) : name;
      append(literal.startsWith("-") ? "(" + literal + ")" : literal, use);
    } else if (definitions.definitions().containsKey(name)) {
      used.add(name);
      return writeDefinition(definitions.definitions().get(name), stretch, at);
    } else {
      throw error(stretch, at, unknown(name, called));
    }
    return at + 1;
  }

  /** A bound name hides the value {@code timed}, but no function. An argument hides both. */
  private boolean isVisible(String name, boolean called, Scope bound) {
    return visible.contains(name)
        && (name.equals(QueryMarks.TIMED)
            ? !called && bound == null
            : called && (bound == null || bound.argument == null));
  }

  /** As in 1.0, "for procs in procs for q in procs" ranges over the processes twice. */
  private static boolean isNeverHiddenDomain(TokenCursor tokens, int at) {
    if (!tokens.at(at).is("procs") && !tokens.at(at).is("inflight")) {
      return false;
    }
    int before = at - 1;
    while (before > 0 && (tokens.at(before).is("(") || tokens.at(before).is("pairs"))) {
      before--;
    }
    int after = at + 1;
    while (tokens.at(after).is(")")) {
      after++;
    }
    return before >= 0
        && tokens.at(before).is("in")
        && !tokens.at(after).is(".")
        && !tokens.at(after).is("[");
  }

  private String unknown(String name, boolean called) {
    List<String> known = new ArrayList<>(definitions.definitions().keySet());
    known.addAll(called ? AtomParser.FUNCTIONS : definitions.parameters().keySet());
    known.addAll(called ? visible : List.of());
    return (called
            ? "no function or definition " + Json.quote(name)
            : Json.quote(name) + " is not bound by any \"for\", and is no parameter or definition")
        + SpellingHint.among(name, known);
  }

  private int writeDefinition(Definition definition, Stretch stretch, int at) {
    boolean called = stretch.tokens.at(at + 1).is("(");
    int end = called ? stretch.after(at + 1) : at + 1;
    List<Stretch> arguments = new ArrayList<>();
    for (int from = at + 2, to = from; from < end - 1; from = ++to) {
      while (to < end - 1 && !stretch.tokens.at(to).is(",")) {
        to = stretch.after(to);
      }
      if (to == from || stretch.tokens.forInside(at + 1) != TokenCursor.NONE) {
        throw error(stretch, from, "expected a value, a state or a message");
      }
      arguments.add(stretch.part(from, to, stretch.scope));
    }
    Place use = stretch.place(at, end - 1);
    if (called != definition.isCall() || arguments.size() != definition.arguments().size()) {
      throw SourceMap.errorAt(use, "this is defined as " + definition.title() + "; use it so");
    }
    if (!deep) {
      arguments.forEach(this::write);
      return end;
    }
    Scope scope = null;
    for (String name : definition.arguments()) {
      scope = new Scope(name, null, arguments.removeFirst(), scope);
    }
    TokenCursor body = definition.body();
    Span whole = body.at(0).span().through(body.at(body.end() - 1).span());
    Frame frame = new Frame(definition.text(), whole, use, definition.title(), null);
    writeInParentheses(new Stretch(body, 0, body.end(), frame, scope));
    return end;
  }

  private void writeInParentheses(Stretch stretch) {
    // A chain of definitions adds no characters, but each link is kept for the way back.
    if (isTraced() && ++uses > Queries.MAX_LENGTH) {
      throw SourceMap.errorAt(
          stretch.frame.use().outermost(),
          "this uses definitions and arguments more than " + Queries.MAX_LENGTH + " times");
    }
    // A word in the place of a closing bracket could run into the next: "f(x)and y".
    boolean needed = stretch.to - stretch.from > 1 || stretch.frame.use().text().endsWith(")");
    if (needed) {
      append("(", stretch.frame.use());
    }
    write(stretch);
    if (needed) {
      append(")", stretch.frame.use());
    }
  }

  /** The body of an aggregate sees all of its names, and each clause those before it. */
  private void writeBracket(Stretch bracket) {
    TokenCursor tokens = bracket.tokens;
    int closer = bracket.to - 1;
    int firstClause = next(bracket, bracket.from + 1, "for", "for");
    Map<String, String> own = new HashMap<>();
    Scope whole = bracket.scope;
    for (int at = firstClause; at < closer; at = next(bracket, at + 1, "for", "for")) {
      whole = bind(bracket.part(at + 1, next(bracket, at + 1, "in", "for"), whole), own);
    }
    copy(bracket, bracket.from);
    writeAfterGap(bracket.part(bracket.from + 1, firstClause, whole));
    writeClauses(bracket, firstClause, own);
    spellings.removeAll(own.values());
    writeAfterGap(new Stretch(tokens, closer, closer + 1, bracket.frame, null));
  }

  /** They end before the stretch's last token. Returns the scope with all their names. */
  private Scope writeClauses(Stretch bracket, int firstClause, Map<String, String> own) {
    Scope earlier = bracket.scope;
    for (int at = firstClause; at < bracket.to - 1; ) {
      int domain = next(bracket, at + 1, "in", "for");
      int filter = next(bracket, domain, "if", "for");
      int end = next(bracket, filter, "for", "for");
      Scope later = bind(bracket.part(at + 1, domain, earlier), own);
      writeAfterGap(bracket.part(at, domain, later));
      writeAfterGap(bracket.part(domain, filter, earlier));
      writeAfterGap(bracket.part(filter, end, later));
      earlier = later;
      at = end;
    }
    return earlier;
  }

  /** The position of the next of these keywords directly in the bracket, or else of its end. */
  private static int next(Stretch bracket, int from, String keyword, String other) {
    int at = from;
    while (at < bracket.to - 1
        && !bracket.tokens.at(at).is(keyword)
        && !bracket.tokens.at(at).is(other)) {
      at = bracket.after(at);
    }
    return at;
  }

  /** Adds the names between a "for" and its "in". {@code own} has the aggregate's spellings. */
  private Scope bind(Stretch names, Map<String, String> own) {
    Scope scope = names.scope;
    for (int at = names.from; at < names.to; at++) {
      Token name = names.tokens.at(at);
      if (name.kind() == Kind.NAME && !name.is("true") && !name.is("false")) {
        scope = new Scope(name.text(), own.computeIfAbsent(name.text(), this::spell), null, scope);
      }
      if (own.size() + spellings.size() > 2 * MOST_NESTING) {
        throw error(names, at, Queries.TOO_DEEP);
      }
    }
    return scope;
  }

  private String spell(String name) {
    String spelling = name;
    for (int suffix = 2; isReserved(spelling) || !spellings.add(spelling); suffix++) {
      spelling = name + "_" + suffix;
    }
    return spelling;
  }

  private boolean isReserved(String name) {
    return BUILT_IN.contains(name) || name.equals(QueryMarks.TIMED) && visible.contains(name);
  }

  private void writeAfterGap(Stretch stretch) {
    if (stretch.from < stretch.to) {
      writeGap(stretch, stretch.from);
      write(stretch);
    }
  }

  /** The blanks and comments before a token. */
  private void writeGap(Stretch stretch, int at) {
    int from = at == 0 ? 0 : stretch.tokens.at(at - 1).span().end();
    text.append(stretch.frame.text(), from, stretch.tokens.at(at).span().start());
  }

  private void copy(Stretch stretch, int at) {
    Place place = stretch.place(at, at);
    append(place.text(), place);
  }

  private void append(String token, Place place) {
    origins.add(new Origin(text.length(), isTraced() ? place : place.outermost()));
    text.append(token);
    if (text.length() > Queries.MAX_LENGTH) {
      throw SourceMap.errorAt(
          place.outermost(),
          "this expands to more than " + Queries.MAX_LENGTH + " characters, the most in a query");
    }
  }

  private boolean isTraced() {
    return definitions == null || definitions.traced();
  }

  private static QueryError error(Stretch stretch, int at, String message) {
    return SourceMap.errorAt(stretch.place(at, at), message);
  }
}
