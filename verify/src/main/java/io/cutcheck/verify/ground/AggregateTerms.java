package io.cutcheck.verify.ground;

import io.cutcheck.query.Expr.Fold;
import io.cutcheck.verify.term.GroundTerm;
import io.cutcheck.verify.term.GroundTerm.Constant;
import io.cutcheck.verify.term.GroundTerm.Part;
import io.cutcheck.verify.term.GroundTerm.Traffic;
import io.cutcheck.verify.term.Operation.Basic;
import io.cutcheck.verify.term.TermBuilder;
import java.util.ArrayList;
import java.util.List;

/** The term of an aggregate, from the terms of its tuples. */
final class AggregateTerms {
  private final Fold fold;
  private final TermBuilder terms;
  private final List<Tuple> tuples = new ArrayList<>();

  /** A sum may have very many tuples, and keeps only this of each. */
  private final List<Part> addends = new ArrayList<>();

  /**
   * @param count how often the tuple is in the domains at the cut
   * @param selected whether it meets the conditions of the {@link LoopPlan}
   */
  record Tuple(GroundTerm count, GroundTerm selected, GroundTerm value) {
    GroundTerm isPresent(TermBuilder terms) {
      return count == Constant.ONE ? selected : terms.and(terms.atLeast(count, 1), selected);
    }
  }

  AggregateTerms(Fold fold, TermBuilder terms) {
    this.fold = fold;
    this.terms = terms;
  }

  void add(Tuple tuple) {
    terms.made(2);
    if (fold == Fold.SUM || fold == Fold.COUNT) {
      addends.add(addend(tuple));
    } else {
      tuples.add(tuple);
    }
  }

  GroundTerm term() {
    if (tuples.isEmpty() && addends.isEmpty()) {
      return fold == Fold.ALL ? Constant.ONE : Constant.ZERO;
    }
    return switch (fold) {
      case SUM, COUNT -> terms.sum(0, addends);
      case ANY -> any();
      case ALL -> terms.not(any());
      case MIN, MAX -> {
        List<GroundTerm> present = tuples.stream().map(tuple -> tuple.isPresent(terms)).toList();
        List<GroundTerm> values = tuples.stream().map(Tuple::value).toList();
        yield terms.choice(
            terms.extreme(true, present),
            extremeOfPresent(fold == Fold.MAX, present, values, terms),
            Constant.ZERO);
      }
    };
  }

  /** An absent member takes a value that no present one could lose to. */
  static GroundTerm extremeOfPresent(
      boolean greatest, List<GroundTerm> present, List<GroundTerm> values, TermBuilder terms) {
    GroundTerm absent =
        new Constant(
            greatest
                ? values.stream().mapToLong(GroundTerm::min).min().orElseThrow()
                : values.stream().mapToLong(GroundTerm::max).max().orElseThrow());
    List<GroundTerm> operands = new ArrayList<>(values.size());
    for (int i = 0; i < values.size(); i++) {
      operands.add(terms.choice(present.get(i), values.get(i), absent));
    }
    return terms.extreme(greatest, operands);
  }

  private Part addend(Tuple tuple) {
    boolean once = tuple.count().isBoolean();
    long factor = tuple.value() instanceof Constant ? tuple.value().min() : 1;
    if (tuple.selected().min() == 1 && tuple.value() instanceof Constant) {
      return new Part(factor, tuple.count());
    }
    GroundTerm selected = once ? tuple.isPresent(terms) : tuple.selected();
    GroundTerm each =
        tuple.value() instanceof Constant
            ? selected
            : terms.choice(selected, tuple.value(), Constant.ZERO);
    return new Part(factor, once ? each : terms.binary(Basic.MULTIPLY, tuple.count(), each));
  }

  /** The messages in flight that match whatever the cut share one count. */
  private GroundTerm any() {
    List<Part> certain = new ArrayList<>();
    List<GroundTerm> cases = new ArrayList<>(tuples.size() + 1);
    for (Tuple tuple : tuples) {
      if (tuple.selected().min() == 1 && tuple.count() instanceof Traffic) {
        certain.add(new Part(1, tuple.count()));
      } else {
        cases.add(tuple.isPresent(terms));
      }
    }
    if (!certain.isEmpty()) {
      cases.add(terms.atLeast(terms.sum(0, certain), 1));
    }
    return terms.extreme(true, cases);
  }
}
