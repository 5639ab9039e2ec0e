package io.cutcheck.query.fit;

import io.cutcheck.query.Expr;
import io.cutcheck.query.GraphNode;
import io.cutcheck.query.Query;
import io.cutcheck.query.Relation;
import io.cutcheck.query.Span;
import io.cutcheck.query.Tabular;
import io.cutcheck.trace.ValueType;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * Asks the engine whether a {@code for} has any binding, and whether some edge can have a literal
 * node.
 */
record TabularDoubts(ScopedName scope, RunSchema schema) {
  /** Adds the doubts about the form itself. */
  static void about(Tabular form, ScopedName scope, Query query, RunSchema schema, Doubts doubts) {
    Span span = form.span();
    if (form instanceof Tabular.ForEach(Expr.Aggregate bindings, _)) {
      Expr any =
          new Expr.Aggregate(
              Expr.Fold.ANY, new Expr.BooleanLiteral(true, span), bindings.clauses(), span);
      doubts.addUnlessPossible(
          new Expr.And(List.of(new Expr.Ended(span), any), span),
          null,
          "the \"for\" has no bindings in this run, so it holds whatever follows the colon",
          QueryWarnings.notWorkedOut("the \"for\" has any binding"));
    } else if (form instanceof Tabular.Graph graph
        && graph.ends().isPresent()
        && !lacksSomething(graph, schema)) {
      for (Tabular.NodeExpr node : graph.ends().get().nodes()) {
        List<String> texts = node.values().stream().flatMap(it -> textOf(it).stream()).toList();
        if (texts.size() == node.values().size()) {
          var literal = new GraphNode(texts, node.isTuple());
          String subject = "the node " + literal.inWords();
          doubts.addUnlessPossible(
              new TabularDoubts(scope, schema).anyEdgeAt(literal, graph),
              scope,
              "no edge of %s ever has %s in this run".formatted(query.quote(span), subject),
              QueryWarnings.notWorkedOut("any edge has " + subject));
        }
      }
    }
  }

  /** What the suite declares unset earns no warning for being absent. */
  private static boolean lacksSomething(Tabular.Graph graph, RunSchema schema) {
    return graph
        .descendants()
        .anyMatch(
            it ->
                schema.isAbsent(it)
                    || it instanceof Expr.Aggregate loops
                        && loops.clauses().stream()
                            .anyMatch(clause -> schema.isAbsent(clause.domain())));
  }

  private static Optional<String> textOf(Expr expr) {
    return switch (expr) {
      case Expr.StringLiteral it -> Optional.of(it.value());
      case Expr.IntegerLiteral it -> Optional.of(Long.toString(it.value()));
      default -> Optional.empty();
    };
  }

  private Expr anyEdgeAt(GraphNode literal, Tabular.Graph graph) {
    Span span = graph.span();
    List<Expr> ways = new ArrayList<>(List.of(new Expr.BooleanLiteral(false, span)));
    for (Expr.Aggregate generator : graph.generators()) {
      ScopedName inner = scope;
      for (Expr.Clause clause : generator.clauses()) {
        inner = ScopedName.enter(clause.domain(), inner);
      }
      for (Tabular.NodeExpr end : ((Tabular.Row) generator.body()).nodes()) {
        if (end.isTuple() == literal.isTuple() && end.values().size() == literal.texts().size()) {
          List<Expr> equalities = new ArrayList<>(List.of(new Expr.BooleanLiteral(true, span)));
          for (int at = 0; at < end.values().size(); at++) {
            equalities.add(hasText(end.values().get(at), literal.texts().get(at), inner));
          }
          ways.add(
              new Expr.Aggregate(
                  Expr.Fold.ANY, new Expr.And(equalities, span), generator.clauses(), span));
        }
      }
    }
    return new Expr.Or(ways, span);
  }

  private Expr hasText(Expr value, String text, ScopedName inner) {
    Span span = value.span();
    if (schema.typeIn(inner, value) == ValueType.STRING) {
      return new Expr.Comparison(Relation.EQUAL, value, new Expr.StringLiteral(text, span), span);
    }
    return text.matches("0|-?[1-9][0-9]{0,18}") && new BigInteger(text).bitLength() < Long.SIZE
        ? new Expr.Comparison(
            Relation.EQUAL, value, new Expr.IntegerLiteral(Long.parseLong(text), span), span)
        : new Expr.BooleanLiteral(false, span);
  }
}
