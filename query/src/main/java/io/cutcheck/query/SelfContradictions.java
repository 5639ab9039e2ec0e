package io.cutcheck.query;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Finds the slips that settle part of a query whatever the run does: the same expression on both
 * sides of a comparison, and a condition beside its own negation. Expressions are the same if they
 * are written with the same tokens.
 */
public final class SelfContradictions {
  private static final int MOST_WARNINGS = 10;

  /** A conjunct, as a claim that a condition has this truth value. */
  private record Literal(List<Object> condition, boolean truth) {
    Literal negated() {
      return new Literal(condition, !truth);
    }
  }

  private final String text;
  private final Set<String> found = new LinkedHashSet<>();

  private SelfContradictions(Query query) {
    this.text = query.text();
  }

  /** A warning for each. */
  public static List<String> in(Query query) {
    SelfContradictions search = new SelfContradictions(query);
    search.visit(query.predicate());
    return search.found.stream().limit(MOST_WARNINGS).toList();
  }

  private void visit(Expr expr) {
    if (expr instanceof Expr.And) {
      checkConjunction(expr);
    } else if (hasEqualSides(expr)) {
      found.add(
          expr.span().excerpt(text)
              + " has the same expression on both sides, so its value never changes");
    }
    expr.children().forEach(this::visit);
  }

  private boolean hasEqualSides(Expr expr) {
    return switch (expr) {
      case Expr.Comparison it -> tokens(it.left()).equals(tokens(it.right()));
      case Expr.SameState it -> identity(it.left()).equals(identity(it.right()));
      case Expr.SameMessage it -> it.left().equals(it.right());
      default -> false;
    };
  }

  private void checkConjunction(Expr conjunction) {
    Map<Literal, Expr> earlier = new HashMap<>();
    for (Expr conjunct : conjuncts(conjunction, new ArrayList<>())) {
      Literal literal = literal(conjunct);
      if (earlier.get(literal.negated()) instanceof Expr opposite) {
        found.add(
            "%s and %s are never both true"
                .formatted(opposite.span().excerpt(text), conjunct.span().excerpt(text)));
      }
      earlier.putIfAbsent(literal, conjunct);
    }
  }

  private static List<Expr> conjuncts(Expr expr, List<Expr> into) {
    if (expr instanceof Expr.And and) {
      and.operands().forEach(operand -> conjuncts(operand, into));
    } else {
      into.add(expr);
    }
    return into;
  }

  private Literal literal(Expr expr) {
    return switch (expr) {
      case Expr.Not not -> literal(not.operand()).negated();
      case Expr.Comparison(Relation relation, Expr left, Expr right, _) ->
          switch (relation) {
            case EQUAL, NOT_EQUAL ->
                equality(tokens(left), tokens(right), relation == Relation.EQUAL);
            case LESS, AT_LEAST -> order(left, right, relation == Relation.LESS);
            case GREATER, AT_MOST -> order(right, left, relation == Relation.GREATER);
          };
      case Expr.SameState it -> equality(identity(it.left()), identity(it.right()), !it.negated());
      case Expr.SameMessage it -> equality(it.left(), it.right(), !it.negated());
      case Expr.HasKey it ->
          new Literal(List.of(tokens(it.key()), "in", tokens(it.map().span())), !it.negated());
      case Expr.InList it ->
          new Literal(
              List.of(tokens(it.value()), "in", it.literals().stream().map(this::tokens).toList()),
              !it.negated());
      default -> new Literal(List.of(tokens(expr)), true);
    };
  }

  private static Literal equality(Object left, Object right, boolean truth) {
    return new Literal(List.of("==", Set.copyOf(List.of(left, right))), truth);
  }

  private Literal order(Expr lesser, Expr greater, boolean truth) {
    return new Literal(List.of(tokens(lesser), "<", tokens(greater)), truth);
  }

  /** The reference, without its places in the text. */
  private static Object identity(Expr.StateRef state) {
    return switch (state) {
      case Expr.StateRef.Named named -> List.of("proc", named.process());
      case Expr.StateRef.Previous previous -> List.of("prev", identity(previous.state()));
      case Expr.StateRef.Receiver receiver -> List.of("receiver", receiver.message());
      case Expr.StateRef.Bound _, Expr.StateRef.Sender _ -> state;
    };
  }

  private List<String> tokens(Expr expr) {
    return tokens(expr.span());
  }

  private List<String> tokens(Span span) {
    String written = span.in(text);
    return Lexer.split(written).stream().map(token -> token.span().in(written)).toList();
  }
}
