package io.cutcheck.query;

import io.cutcheck.query.SourceMap.Frame;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Finds the slips that settle part of a query whatever the run does: the same expression on both
 * sides of a comparison, and a condition beside its own negation. Expressions are the same if they
 * are written with the same tokens, so two parameters differ even where their values don't.
 */
public final class SelfContradictions {
  private static final int MOST_WARNINGS = 10;

  /** A conjunct, as a claim that a condition has this truth value. */
  private record Literal(List<Object> condition, boolean truth) {
    Literal negated() {
      return new Literal(condition, !truth);
    }
  }

  private final Expr predicate;
  private final SourceMap source;
  private final Set<String> found = new LinkedHashSet<>();

  /** Where the expression under study is written. What it uses from elsewhere is only a name. */
  private Frame frame;

  private List<String> warnings;

  SelfContradictions(Expr predicate, SourceMap source) {
    this.predicate = predicate;
    this.source = source;
  }

  /** A warning for each. They are looked for once, however many runs the query is asked of. */
  public synchronized List<String> warnings() {
    if (warnings == null) {
      visit(predicate);
      warnings = found.stream().limit(MOST_WARNINGS).toList();
    }
    return warnings;
  }

  private void visit(Expr expr) {
    frame = source.place(expr.span()).frame();
    if (expr instanceof Expr.And) {
      checkConjunction(expr);
    } else if (Set.copyOf(sides(expr)).size() == 1) {
      found.add(
          source.quote(expr.span())
              + " has the same expression on both sides, so its value never changes");
    }
    expr.children().forEach(this::visit);
  }

  /** The tokens of both sides of a comparison. Any other expression has no sides. */
  private List<List<String>> sides(Expr expr) {
    if (expr instanceof Expr.Comparison it) {
      return List.of(tokens(it.left().span()), tokens(it.right().span()));
    }
    if (!(expr instanceof Expr.SameState || expr instanceof Expr.SameMessage)) {
      return List.of();
    }
    List<String> all = new ArrayList<>(tokens(expr.span()));
    all.removeAll(List.of("(", ")"));
    int operator = Math.max(all.indexOf("=="), all.indexOf("!="));
    // The one that stands for sends(s) or receives(s) is not written.
    return operator < 0
        ? List.of()
        : List.of(all.subList(0, operator), all.subList(operator + 1, all.size()));
  }

  private void checkConjunction(Expr conjunction) {
    Map<Literal, Expr> earlier = new HashMap<>();
    for (Expr conjunct : conjuncts(conjunction, new ArrayList<>())) {
      Literal literal = literal(conjunct);
      if (earlier.get(literal.negated()) instanceof Expr opposite) {
        found.add(
            "%s and %s are never both true"
                .formatted(source.quote(opposite.span()), source.quote(conjunct.span())));
      }
      earlier.putIfAbsent(literal, conjunct);
    }
  }

  private List<Expr> conjuncts(Expr expr, List<Expr> into) {
    if (expr instanceof Expr.And and && isWrittenHere(expr)) {
      and.operands().forEach(operand -> conjuncts(operand, into));
    } else {
      into.add(expr);
    }
    return into;
  }

  private Literal literal(Expr expr) {
    return switch (expr) {
      case Expr _ when !isWrittenHere(expr) -> new Literal(List.of(tokens(expr.span())), true);
      case Expr.Not not -> literal(not.operand()).negated();
      case Expr.Comparison(Relation relation, _, _, _) ->
          switch (relation) {
            case EQUAL, NOT_EQUAL -> equality(expr, relation == Relation.EQUAL);
            case LESS, AT_LEAST -> ascending(sides(expr), relation == Relation.LESS);
            case GREATER, AT_MOST ->
                ascending(sides(expr).reversed(), relation == Relation.GREATER);
          };
      case Expr.SameState it -> equality(expr, !it.negated());
      case Expr.SameMessage it -> equality(expr, !it.negated());
      case Expr.HasKey it -> membership(it.key(), List.of(it.map().span()), !it.negated());
      case Expr.InList it ->
          membership(it.value(), it.literals().stream().map(Expr::span).toList(), !it.negated());
      default -> new Literal(List.of(tokens(expr.span())), true);
    };
  }

  private Literal equality(Expr comparison, boolean truth) {
    return new Literal(List.of("==", Set.copyOf(sides(comparison))), truth);
  }

  private static Literal ascending(List<List<String>> sides, boolean truth) {
    return new Literal(List.of("<", sides), truth);
  }

  private Literal membership(Expr member, List<Span> container, boolean truth) {
    return new Literal(
        List.of("in", tokens(member.span()), container.stream().map(this::tokens).toList()), truth);
  }

  private boolean isWrittenHere(Expr expr) {
    return source.place(expr.span()).frame() == frame;
  }

  private List<String> tokens(Span span) {
    String written = source.place(span).seenFrom(frame).text();
    return Lexer.split(written).stream()
        .filter(token -> token.kind() != Token.Kind.END)
        .map(token -> token.span().in(written))
        .toList();
  }
}
