package io.cutcheck.verify.term;

import io.cutcheck.query.Expr.Fold;
import io.cutcheck.verify.term.Operation.Basic;
import io.cutcheck.verify.term.Term.Constant;
import io.cutcheck.verify.term.Term.Part;
import java.util.ArrayList;
import java.util.List;

/** The term of an aggregate, from the terms of its members. */
final class AggregateTerms {
  private AggregateTerms() {}

  /**
   * @param count 1 for a process or a pair; for messages that are alike, how many are in flight
   * @param selected the filter
   */
  record Member(Term count, Term selected, Term body) {}

  static Term of(Fold fold, List<Member> members, TermBuilder logic) {
    return switch (fold) {
      case SUM, COUNT -> sum(members, logic);
      case ANY -> any(members, false, logic);
      case ALL -> logic.not(any(members, true, logic));
      case MIN, MAX -> members.isEmpty() ? Term.ZERO : extreme(fold == Fold.MAX, members, logic);
    };
  }

  private static Term sum(List<Member> members, TermBuilder logic) {
    List<Part> parts = new ArrayList<>();
    for (Member member : members) {
      Term each = logic.choice(member.selected(), member.body(), Term.ZERO);
      parts.add(
          each instanceof Constant
              ? new Part(each.min(), member.count())
              : new Part(1, logic.binary(Basic.MULTIPLY, member.count(), each)));
    }
    return logic.sum(0, parts);
  }

  /** The messages that match whatever the cut share one count. */
  private static Term any(List<Member> members, boolean negated, TermBuilder logic) {
    List<Part> certain = new ArrayList<>();
    List<Term> cases = new ArrayList<>();
    for (Member member : members) {
      Term matches =
          both(member.selected(), negated ? logic.not(member.body()) : member.body(), logic);
      if (matches.min() == 1) {
        certain.add(new Part(1, member.count()));
      } else if (matches.max() == 1) {
        cases.add(both(logic.atLeast(member.count(), 1), matches, logic));
      }
    }
    cases.add(logic.atLeast(logic.sum(0, certain), 1));
    return logic.extreme(true, cases);
  }

  /** An absent member takes a value that no present one could lose to. */
  private static Term extreme(boolean greatest, List<Member> members, TermBuilder logic) {
    Term absent =
        new Constant(
            greatest
                ? members.stream().mapToLong(member -> member.body().min()).min().orElseThrow()
                : members.stream().mapToLong(member -> member.body().max()).max().orElseThrow());
    List<Term> present = new ArrayList<>();
    List<Term> values = new ArrayList<>();
    for (Member member : members) {
      present.add(both(logic.atLeast(member.count(), 1), member.selected(), logic));
      values.add(logic.choice(present.getLast(), member.body(), absent));
    }
    return logic.choice(logic.extreme(true, present), logic.extreme(greatest, values), Term.ZERO);
  }

  private static Term both(Term usuallyTrue, Term other, TermBuilder logic) {
    return usuallyTrue.min() == 1 ? other : logic.and(usuallyTrue, other);
  }
}
