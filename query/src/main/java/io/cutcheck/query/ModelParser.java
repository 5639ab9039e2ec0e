package io.cutcheck.query;

import io.cutcheck.query.Token.Kind;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Parses a model as it stands after an expanded query, which therefore needs no suite:
 *
 * <pre>where lock(holder: ""), acquire(who) if (holder == "") set(holder: who)</pre>
 */
record ModelParser(TokenCursor tokens, OperatorParser operators) {
  static final String KEYWORD = "where";

  /** The keyword has been passed. */
  Model model() {
    String name = tokens.expect(Kind.NAME, "the name of a model").text();
    Map<String, Expr> initial = assignments();
    List<String> variables = List.copyOf(initial.keySet());
    variables.forEach(this::bind);
    List<Model.Step> steps = new ArrayList<>();
    while (tokens.accept(",")) {
      steps.add(step(name, variables));
    }
    variables.forEach(_ -> operators.references().leave());
    return new Model(name, variables, List.copyOf(initial.values()), List.copyOf(steps));
  }

  private Model.Step step(String model, List<String> variables) {
    Token name = tokens.expect(Kind.NAME, "the name of a step");
    List<String> arguments = new ArrayList<>();
    tokens.expect("(");
    while (!tokens.accept(")")) {
      arguments.add(tokens.expect(Kind.NAME, "the name of an argument").text());
      tokens.accept(",");
    }
    arguments.forEach(this::bind);
    tokens.expect("if");
    tokens.expect("(");
    Expr condition = expression();
    tokens.expect(")");
    tokens.expect("set");
    Map<String, Expr> changes = assignments();
    if (!variables.containsAll(changes.keySet())) {
      throw name.error("this step sets a variable that the model lacks");
    }
    arguments.forEach(_ -> operators.references().leave());
    return new Model.Step(model + "." + name.text(), List.copyOf(arguments), condition, changes);
  }

  private Map<String, Expr> assignments() {
    Map<String, Expr> values = new LinkedHashMap<>();
    tokens.expect("(");
    while (!tokens.accept(")")) {
      String variable = tokens.expect(Kind.NAME, "the name of a variable").text();
      tokens.expect(":");
      values.put(variable, expression());
      tokens.accept(",");
    }
    return Collections.unmodifiableMap(values);
  }

  /** Like a key, such a name is a plain value. */
  void bind(String name) {
    operators.references().enter(new Expr.Domain.AllKeys(name, name, tokens.peek().span()));
  }

  /** One of a model's expressions. */
  Expr expression() {
    Expr expr = operators.expression();
    Queries.requireSmall(expr, tokens);
    for (Expr part : expr.descendants().toList()) {
      if (!isPlain(part) || operators.marks().timed().contains(part.span())) {
        throw new QueryError(
            "a model reads only its own variables, a step's arguments and the suite's parameters;"
                + " pass this as an argument",
            part.span());
      }
    }
    return expr;
  }

  private static boolean isPlain(Expr part) {
    return switch (part) {
      case Expr.IntegerLiteral _, Expr.BooleanLiteral _, Expr.StringLiteral _, Expr.KeyName _ ->
          true;
      case Expr.Not _, Expr.And _, Expr.Or _, Expr.Conditional _ -> true;
      case Expr.Comparison _, Expr.InList _ -> true;
      case Expr.Arithmetic _, Expr.Negate _, Expr.Abs _, Expr.Extreme _ -> true;
      default -> false;
    };
  }
}
