package io.cutcheck.query;

import io.cutcheck.query.Expr.Operator;
import io.cutcheck.query.Token.Kind;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;

/** Parses operators by recursive descent, a method for each of Python's levels of precedence. */
final class OperatorParser {
  /** A longer sum is regrouped in halves, so that its depth grows with its logarithm. */
  private static final int LONGEST_PLAIN_SUM = 8;

  private static final Map<String, Relation> RELATIONS =
      Map.of(
          "==", Relation.EQUAL,
          "!=", Relation.NOT_EQUAL,
          "<", Relation.LESS,
          "<=", Relation.AT_MOST,
          ">", Relation.GREATER,
          ">=", Relation.AT_LEAST);
  private static final Map<String, Operator> FACTORS =
      Map.of("*", Operator.MULTIPLY, "//", Operator.DIVIDE, "%", Operator.REMAINDER);

  private static final String CONTAINER =
      "a list of literals, such as [1, 2], or a map such as p.txn";

  private final TokenCursor tokens;
  private final AtomParser atoms;
  private final ReferenceParser references;
  private int depth;

  OperatorParser(TokenCursor tokens) {
    this.tokens = tokens;
    this.references = new ReferenceParser(tokens);
    this.atoms = new AtomParser(tokens, this, references);
  }

  TabularParser tabular() {
    return atoms.tabular();
  }

  QueryMarks marks() {
    return atoms.marks();
  }

  ReferenceParser references() {
    return references;
  }

  Expr expression() {
    int start = tokens.position();
    Expr then = disjunction();
    if (!tokens.accept("if")) {
      return then;
    }
    Expr condition = disjunction();
    tokens.expect("else");
    Expr otherwise = nested(this::expression);
    return new Expr.Conditional(condition, then, otherwise, tokens.since(start));
  }

  Expr disjunction() {
    int start = tokens.position();
    List<Expr> operands = new ArrayList<>();
    do {
      operands.add(conjunction());
    } while (tokens.accept("or"));
    return operands.size() == 1
        ? operands.getFirst()
        : new Expr.Or(List.copyOf(operands), tokens.since(start));
  }

  private Expr conjunction() {
    int start = tokens.position();
    List<Expr> operands = new ArrayList<>();
    do {
      operands.add(negation());
    } while (tokens.accept("and"));
    return operands.size() == 1
        ? operands.getFirst()
        : new Expr.And(List.copyOf(operands), tokens.since(start));
  }

  private Expr negation() {
    int start = tokens.position();
    return tokens.accept("not")
        ? new Expr.Not(nested(this::negation), tokens.since(start))
        : comparison();
  }

  private Expr comparison() {
    Expr result = references.atIdentity() ? references.identity() : comparisonOfValues();
    if (atComparison()) {
      throw tokens.peek().error("comparisons don't chain; write a < b and b < c");
    }
    return result;
  }

  private Expr comparisonOfValues() {
    int start = tokens.position();
    Expr left = sum();
    if (!atComparison()) {
      return left;
    }
    boolean negated = tokens.accept("not");
    Token operator = tokens.next();
    if (!operator.is("in")) {
      return new Expr.Comparison(RELATIONS.get(operator.text()), left, sum(), tokens.since(start));
    }
    int ahead = 0;
    while (tokens.peek(ahead).is("(")) {
      ahead++;
    }
    Token first = tokens.peek(ahead);
    boolean domain =
        DomainParser.DOMAINS.contains(first.text()) && !references.isBound(first.text());
    if (first.kind() != Kind.NAME || domain) {
      return new Expr.InList(left, literals(), negated, tokens.since(start));
    }
    Expr.MapRef map = ReferenceParser.asMap(atoms.atom(), "expected " + CONTAINER);
    return new Expr.HasKey(map, left, negated, tokens.since(start));
  }

  private boolean atComparison() {
    Token token = tokens.peek();
    return token.kind() == Kind.SYMBOL
        ? RELATIONS.containsKey(token.text())
        : token.is("in") || (token.is("not") && tokens.peek(1).is("in"));
  }

  List<Expr> literals() {
    int parentheses = tokens.open();
    if (!tokens.accept("[")) {
      throw tokens.unexpected(CONTAINER);
    }
    List<Expr> literals = new ArrayList<>();
    while (!tokens.accept("]")) {
      int start = tokens.position();
      Expr literal = expression();
      if (!(literal instanceof Expr.IntegerLiteral
          || literal instanceof Expr.StringLiteral
          || literal instanceof Expr.BooleanLiteral
          || tokens.hasUnknownSince(start))) {
        throw new QueryError("a list holds only literals; use == and \"or\"", literal.span());
      }
      literals.add(literal);
      if (!tokens.peek().is("]")) {
        tokens.expect(",");
      }
    }
    tokens.close(parentheses);
    return List.copyOf(literals);
  }

  /** A term of a sum. Its span takes in any parentheses around it. */
  private record Addend(boolean negative, Expr expr, Span span) {}

  private Expr sum() {
    List<Addend> addends = new ArrayList<>();
    boolean negative = false;
    do {
      int start = tokens.position();
      addends.add(new Addend(negative, product(), tokens.since(start)));
      negative = tokens.accept("-");
    } while (negative || tokens.accept("+"));
    return join(addends);
  }

  /** The sum of the addends, with every sign taken relative to that of the first. */
  private static Expr join(List<Addend> addends) {
    int size = addends.size();
    if (size == 1) {
      return addends.getFirst().expr();
    }
    int split = size <= LONGEST_PLAIN_SUM ? size - 1 : size / 2;
    boolean sameSign = addends.getFirst().negative() == addends.get(split).negative();
    return new Expr.Arithmetic(
        sameSign ? Operator.ADD : Operator.SUBTRACT,
        join(addends.subList(0, split)),
        join(addends.subList(split, size)),
        addends.getFirst().span().through(addends.getLast().span()));
  }

  private Expr product() {
    int start = tokens.position();
    Expr left = unary();
    while (tokens.peek().kind() == Kind.SYMBOL && FACTORS.containsKey(tokens.peek().text())) {
      String symbol = tokens.next().text();
      Operator operator = FACTORS.get(symbol);
      int rightStart = tokens.position();
      Expr right = unary();
      boolean positive = right instanceof Expr.IntegerLiteral literal && literal.value() > 0;
      if (operator != Operator.MULTIPLY && !positive && !tokens.hasUnknownSince(rightStart)) {
        throw new QueryError(
            "the right side of " + symbol + " must be a positive literal", right.span());
      }
      left = new Expr.Arithmetic(operator, left, right, tokens.since(start));
    }
    return left;
  }

  private Expr unary() {
    int start = tokens.position();
    boolean minus = tokens.accept("-");
    if (tokens.peek().kind() != Kind.NUMBER) {
      return minus ? new Expr.Negate(nested(this::unary), tokens.since(start)) : atoms.atom();
    }
    String digits = tokens.next().text();
    try {
      long value = Long.parseLong(minus ? "-" + digits : digits);
      return new Expr.IntegerLiteral(value, tokens.since(start));
    } catch (NumberFormatException e) {
      throw new QueryError("this number does not fit in 64 bits", tokens.since(start));
    }
  }

  /** Bounds the recursion that uses no brackets; {@link TokenCursor} bounds the rest. */
  private Expr nested(Supplier<Expr> rule) {
    if (++depth > Queries.MAX_DEPTH) {
      throw Queries.tooDeep(tokens.peek().span());
    }
    Expr expr = rule.get();
    depth--;
    return expr;
  }
}
