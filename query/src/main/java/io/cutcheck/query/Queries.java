package io.cutcheck.query;

import java.util.List;
import java.util.stream.Stream;

/** Turns the text of a query into its syntax tree. */
public final class Queries {
  /** The longest query, in characters. */
  public static final int MAX_LENGTH = 1 << 18;

  /** The greatest height of a syntax tree, so that any code may walk one by recursion. */
  public static final int MAX_DEPTH = 200;

  /** A {@code default=} doubles its generator's filters, and those may have one again. */
  private static final int MOST_PARTS_A_TOKEN = 8;

  static final List<String> FIRST_WORDS = Stream.of(Modality.values()).map(Modality::word).toList();
  static final String TOO_DEEP = "the query nests more than " + MAX_DEPTH + " deep";

  private Queries() {}

  /**
   * Parses a query. Every name in the result is bound, to the right kind of thing; types depend on
   * the run, and are left to {@code Fit}.
   *
   * @throws QueryError if the text is not a query
   */
  public static Query parse(String text) {
    return parse(text, Definitions.NONE);
  }

  /** Errors point into the text as it is written. */
  static Query parse(String written, Definitions definitions) {
    return parse(written, definitions, List.of());
  }

  /**
   * A generator for {@code select}, with the definitions of another query's suite. As a query it is
   * the {@code any} of a {@link Tabular.Row} with its values.
   *
   * @throws QueryError if it is none. That points into {@link #inParentheses} of the text
   */
  public static Query selection(String generator, Query beside) {
    return parse(inParentheses(generator), beside.source().definitions(), List.of(), true);
  }

  /** The text may end in a comment. */
  public static String inParentheses(String text) {
    return "(" + text.strip() + (text.contains("#") ? "\n)" : ")");
  }

  /** It gets the derived variables that it reads, and those that the other expressions do. */
  static Query parse(String written, Definitions definitions, List<Expr> others) {
    return parse(written, definitions, others, false);
  }

  private static Query parse(
      String written, Definitions definitions, List<Expr> others, boolean isSelection) {
    Query bare = parseWith(written, definitions, List.of(), isSelection);
    List<DeriveTable.Expanded> derived =
        definitions.derived().isEmpty()
            ? List.of()
            : DeriveTable.neededBy(
                Lists.concat(List.of(bare.predicate()), others), definitions.derived());
    return derived.isEmpty() ? bare : parseWith(written, definitions, derived, isSelection);
  }

  private static Query parseWith(
      String written,
      Definitions definitions,
      List<DeriveTable.Expanded> derived,
      boolean isSelection) {
    if (written.length() > MAX_LENGTH) {
      throw tooLong();
    }
    if (!isSelection && !definitions.isEmpty()) {
      modality(new TokenCursor(Lexer.split(written)));
    }
    Expander.Expansion expansion = Expander.expand(written, definitions, derived);
    try {
      TokenCursor tokens = new TokenCursor(Lexer.split(expansion.text()));
      Modality modality = isSelection ? Modality.POSSIBLY : modality(tokens);
      OperatorParser parser = new OperatorParser(tokens);
      Expr predicate =
          isSelection
              ? selection(parser)
              : tokens.position() == 0
                  ? parser.tabular().forEach()
                  : modality.isMeasured()
                      ? parser.expression()
                      : parser.tabular().notLinearizable().orElseGet(parser::expression);
      String rest =
          expansion
              .text()
              .substring(
                  tokens.peek().kind() == Token.Kind.END
                      ? expansion.text().length()
                      : tokens.peek().span().start());
      List<DerivedVariable> variables = DeriveParser.all(tokens);
      if (tokens.peek().kind() != Token.Kind.END) {
        throw tokens.unexpected("an operator or the end of the query");
      }
      requireSmall(predicate, tokens);
      if (predicate instanceof Tabular.NotLinearizable form) {
        TabularParser.requireKnownSteps(form);
      }
      var contradictions = new SelfContradictions(predicate, expansion.source());
      return new Query(
          expansion.text(),
          modality,
          predicate,
          expansion.source(),
          contradictions,
          parser
              .marks()
              .with(
                  Additions.of(
                      isSelection ? Modality.FINALLY : modality, predicate, variables, rest)),
          new PreparedForms(expansion.text()));
    } catch (QueryError e) {
      throw expansion.source().locate(e);
    }
  }

  private static Expr selection(OperatorParser parser) {
    Expr generator =
        parser.tabular().generatorOfValues("a generator, as in (name(p), p.term) for p in procs");
    if (generator.descendants().filter(Tabular.Graph.class::isInstance).findFirst().orElse(null)
        instanceof Expr graph) {
      throw new QueryError(
          "select can't evaluate cycle() or reaches(); select the edges, or ask \"possibly ended"
              + " and ...\"",
          graph.span());
    }
    return generator;
  }

  /** Whether there are parameters and definitions with which a query expands to this text. */
  public static boolean mayExpandTo(String written, String expanded) {
    try {
      return written.equals(expanded) || Expander.mayExpandTo(written, expanded);
    } catch (QueryError _) {
      return false;
    }
  }

  /** Passes the first word, unless that is the {@code for} of a {@code definitely}. */
  static Modality modality(TokenCursor tokens) {
    if (tokens.peek().is("for")) {
      return Modality.DEFINITELY;
    }
    for (Modality modality : Modality.values()) {
      if (tokens.accept(modality.word())) {
        return modality;
      }
    }
    throw new QueryError(
        "a query starts with \"possibly\" or \"definitely\", or with \"highest\", \"lowest\" or"
            + " \"finally\"",
        tokens.peek().span());
  }

  static boolean startsQuery(Token token) {
    return FIRST_WORDS.stream().anyMatch(token::is);
  }

  static void requireSmall(Expr expr, TokenCursor tokens) {
    requireSmall(expr, 0, (long) MOST_PARTS_A_TOKEN * tokens.end());
  }

  /**
   * Each clause of an aggregate counts as a level, since it is a loop of its own. Returns how many
   * of the allowed parts are left.
   */
  private static long requireSmall(Expr expr, int depth, long parts) {
    int inside = depth + (expr instanceof Expr.Aggregate loops ? loops.clauses().size() : 1);
    if (inside > MAX_DEPTH) {
      throw tooDeep(expr.span());
    } else if (parts == 0) {
      throw new QueryError(
          "default= is nested too deep in the filters of other generators that have one",
          expr.span());
    }
    long left = parts - 1;
    for (Expr child : expr.children()) {
      left = requireSmall(child, inside, left);
    }
    return left;
  }

  static QueryError tooLong() {
    return new QueryError(
        "the query is longer than " + MAX_LENGTH + " characters",
        new Span(MAX_LENGTH, MAX_LENGTH + 1));
  }

  static QueryError tooDeep(Span span) {
    return new QueryError(TOO_DEEP, span);
  }
}
