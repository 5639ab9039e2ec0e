package io.cutcheck.verify.graph;

import io.cutcheck.query.Expr;
import io.cutcheck.query.Tabular;
import io.cutcheck.query.UnboundNames;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * A generator as the product of two, of which {@code before} selects the edges. Each factor yields
 * a node and a state, and reads only its own names.
 */
record BeforeProduct(Expr.Aggregate tails, Expr.Aggregate heads) {
  private static final int MOST_CLAUSES = 10;

  /** It tries each way to deal the clauses out. */
  static Optional<BeforeProduct> of(Expr.Aggregate generator) {
    List<Expr> conjuncts = new ArrayList<>();
    generator.clauses().forEach(clause -> clause.filter().ifPresent(it -> flatten(it, conjuncts)));
    List<Tabular.NodeExpr> ends = ((Tabular.Row) generator.body()).nodes();
    int ways = generator.clauses().size() > MOST_CLAUSES ? 0 : 1 << generator.clauses().size();
    for (Expr conjunct : conjuncts) {
      for (int way = 1; way < ways - 1 && conjunct instanceof Expr.Before before; way++) {
        List<Expr> left = new ArrayList<>(conjuncts);
        left.remove(before);
        Expr.Aggregate tails = factor(generator, way, ends.getFirst(), before.earlier(), left);
        Expr.Aggregate heads = factor(generator, ~way, ends.getLast(), before.later(), left);
        if (left.isEmpty() && CheckScope.isJoinable(tails) && CheckScope.isJoinable(heads)) {
          return Optional.of(new BeforeProduct(tails, heads));
        }
      }
    }
    return Optional.empty();
  }

  private static void flatten(Expr condition, List<Expr> conjuncts) {
    if (condition instanceof Expr.And and) {
      and.operands().forEach(operand -> flatten(operand, conjuncts));
    } else {
      conjuncts.add(condition);
    }
  }

  /** Of the clauses whose bits are set. It takes the conjuncts that read no other names. */
  private static Expr.Aggregate factor(
      Expr.Aggregate whole, int bits, Tabular.NodeExpr node, Expr.StateRef state, List<Expr> left) {
    List<Expr.Clause> clauses = new ArrayList<>();
    List<String> names = new ArrayList<>();
    for (int at = 0; at < whole.clauses().size(); at++) {
      if ((bits >> at & 1) == 1) {
        clauses.add(new Expr.Clause(whole.clauses().get(at).domain(), Optional.empty()));
        names.addAll(clauses.getLast().domain().names());
      }
    }
    List<Expr> taken = left.stream().filter(it -> names.containsAll(UnboundNames.of(it))).toList();
    left.removeAll(taken);
    var row =
        new Tabular.Row(
            Tabular.RowKind.EDGE, List.of(node), List.of(), List.of(state), whole.span());
    return new Expr.Aggregate(
        whole.fold(), row, CheckScope.restricted(clauses, taken), whole.span());
  }
}
