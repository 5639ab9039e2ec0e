package io.cutcheck.verify.join;

import io.cutcheck.query.Expr;
import io.cutcheck.query.Expr.Domain;
import io.cutcheck.verify.interval.CaseContext;
import io.cutcheck.verify.interval.IntervalNode;
import io.cutcheck.verify.interval.LeafNodes;
import io.cutcheck.verify.interval.QuantifiedName;
import io.cutcheck.verify.interval.SplitHint;
import io.cutcheck.verify.join.DomainBinder.BoundClauses;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;

/**
 * Evaluates a predicate at one cut, which is a box whose two ends are the same. It can also
 * evaluate a part of it, given what the names around that part stand for, outermost first. For one
 * thread.
 */
public final class CutEvaluator {
  /**
   * What a name stands for.
   *
   * @param member the process, the message, or the key's number in its map
   * @param state for a name that stands for a state, its number
   */
  public record BoundMember(String name, Domain domain, int member, int state) {}

  /** Is shown the members of an aggregate. */
  public interface MemberVisitor {
    /**
     * @param bound gives the aggregate's own names, during this call only
     * @param count how many members these are: a stretch of states is shown once, by its first
     * @return whether to go on
     */
    boolean visit(Supplier<List<BoundMember>> bound, long value, long count);
  }

  private final CaseContext context;
  private final NodeCompiler compiler;
  private final Expr predicate;

  CutEvaluator(CaseContext context, Expr predicate) {
    this.context = context;
    this.compiler = new NodeCompiler(context);
    this.predicate = predicate;
  }

  public boolean isTrue() {
    return value(predicate, List.of()) != 0;
  }

  public long value(Expr expr, List<BoundMember> around) {
    IntervalNode node = compiler.compile(expr, scopeOf(around));
    node.evaluate();
    if (node.min != node.max) {
      throw new IllegalStateException("an expression has several values at one cut");
    }
    return node.min;
  }

  /** The value of an expression that is used as a map's key, as that key's text. */
  public String keyText(Expr key, List<BoundMember> around) {
    long value = value(key, around);
    return compiler.isText(key, scopeOf(around)) ? context.run.text(value) : Long.toString(value);
  }

  /** Visits each selected member of the aggregate, with its body's value. */
  public void forEachMember(
      Expr.Aggregate aggregate, List<BoundMember> around, MemberVisitor visitor) {
    BoundClauses bound = compiler.domains.bind(aggregate, scopeOf(around));
    BindingPlan plan = compiler.plan(bound, ExistentialBlock.TRUE);
    new MemberLoop(
            aggregate, bound, plan, compiler.compile(aggregate.body(), bound.scope()), visitor)
        .run();
  }

  /** Visits only those whose boolean body has this value, which may be far quicker. */
  public void forEachMemberWith(
      boolean body, Expr.Aggregate aggregate, List<BoundMember> around, MemberVisitor visitor) {
    BoundClauses bound = compiler.domains.bind(aggregate, scopeOf(around));
    BindingPlan plan =
        compiler.plan(bound, compiler.flattened(aggregate.body(), body, bound.scope()));
    new MemberLoop(aggregate, bound, plan, LeafNodes.constant(body ? 1 : 0), visitor).run();
  }

  private NameScope scopeOf(List<BoundMember> around) {
    NameScope scope = NameScope.EMPTY;
    for (BoundMember bound : around) {
      QuantifiedName name = compiler.domains.newName(bound.domain(), scope);
      name.bind(bound.member(), bound.state(), bound.state());
      scope = scope.with(bound.name(), name);
    }
    return scope;
  }

  private final class MemberLoop extends InnerLoop {
    private final Expr.Aggregate aggregate;
    private final NameScope scope;
    private final IntervalNode value;
    private final MemberVisitor visitor;

    MemberLoop(
        Expr.Aggregate aggregate,
        BoundClauses bound,
        BindingPlan plan,
        IntervalNode value,
        MemberVisitor visitor) {
      super(CutEvaluator.this.context, plan);
      this.aggregate = aggregate;
      this.scope = bound.scope();
      this.value = value;
      this.visitor = visitor;
    }

    @Override
    long finish(long open) {
      long split = hint;
      value.evaluate();
      split = Math.max(split, value.hint);
      if (split == SplitHint.NONE) {
        done = !visitor.visit(this::bound, value.min, multiplicity());
      }
      return split;
    }

    private List<BoundMember> bound() {
      List<BoundMember> members = new ArrayList<>();
      for (Expr.Clause clause : aggregate.clauses()) {
        for (String text : clause.domain().names()) {
          QuantifiedName name = scope.get(text);
          int state =
              name.kind == QuantifiedName.NameKind.CURRENT_STATE
                  ? context.box.lower(name.member)
                  : name.from;
          members.add(new BoundMember(text, clause.domain(), name.member, state));
        }
      }
      return members;
    }

    @Override
    long candidatesVary(long split) {
      return split;
    }

    @Override
    boolean finishSlice(long open, SlicedBucket slice) {
      return false;
    }
  }
}
