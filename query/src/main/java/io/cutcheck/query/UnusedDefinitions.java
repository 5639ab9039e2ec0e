package io.cutcheck.query;

import io.cutcheck.query.Definitions.Definition;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;

/**
 * Finds the syntax errors in the definitions that no question uses. Only a use says what an
 * argument is, so each may be anything wherever it stands. A body must be one of the things that
 * can stand in parentheses.
 */
final class UnusedDefinitions {
  /** One of those things: the text that a use has around it, and the rule that reads the whole. */
  private record Form(String before, String after, Consumer<OperatorParser> rule) {}

  private static final List<Form> FORMS =
      List.of(
          new Form("", "", OperatorParser::expression),
          new Form("", "", parser -> parser.references().anyReference()),
          new Form("1 in ", "", OperatorParser::expression),
          new Form("any(true for _ in ", ")", OperatorParser::expression),
          new Form("any(true for _, __ in ", ")", OperatorParser::expression),
          new Form("any(", ")", OperatorParser::expression),
          new Form("cycle(", ")", OperatorParser::expression),
          new Form("distinct(", ")", OperatorParser::expression),
          new Form("distinct(", " for _ in procs)", OperatorParser::expression),
          new Form("cycle(", " for _ in procs)", OperatorParser::expression),
          new Form("reaches(", ", 0, ((0, 0) for _ in procs))", OperatorParser::expression),
          new Form("", "", UnusedDefinitions::wholeQuery),
          new Form("not ", "", UnusedDefinitions::wholeQuery),
          new Form("not linearizable(", ")", UnusedDefinitions::wholeQuery),
          new Form("not linearizable(", " for _ in procs)", UnusedDefinitions::wholeQuery));

  private UnusedDefinitions() {}

  static void requireSound(Definitions definitions, List<Question> questions) throws SuiteError {
    Set<String> parsed = new HashSet<>();
    questions.forEach(question -> parsed.addAll(question.query().source().used()));
    long expanded = 0;
    // Most use earlier ones, which are then parsed with them.
    for (Definition definition : List.copyOf(definitions.definitions().values()).reversed()) {
      if (parsed.add(definition.name())) {
        try {
          Expander.Body body = Expander.expand(definition, definitions);
          requireSomeForm(body);
          parsed.addAll(body.source().used());
          expanded += body.text().length() + body.source().parts();
        } catch (QueryError e) {
          throw SuiteError.at("the definition of " + definition.title(), e, definition.text());
        }
      }
      if (expanded > Suite.MAX_LENGTH) {
        throw new SuiteError(
            "the definitions that no question uses expand to more than %d characters and tokens; remove some"
                .formatted(Suite.MAX_LENGTH));
      }
    }
  }

  private static void wholeQuery(OperatorParser parser) {
    parser.tabular().notLinearizable().orElseGet(parser::expression);
  }

  /** The error is that of the form in which it gets furthest. */
  private static void requireSomeForm(Expander.Body body) {
    QueryError best = null;
    int furthest = -1;
    for (Form form : FORMS) {
      int shift = form.before().length() + 1;
      TokenCursor tokens = null;
      try {
        tokens =
            new TokenCursor(Lexer.split(form.before() + "(" + body.text() + "\n)" + form.after()));
        body.arguments().forEach(tokens::takeForUnknown);
        form.rule().accept(new OperatorParser(tokens));
        tokens.expect(Token.Kind.END, "nothing more");
        return;
      } catch (QueryError e) {
        int reached = tokens == null ? 0 : tokens.peek().span().start() - shift;
        if (best == null || reached > furthest) {
          furthest = reached;
          int start = Math.max(0, e.span().start() - shift);
          best =
              new QueryError(
                  e.getMessage(), new Span(start, Math.max(start + 1, e.span().end() - shift)));
        }
      }
    }
    throw body.source().locate(best);
  }
}
