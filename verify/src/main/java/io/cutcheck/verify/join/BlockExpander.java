package io.cutcheck.verify.join;

import io.cutcheck.query.Expr;
import io.cutcheck.query.Expr.Aggregate;
import io.cutcheck.query.Relation;
import io.cutcheck.query.Span;
import io.cutcheck.verify.interval.IntervalNode;
import io.cutcheck.verify.interval.LeafNodes;
import io.cutcheck.verify.interval.QuantifiedName;
import io.cutcheck.verify.join.DomainBinder.BoundClauses;
import io.cutcheck.verify.join.QuantifierForms.AtLeast;
import java.util.ArrayList;
import java.util.List;

/**
 * Rewrites a condition as an {@code or} of {@link ExistentialBlock}s, with the same value at every
 * cut: it pushes negations in and pulls quantifiers out. What it leaves stays whole, as a conjunct.
 */
final class BlockExpander {
  private static final int MOST_BLOCKS = 32;
  private static final int MOST_NAMES = 12;
  private static final int MOST_COPIES = 3;
  private static final int MOST_EXTREMES = 2;

  private final NodeCompiler compiler;
  private final DomainBinder domains;

  /** The domains that a proof names, or null inside an aggregate, where less is worth pulling. */
  private final List<Span> suggested;

  BlockExpander(NodeCompiler compiler, DomainBinder domains, List<Span> suggested) {
    this.compiler = compiler;
    this.domains = domains;
    this.suggested = suggested;
  }

  List<ExistentialBlock> expand(Expr expr, boolean positive, NameScope scope) {
    compiler.noteWork();
    List<ExistentialBlock> blocks =
        switch (expr) {
          case Expr.Not it -> expand(it.operand(), !positive, scope);
          case Expr.And _, Expr.Or _ ->
              expr instanceof Expr.And == positive
                  ? conjunction(expr.children(), positive, scope)
                  : disjunction(expr, positive, scope);
          default -> quantified(expr, positive, scope);
        };
    return blocks != null && isSmall(blocks) ? blocks : whole(expr, positive, scope);
  }

  private boolean isSmall(List<ExistentialBlock> blocks) {
    return blocks.size() <= (compiler.isLarge() ? 1 : MOST_BLOCKS)
        && blocks.stream().allMatch(block -> block.declared().size() <= MOST_NAMES);
  }

  private List<ExistentialBlock> whole(Expr expr, boolean positive, NameScope scope) {
    return List.of(ExistentialBlock.of(() -> compiler.condition(expr, positive, scope)));
  }

  private List<ExistentialBlock> conjunction(
      List<Expr> operands, boolean positive, NameScope scope) {
    List<ExistentialBlock> blocks = List.of(ExistentialBlock.TRUE);
    boolean pulled = false;
    for (Expr operand : operands) {
      List<ExistentialBlock> own = expand(operand, positive, scope);
      // Within one cut, two quantifiers side by side cost their sum, and pulled out their product.
      if (suggested == null && pulled && hasNames(own) || !isSmall(product(blocks, own))) {
        own = whole(operand, positive, scope);
      }
      pulled |= hasNames(own);
      blocks = product(blocks, own);
    }
    return blocks;
  }

  /** An {@code or} is split if its parts may lead to different joins. */
  private List<ExistentialBlock> disjunction(Expr expr, boolean positive, NameScope scope) {
    List<ExistentialBlock> blocks = new ArrayList<>();
    expr.children().forEach(operand -> blocks.addAll(expand(operand, positive, scope)));
    return scope.names().isEmpty() || hasNames(blocks) || relatesNames(expr, positive)
        ? blocks
        : null;
  }

  private static boolean relatesNames(Expr expr, boolean positive) {
    return switch (expr) {
      case Expr.Not it -> relatesNames(it.operand(), !positive);
      case Expr.And _, Expr.Or _ ->
          expr.children().stream().anyMatch(it -> relatesNames(it, positive));
      case Expr.Comparison it ->
          it.relation() == (positive ? Relation.EQUAL : Relation.NOT_EQUAL)
              && QuantifierForms.freeNames(it).size() > 1;
      case Expr.HasKey it -> it.negated() != positive && QuantifierForms.freeNames(it).size() > 1;
      default -> false;
    };
  }

  private List<ExistentialBlock> quantified(Expr expr, boolean positive, NameScope scope) {
    AtLeast form = QuantifierForms.atLeast(expr, positive);
    if (form != null && form.members() == 1) {
      return suggested == null && QuantifierForms.freeNames(expr).isEmpty()
          ? null
          : some(form, scope);
    }
    if (suggested == null) {
      return null;
    }
    if (form != null) {
      return form.members() <= MOST_COPIES && isSuggested(form.aggregate())
          ? several(form, scope)
          : null;
    }
    if (expr instanceof Expr.Comparison it && scope.replacements().size() < MOST_EXTREMES) {
      Aggregate extreme = QuantifierForms.helpfulExtreme(it, positive, scope);
      if (extreme != null && (suggested.isEmpty() || isSuggested(extreme))) {
        return someMember(extreme, it, positive, scope);
      }
    }
    return null;
  }

  private boolean isSuggested(Aggregate aggregate) {
    return suggested.contains(aggregate.clauses().getFirst().domain().span());
  }

  /** The blocks for "some member is selected, and its body has the form's value". */
  List<ExistentialBlock> some(AtLeast form, NameScope scope) {
    BoundClauses bound = domains.bind(form.aggregate(), scope);
    List<ExistentialBlock> blocks =
        selected(bound, expand(form.aggregate().body(), form.body(), bound.scope()));
    if (form.body()
        && scope.names().isEmpty()
        && RepeatedConditions.isSymmetric(form.aggregate())) {
      List<QuantifiedName> pair = bound.block().names();
      return product(
          List.of(ExistentialBlock.of(() -> compiler.ascending(pair.get(0), pair.get(1)))), blocks);
    }
    return blocks;
  }

  private List<ExistentialBlock> selected(BoundClauses bound, List<ExistentialBlock> body) {
    List<ExistentialBlock> blocks = List.of(bound.block());
    for (DomainBinder.ScopedFilter filter : bound.filters()) {
      List<ExistentialBlock> own = expand(filter.condition(), true, filter.scope());
      boolean fits = own.size() * blocks.size() * body.size() <= MOST_BLOCKS;
      boolean keep = fits && !(hasNames(own) && suggested == null && hasNames(body));
      blocks =
          product(
              blocks, keep ? own : List.of(compiler.flattened(filter.condition(), filter.scope())));
    }
    return product(blocks, body);
  }

  /** A count is at least k when there are k members, each numbered above the one before. */
  private List<ExistentialBlock> several(AtLeast form, NameScope scope) {
    List<ExistentialBlock> blocks = List.of(ExistentialBlock.TRUE);
    QuantifiedName previous = null;
    for (int copy = 0; copy < form.members(); copy++) {
      BoundClauses bound = domains.bind(form.aggregate(), scope);
      if (bound.block().declared().size() != 1) {
        return null;
      }
      QuantifiedName lower = previous;
      QuantifiedName name = bound.block().names().getFirst();
      blocks =
          product(blocks, selected(bound, expand(form.aggregate().body(), true, bound.scope())));
      if (lower != null) {
        blocks =
            product(blocks, List.of(ExistentialBlock.of(() -> compiler.ascending(lower, name))));
      }
      previous = name;
    }
    return blocks;
  }

  /** The extreme is the value of some member; or there is none, and it is 0. */
  private List<ExistentialBlock> someMember(
      Aggregate extreme, Expr.Comparison comparison, boolean positive, NameScope scope) {
    BoundClauses bound = domains.bind(extreme, scope);
    NameScope asMember =
        scope.replacing(extreme, () -> compiler.compile(extreme.body(), bound.scope()));
    List<ExistentialBlock> blocks =
        new ArrayList<>(selected(bound, expand(comparison, positive, asMember)));
    Expr always = new Expr.BooleanLiteral(true, extreme.span());
    Expr any = new Aggregate(Expr.Fold.ANY, always, extreme.clauses(), extreme.span());
    IntervalNode zero = LeafNodes.constant(0);
    blocks.addAll(
        product(
            whole(any, false, scope),
            expand(comparison, positive, scope.replacing(extreme, () -> zero))));
    return blocks;
  }

  private static boolean hasNames(List<ExistentialBlock> blocks) {
    return blocks.stream().anyMatch(block -> !block.declared().isEmpty());
  }

  private static List<ExistentialBlock> product(
      List<ExistentialBlock> left, List<ExistentialBlock> right) {
    return left.stream().flatMap(one -> right.stream().map(one::and)).toList();
  }
}
