package io.cutcheck.verify.rules;

import io.cutcheck.query.Lists;
import io.cutcheck.query.meter.Meter;
import io.cutcheck.query.meter.OutOfSteps;
import io.cutcheck.query.proof.Derivation;
import io.cutcheck.verify.order.CutInterval;
import io.cutcheck.verify.order.HappenedBefore;
import io.cutcheck.verify.rules.OpenCase.Stage;
import io.cutcheck.verify.run.Run;
import io.cutcheck.verify.sums.LinearForm;
import io.cutcheck.verify.sums.LinearForms;
import io.cutcheck.verify.term.GroundTerm;
import io.cutcheck.verify.term.GroundTerm.Constant;
import io.cutcheck.verify.term.GroundTerm.Local;
import io.cutcheck.verify.term.GroundTerm.Part;
import io.cutcheck.verify.term.GroundTerm.Threshold;
import io.cutcheck.verify.term.GroundTerm.Traffic;
import io.cutcheck.verify.term.TermBuilder;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.IntStream;

/** Replays the step {@code boxes}: drops the disjuncts that a {@link BoxRefuter} closes. */
record BoxesReplay(LinearForms forms, Meter meter) {
  private static final int BOXES_PER_CHANGE = 4;

  /** A sum that differs from a number is an "or", which may stand in an "and". */
  private static final int DEPTH_OF_RELAYS = 2;

  /** The cases that stay open. If no disjunct has steps of its own, no box is too hard. */
  List<OpenCase> of(Derivation.Boxes step, OpenCase open, Function<OpenCase, List<OpenCase>> rest) {
    boolean isAlone = Derivation.BOUNDS.equals(step.rest());
    long patience = isAlone ? Integer.MAX_VALUE : BOXES_PER_CHANGE;
    Map<long[], Boolean> ascending = new IdentityHashMap<>();
    List<GroundTerm> left = new ArrayList<>(List.of(Constant.ZERO));
    Meter share = meter.share(meter.remaining() / 4 * (isAlone ? 3 : 1));
    for (GroundTerm disjunct : open.term().disjuncts()) {
      try {
        GroundTerm same = withoutRelays(disjunct, DEPTH_OF_RELAYS, open.cuts().run());
        if (new BoxRefuter(open.cuts().order(), true, 1, ascending, share).refutes(same)) {
          continue;
        }
        var search = new BoxRefuter(open.cuts().order(), false, patience, ascending, share);
        if (!search.refutes(same)) {
          left.add(disjunct);
          if (search.suspect().flatMap(it -> open.cuts().with(meter, it)).orElse(null)
              instanceof CutInterval(HappenedBefore order, int[] cut, _)) {
            return List.of(
                new OpenCase(disjunct, new CutInterval(order, cut, cut), Stage.SEARCH), open);
          }
        }
      } catch (OutOfSteps _) {
        left.add(disjunct);
      }
    }
    return rest.apply(open.with(new TermBuilder(meter).extreme(true, left)));
  }

  /**
   * The same condition by events, if most receipts then cancel against the sends that pass them on.
   */
  private GroundTerm withoutRelays(GroundTerm disjunct, int depth, Run run) {
    if (depth > 0 && disjunct instanceof GroundTerm.Extreme it) {
      List<GroundTerm> parts =
          Lists.map(it.operands(), part -> withoutRelays(part, depth - 1, run));
      return IntStream.range(0, parts.size()).allMatch(at -> parts.get(at) == it.operands().get(at))
          ? it
          : new TermBuilder(meter).extreme(it.greatest(), parts);
    }
    if (!(disjunct instanceof Threshold threshold
        && (threshold.term() instanceof Traffic
            ? threshold.bound() > 1
            : Lists.any(threshold.term().operands(), Traffic.class::isInstance))
        && forms.of(threshold.term()).isExact())) {
      return disjunct;
    }
    LinearForm margin = forms.marginOf(threshold);
    GroundTerm total = margin.weights().total(run, meter);
    if (sizeOf(total) > sizeOf(threshold.term())) {
      return disjunct;
    }
    TermBuilder terms = new TermBuilder(meter);
    return terms.atLeast(terms.sum(margin.high(), List.of(new Part(margin.unit(), total))), 0);
  }

  /** The changes and the messages of a linear term. */
  private static int sizeOf(GroundTerm term) {
    return switch (term) {
      case Local it -> it.pieces() - 1;
      case Traffic it -> it.messages().length;
      default -> term.operands().stream().mapToInt(BoxesReplay::sizeOf).sum();
    };
  }
}
