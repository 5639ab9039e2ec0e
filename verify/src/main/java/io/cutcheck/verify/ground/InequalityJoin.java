package io.cutcheck.verify.ground;

import io.cutcheck.query.Expr;
import io.cutcheck.query.Relation;
import io.cutcheck.verify.ground.DomainMembers.Member;
import io.cutcheck.verify.ground.LoopPlan.Condition;
import io.cutcheck.verify.ground.LoopPlan.Loop;
import io.cutcheck.verify.term.GroundTerm;
import io.cutcheck.verify.term.GroundTerm.Constant;
import io.cutcheck.verify.term.GroundTerm.Part;
import io.cutcheck.verify.term.TermBuilder;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * Writes "some q has g(q) at least f" as "the greatest g is at least f". That maximum is one term
 * for all values of the outer names, so an inequality over all pairs stays linear in size.
 *
 * @param anyMember whether some member is selected
 * @param greatest the greatest g of a selected member
 * @param rest the summands that do not depend on q
 * @param least the bound that g and the rest must reach together
 */
record InequalityJoin(GroundTerm anyMember, GroundTerm greatest, List<Summand> rest, long least) {
  /** With fewer, writing the loop out is cheap, and leaves terms about fewer processes. */
  static final int FEWEST_MEMBERS = 17;

  record Summand(long sign, Expr expr) {}

  /** Nothing, unless the loop's one joining condition is such an inequality. */
  static Optional<InequalityJoin> of(Grounding grounding, Loop loop, List<Member> members) {
    if (members.size() < FEWEST_MEMBERS
        || loop.joining().size() != 1
        || !(loop.joining().getFirst() instanceof Condition(Expr.Comparison it, boolean negated, _))
        || it.relation() == Relation.EQUAL
        || it.relation() == Relation.NOT_EQUAL) {
      return Optional.empty();
    }
    boolean rising = it.relation() == Relation.GREATER || it.relation() == Relation.AT_LEAST;
    boolean strict = it.relation() == Relation.GREATER || it.relation() == Relation.LESS;
    List<Summand> rest = new ArrayList<>();
    addSummands(it.left(), rising != negated ? 1 : -1, rest);
    addSummands(it.right(), rising != negated ? -1 : 1, rest);
    List<Summand> own =
        rest.stream().filter(s -> NameUses.of(s.expr()).contains(loop.name())).toList();
    if (own.stream().anyMatch(summand -> NameUses.of(summand.expr()).size() > 1)) {
      return Optional.empty();
    }
    rest.removeAll(own);
    TermBuilder terms = grounding.terms;
    List<GroundTerm> present = new ArrayList<>();
    List<GroundTerm> values = new ArrayList<>();
    for (Member member : members) {
      present.add(terms.and(member.selected, terms.atLeast(member.count(), 1)));
      values.add(total(grounding, own, new Bindings(loop.name(), member.value, null)));
    }
    return Optional.of(
        new InequalityJoin(
            terms.extreme(true, present),
            AggregateTerms.extremeOfPresent(true, present, values, terms),
            rest,
            strict != negated ? 1 : 0));
  }

  GroundTerm someMatch(Grounding grounding, Bindings outer) {
    TermBuilder terms = grounding.terms;
    GroundTerm needed = terms.difference(new Constant(least), total(grounding, rest, outer));
    return terms.and(anyMember, terms.atLeastShared(greatest, needed));
  }

  private static GroundTerm total(Grounding grounding, List<Summand> summands, Bindings bindings) {
    return grounding.terms.sum(
        0,
        summands.stream()
            .map(it -> new Part(it.sign(), grounding.ground(it.expr(), bindings)))
            .toList());
  }

  private static void addSummands(Expr expr, long sign, List<Summand> summands) {
    if (expr instanceof Expr.Arithmetic(var operator, Expr left, Expr right, _)
        && (operator == Expr.Operator.ADD || operator == Expr.Operator.SUBTRACT)) {
      addSummands(left, sign, summands);
      addSummands(right, operator == Expr.Operator.ADD ? sign : -sign, summands);
    } else {
      summands.add(new Summand(sign, expr));
    }
  }
}
