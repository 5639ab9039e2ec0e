package io.cutcheck.verify.rules;

import io.cutcheck.query.meter.Meter;
import io.cutcheck.query.proof.Derivation;
import io.cutcheck.verify.limits.CheckerLimits;
import io.cutcheck.verify.order.CutInterval;
import io.cutcheck.verify.sums.LinearForm;
import io.cutcheck.verify.sums.LinearForms;
import io.cutcheck.verify.term.GroundTerm;
import io.cutcheck.verify.term.GroundTerm.Constant;
import io.cutcheck.verify.term.GroundTerm.Extreme;
import io.cutcheck.verify.term.GroundTerm.Local;
import io.cutcheck.verify.term.GroundTerm.Threshold;
import io.cutcheck.verify.term.RelevantEvents;
import io.cutcheck.verify.term.Restriction;
import io.cutcheck.verify.term.StepFunctions;
import io.cutcheck.verify.term.TermBuilder;
import io.cutcheck.verify.term.TermProjection;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/** Replays the steps that show that every schedule passes a cut at which a term is true. */
final class UnavoidabilityReplay {

  private final CutInterval whole;
  private final LinearForms forms;
  private final RefutationReplay refutations;
  private final Meter meter;
  private final TermBuilder terms;

  UnavoidabilityReplay(
      CutInterval whole, LinearForms forms, RefutationReplay refutations, Meter meter) {
    this.whole = whole;
    this.forms = forms;
    this.refutations = refutations;
    this.meter = meter;
    this.terms = new TermBuilder(meter);
  }

  /** False only means that these steps do not show it. */
  boolean shows(GroundTerm term, Derivation step) {
    if (isTrueAt(term, whole.lower()) || isTrueAt(term, whole.upper())) {
      return true;
    }
    return switch (step) {
      case Derivation.Induction it -> shows(term, it.rest());
      case Derivation.Bottleneck it ->
          refutations
              .counterexample(
                  terms.not(term), BottleneckCheck.inside(it, whole, meter), it.inside())
              .isEmpty();
      case Derivation.FirstTime it ->
          about(it.processes(), term).stream()
              .limit(CheckerLimits.MOST_DISJUNCTS)
              .anyMatch(disjunct -> firstTime(disjunct, it));
      case Derivation.SchedulesSearched it ->
          !AvoidanceSearch.canAvoid(
              TermProjection.implying(term, it.processes(), whole, meter), whole, meter);
      default -> false;
    };
  }

  private boolean isTrueAt(GroundTerm term, int[] cut) {
    return Restriction.of(term, whole.run(), cut, cut, meter).min() != 0;
  }

  /** The disjuncts that depend only on these processes. */
  private List<GroundTerm> about(int[] processes, GroundTerm term) {
    return term.disjuncts().stream()
        .filter(
            disjunct ->
                IntStream.of(new RelevantEvents(disjunct, whole, meter).processes())
                    .allMatch(process -> Arrays.binarySearch(processes, process) >= 0))
        .toList();
  }

  /** The goal starts false, so when it is first true, one of its conjuncts has just become so. */
  private boolean firstTime(GroundTerm disjunct, Derivation.FirstTime step) {
    List<GroundTerm> goal =
        disjunct.conjuncts().stream().filter(it -> !isTrueAt(it, whole.lower())).toList();
    List<GroundTerm> others =
        disjunct.conjuncts().stream().filter(it -> isTrueAt(it, whole.lower())).toList();
    if (goal.isEmpty() || others.isEmpty() || !shows(terms.extreme(false, goal), step.reached())) {
      return false;
    }
    List<GroundTerm> missed = new ArrayList<>(goal);
    missed.add(terms.extreme(true, goal.stream().map(this::hasJustBecomeTrue).toList()));
    missed.add(terms.not(terms.extreme(false, others)));
    return refutations.counterexample(terms.extreme(false, missed), whole, step.missed()).isEmpty();
  }

  /** True at least wherever one event has turned the condition from false to true. */
  private GroundTerm hasJustBecomeTrue(GroundTerm condition) {
    return switch (condition) {
      case Local local -> firstStates(local);
      case Extreme it ->
          terms.extreme(true, it.operands().stream().map(this::hasJustBecomeTrue).toList());
      case Threshold it when forms.marginOf(it).isExact() -> {
        LinearForm margin = forms.marginOf(it);
        long rise = margin.weights().greatest(margin.unit());
        yield it.reached()
            ? terms.not(terms.atLeast(it.term(), Math.addExact(it.bound(), rise)))
            : terms.atLeast(it.term(), Math.subtractExact(it.bound(), rise));
      }
      default -> Constant.ONE;
    };
  }

  private GroundTerm firstStates(Local local) {
    meter.charge(local.pieces());
    StepFunctions pieces = new StepFunctions();
    for (int piece = local.first() + 1; piece <= local.last(); piece++) {
      int start = local.states()[piece];
      pieces.change(start, local.values()[piece]);
      if (start + 1 < local.end(piece) && start < whole.width(local.process())) {
        pieces.change(start + 1, 0);
      }
    }
    return pieces.build(local.process());
  }
}
