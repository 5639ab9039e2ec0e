package io.cutcheck.verify.ground;

import io.cutcheck.query.Expr;
import io.cutcheck.query.Expr.Fold;
import io.cutcheck.verify.ground.AggregateTerms.Tuple;
import io.cutcheck.verify.ground.Bindings.State;
import io.cutcheck.verify.ground.DomainMembers.Member;
import io.cutcheck.verify.ground.LoopPlan.Loop;
import io.cutcheck.verify.term.GroundTerm;
import io.cutcheck.verify.term.GroundTerm.Constant;
import io.cutcheck.verify.term.Operation.Basic;
import io.cutcheck.verify.term.TermBuilder;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Runs the loops of one aggregate, and folds the tuples that can match at some cut into a term. */
final class AggregateExpansion {
  private final Grounding grounding;
  private final TermBuilder terms;
  private final Expr.Aggregate aggregate;
  private final LoopPlan plan;
  private final boolean isRunningTotal;
  private final boolean isExpandedOnce;

  /** Whether the body is neither among the conditions nor in the counts. */
  private final boolean hasValue;

  /** By loop, its members for each state that they are taken from, or for null. */
  private final List<Map<State, MemberLookup>> indexes = new ArrayList<>();

  AggregateExpansion(Grounding grounding, Expr.Aggregate aggregate) {
    this.grounding = grounding;
    this.terms = grounding.terms;
    this.aggregate = aggregate;
    this.plan = LoopPlan.of(aggregate);
    this.hasValue =
        !LoopPlan.isLogical(aggregate.fold())
            && aggregate.fold() != Fold.COUNT
            && !DomainMembers.weighsMessages(aggregate);
    this.isExpandedOnce = NameUses.of(aggregate).isEmpty();
    this.isRunningTotal = RunningTotal.suits(aggregate);
    plan.loops().forEach(_ -> indexes.add(new HashMap<>()));
  }

  GroundTerm term(Bindings outer) {
    if (isRunningTotal) {
      return RunningTotal.of(grounding, aggregate, outer);
    }
    var tuples = new AggregateTerms(aggregate.fold(), terms);
    GroundTerm selected = grounding.all(plan.first(), outer);
    if (selected.max() != 0) {
      expand(0, outer, Constant.ONE, selected, tuples);
    }
    return tuples.term();
  }

  private void expand(
      int depth, Bindings outer, GroundTerm count, GroundTerm selected, AggregateTerms tuples) {
    if (depth == plan.loops().size()) {
      GroundTerm value = hasValue ? grounding.ground(aggregate.body(), outer) : Constant.ONE;
      if (aggregate.fold() != Fold.SUM || !Constant.ZERO.equals(value)) {
        tuples.add(new Tuple(count, selected, value));
      }
      return;
    }
    Loop loop = plan.loops().get(depth);
    MemberLookup index = index(depth, outer);
    Bindings.Value partner = loop.partner() == null ? null : outer.get(loop.partner());
    for (Member member : index.candidates(outer)) {
      grounding.meter.charge(8);
      Bindings inner = new Bindings(loop.name(), member.value, outer);
      GroundTerm joined =
          member.value.equals(partner) ? Constant.ZERO : grounding.all(loop.joining(), inner);
      GroundTerm all =
          joined.max() == 0 ? joined : grounding.all(selected, member.selected, joined);
      if (all.max() != 0 && !Constant.ZERO.equals(member.count())) {
        expand(depth + 1, inner, times(count, member.count()), all, tuples);
      }
    }
  }

  private MemberLookup index(int depth, Bindings outer) {
    Loop loop = plan.loops().get(depth);
    State source = loop.domain().source().map(it -> grounding.states.state(it, outer)).orElse(null);
    MemberLookup index = indexes.get(depth).get(source);
    if (index == null) {
      if (depth == 1 && isExpandedOnce) {
        indexes.get(depth).clear(); // no earlier source comes again
      }
      index =
          new MemberLookup(
              grounding,
              aggregate,
              loop,
              depth == plan.loops().size() - 1,
              DomainMembers.of(grounding, aggregate, loop, source));
      indexes.get(depth).put(source, index);
    }
    return index;
  }

  /** For {@code any} and {@code all}, it only matters whether a count is positive. */
  private GroundTerm times(GroundTerm a, GroundTerm b) {
    if (a == Constant.ONE || b == Constant.ONE) {
      return a == Constant.ONE ? b : a;
    }
    return LoopPlan.isLogical(aggregate.fold()) || a.isBoolean() && b.isBoolean()
        ? terms.and(terms.atLeast(a, 1), terms.atLeast(b, 1))
        : terms.binary(Basic.MULTIPLY, a, b);
  }
}
