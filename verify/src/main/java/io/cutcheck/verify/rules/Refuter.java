package io.cutcheck.verify.rules;

import io.cutcheck.query.meter.Meter;
import io.cutcheck.query.proof.Flow;
import io.cutcheck.verify.term.Term;
import io.cutcheck.verify.term.Term.Constant;
import io.cutcheck.verify.term.Term.Threshold;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Shows that a term is false at every cut of a box. A case is closed by its bounds, by elimination
 * or by a flow; otherwise it is split. Given steps enough, this always ends with no case open or
 * with a cut at which the term is true.
 */
final class Refuter {
  /** Elimination can feed the bounds and they it, a little each time; splitting is then quicker. */
  private static final int MAX_ROUNDS = 16;

  private final List<Flow> flows;
  private final Meter meter;
  private final CaseSplitter splits;
  private final Deque<OpenCase> open = new ArrayDeque<>();
  private int nextFlow;

  Refuter(List<Flow> flows, Meter meter) {
    this.flows = flows;
    this.meter = meter;
    this.splits = new CaseSplitter(meter, flows.size());
  }

  /** A cut of the box at which the term is true, or nothing if there is none. */
  Optional<int[]> counterexample(Term term, CutInterval box) {
    open.push(new OpenCase(term, box, true));
    while (!open.isEmpty()) {
      OpenCase left = narrow(open.pop()).orElse(null);
      if (left != null && left.term() instanceof Constant) {
        return Optional.of(left.box().lower());
      } else if (left != null) {
        splits.of(left).reversed().forEach(open::push);
      }
    }
    return Optional.empty();
  }

  /** What is left of the case, if no rule closes it. */
  private Optional<OpenCase> narrow(OpenCase given) {
    CutInterval box = given.box();
    Term term = box.restrict(given.term(), meter);
    for (int round = 1; !(term instanceof Constant); round++) {
      ForbiddenStates slice = new ForbiddenStates(box.run(), term.conjuncts(), meter);
      long width = box.width();
      box = slice.isEmpty() ? box : box.within(slice, meter).orElse(null);
      if (box == null) {
        return Optional.empty();
      }
      term = box.width() == width ? term : box.restrict(term, meter);
      if (box.width() == width || round == MAX_ROUNDS) {
        if (given.whole() && fallsShort(term.conjuncts(), box, slice)) {
          return Optional.empty();
        }
        break;
      }
    }
    return term.max() == 0 ? Optional.empty() : Optional.of(new OpenCase(term, box, given.whole()));
  }

  /**
   * Whether some conjunct is a sum that can't be met, as shown by no flow or by one of the flows.
   */
  private boolean fallsShort(List<Term> conjuncts, CutInterval box, ForbiddenStates slice) {
    FlowBound bound = new FlowBound(box, slice, conjuncts, meter);
    for (Term conjunct : conjuncts.stream().flatMap(Refuter::inEveryDisjunct).toList()) {
      if (conjunct instanceof Threshold threshold && Inequality.of(threshold).isWide()) {
        Inequality.Weights weights = Inequality.of(threshold).weigh(box.run(), meter);
        if (bound.refutes(weights, FlowBound.NO_FLOW)) {
          return true;
        }
        for (int tried = 0; tried < flows.size(); tried++) {
          if (bound.refutes(weights, flows.get(nextFlow++ % flows.size()))) {
            return true;
          }
        }
      }
    }
    return false;
  }

  /** The conjuncts that all of a term's disjuncts share, which are true wherever it is. */
  private static Stream<Term> inEveryDisjunct(Term term) {
    return term.disjuncts().getFirst().conjuncts().stream()
        .filter(Threshold.class::isInstance)
        .filter(
            shared ->
                term.disjuncts().stream()
                    .allMatch(it -> it.conjuncts().stream().anyMatch(part -> part == shared)));
  }
}
