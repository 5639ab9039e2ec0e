package io.cutcheck.verify.rules;

import io.cutcheck.query.meter.Meter;
import io.cutcheck.query.proof.Derivation;
import io.cutcheck.query.proof.Flow;
import io.cutcheck.query.proof.SumBound;
import io.cutcheck.verify.limits.InvalidStep;
import io.cutcheck.verify.order.ChainWindows;
import io.cutcheck.verify.order.CutInterval;
import io.cutcheck.verify.order.DirectWindows;
import io.cutcheck.verify.order.HappenedBefore;
import io.cutcheck.verify.order.WindowCache;
import io.cutcheck.verify.order.Windows;
import io.cutcheck.verify.rules.OpenCase.Stage;
import io.cutcheck.verify.run.Run;
import io.cutcheck.verify.sums.LinearForms;
import io.cutcheck.verify.sums.NonLinearRelaxation;
import io.cutcheck.verify.sums.PairProductRewriter;
import io.cutcheck.verify.sums.RepaymentCheck;
import io.cutcheck.verify.sums.SumBoundCheck;
import io.cutcheck.verify.sums.SumFacts;
import io.cutcheck.verify.term.GroundTerm;
import io.cutcheck.verify.term.GroundTerm.Constant;
import io.cutcheck.verify.term.RelevantEvents;
import io.cutcheck.verify.term.Restriction;
import io.cutcheck.verify.term.StepFunctions;
import io.cutcheck.verify.term.TermBuilder;
import io.cutcheck.verify.term.WindowBounds;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * Replays the steps of a refutation on a case. Each step replaces the case by others that cover it,
 * whatever the step's hints say, so a wrong hint can only leave cases open. Steps without hints are
 * left to the {@link Refuter}, which does all of them in one way.
 */
final class RefutationReplay {
  private static final int MANY_CASES = 16;

  private final LinearForms forms;
  private final WindowCache windowCache;
  private final Refuter refuter;
  private final Meter meter;
  private final Map<GroundTerm, SumBoundCheck> sumChecks = new IdentityHashMap<>();

  RefutationReplay(LinearForms forms, WindowCache windowCache, Refuter refuter, Meter meter) {
    this.forms = forms;
    this.windowCache = windowCache;
    this.refuter = refuter;
    this.meter = meter;
  }

  /** A cut of the interval at which the term is true, or nothing if there is none. */
  Optional<int[]> counterexample(GroundTerm term, CutInterval cuts, Derivation derivation) {
    OpenCase whole = new OpenCase(term, cuts, Stage.WHOLE);
    Optional<int[]> suspect =
        refuter.counterexample(
            hasHints(derivation) ? replay(derivation, whole, SumFacts.NONE) : List.of(whole));
    // Steps may have weakened the term, or assumed something about its sums.
    return suspect.isEmpty()
            || Restriction.of(term, cuts.run(), suspect.get(), suspect.get(), meter).min() != 0
        ? suspect
        : refuter.counterexample(List.of(whole));
  }

  private static boolean hasHints(Derivation step) {
    return switch (step) {
      case Derivation.Cases it ->
          it.cases().stream().anyMatch(c -> hasHints(c.refutation())) || hasHints(it.rest());
      case Derivation.StateSplit it -> it.cases().stream().anyMatch(RefutationReplay::hasHints);

      case Derivation.Induction it -> hasHints(it.rest());
      case Derivation.Factoring _,
          Derivation.Repayment _,
          Derivation.Boxes _,
          Derivation.Lockstep _,
          Derivation.DirectMessages _,
          Derivation.TimeSplit _,
          Derivation.SumSplit _,
          Derivation.SumBounds _,
          Derivation.Staircases _,
          Derivation.CountWeakening _ ->
          true;
      default -> false;
    };
  }

  /** The cases that the step leaves open. Terms stay unrestricted, so that sums keep their ids. */
  private List<OpenCase> replay(Derivation step, OpenCase open, SumFacts facts) {
    meter.charge(10);
    if (open.term().max() == 0) {
      return List.of();
    }
    return switch (step) {
      case Derivation.Cases it when hasHints(it) -> cases(it, open, facts);
      case Derivation.StateSplit it when hasHints(it) -> stateSplit(it, open, facts);
      // Keeping the other conjuncts only leaves fewer cuts.

      case Derivation.Induction it -> replay(it.rest(), open, facts);

      case Derivation.DirectMessages it ->
          isFalseThroughout(open.term(), it.process()) ? List.of() : List.of(open);
      case Derivation.Factoring it ->
          replay(it.rest(), open.with(new PairProductRewriter(meter).rewrite(open.term())), facts);
      case Derivation.Repayment it -> replay(it.rest(), withoutRepaid(open), facts);
      case Derivation.Boxes it ->
          new BoxesReplay(forms, meter).of(it, open, rest -> replay(it.rest(), rest, facts));
      case Derivation.Lockstep it ->
          replay(it.rest(), new LockstepReplay(open.cuts().run(), meter).simplified(open), facts);
      case Derivation.TimeSplit it -> timeSplit(it, open, facts);
      case Derivation.SumSplit it -> sumSplit(it, open, facts);
      case Derivation.SumBounds it -> {
        SumBoundCheck check = sums(open);
        SumFacts known = facts;
        for (SumBound bound : it.bounds()) {
          bound.windows().forEach(window -> requireWellFormed(window.flow()));
          known = check.establish(bound, open.cuts(), known);
        }
        yield replay(it.rest(), open, known);
      }
      case Derivation.Staircases it ->
          replay(
              it.rest(),
              open.with(
                  NonLinearRelaxation.ofStaircases(
                      open.term(), it.staircases(), open.cuts(), meter)),
              facts);
      case Derivation.CountWeakening it ->
          replay(it.rest(), open.with(NonLinearRelaxation.ofCounts(open.term(), meter)), facts);
      default -> {
        GroundTerm term = facts.simplify(open.term(), forms, meter);
        yield term.max() == 0 ? List.of() : List.of(open.with(term));
      }
    };
  }

  private OpenCase withoutRepaid(OpenCase open) {
    List<GroundTerm> left =
        RepaymentCheck.openAmong(open.term().disjuncts(), open.cuts().order(), meter);
    return open.with(left.isEmpty() ? Constant.ZERO : new TermBuilder(meter).extreme(true, left));
  }

  private boolean isFalseThroughout(GroundTerm term, int pivot) {
    Run run = windowCache.whole().run();
    return pivot >= 0
        && pivot < run.processes()
        && WindowBounds.refute(term, new DirectWindows(run, pivot, meter), run, meter);
  }

  private void requireWellFormed(Flow flow) {
    HappenedBefore order = windowCache.whole().order();
    for (int arc = 0; arc < flow.arcs(); arc++) {
      if (flow.amounts()[arc] < 0
          || !order.isEvent(flow.from()[arc])
          || !order.isEvent(flow.to()[arc])) {
        throw new InvalidStep("the proof has a negative amount, or an event that the run lacks");
      }
    }
  }

  private SumBoundCheck sums(OpenCase open) {
    return sumChecks.computeIfAbsent(
        open.term(), term -> new SumBoundCheck(term, forms, windowCache, meter));
  }

  /** The checker's term may be no disjunction, or have other disjuncts than the engine's. */
  private List<OpenCase> cases(Derivation.Cases step, OpenCase open, SumFacts facts) {
    List<Derivation.Case> hinted =
        step.cases().stream().filter(it -> hasHints(it.refutation())).toList();
    GroundTerm disjunction = open.disjunction().orElse(open.term().conjuncts().getFirst());
    CutInterval whole = windowCache.whole();
    TermBuilder terms = new TermBuilder(meter);
    List<GroundTerm> rest = new ArrayList<>(List.of(Constant.ZERO));
    var hints = new CaseHints(hinted, this::sums, meter);
    for (GroundTerm disjunct : worthNaming(disjunction, hinted)) {
      GroundTerm named = disjunction.disjuncts().size() > 1 ? disjunct : open.term();
      if (hinted.isEmpty()
          || !hints.add(
              new RelevantEvents(named, whole, meter).processes(),
              () -> open.keeping(disjunction, List.of(disjunct), terms))) {
        rest.add(disjunct);
      }
    }
    List<OpenCase> left = new ArrayList<>();
    hints.forEach((one, candidates) -> left.addAll(firstThatCloses(candidates, one, facts)));
    left.addAll(replay(step.rest(), open.keeping(disjunction, rest, terms), facts));
    return left;
  }

  /** Where there are many cases to replay, the windows that the run shares often settle most. */
  private List<GroundTerm> worthNaming(GroundTerm disjunction, List<Derivation.Case> hinted) {
    if (hinted.size() < MANY_CASES) {
      return disjunction.disjuncts();
    }
    Windows windows = windowCache.ofLongestChain(true, meter);
    return WindowBounds.possibleAmong(
        disjunction.disjuncts(), windows, windowCache.whole().run(), meter);
  }

  private List<OpenCase> firstThatCloses(
      List<Derivation> candidates, OpenCase open, SumFacts facts) {
    List<OpenCase> fewest = null;
    for (int i = 0; i < candidates.size() && (fewest == null || !fewest.isEmpty()); i++) {
      List<OpenCase> left = replay(candidates.get(i), open, facts);
      fewest = fewest == null || left.size() < fewest.size() ? left : fewest;
    }
    return fewest == null ? List.of(open) : fewest;
  }

  private List<OpenCase> stateSplit(Derivation.StateSplit step, OpenCase open, SumFacts facts) {
    int[] starts = step.starts();
    int process = step.process();
    if (process < 0
        || process >= open.cuts().run().processes()
        || starts.length != step.caseOfStretch().length
        || IntStream.range(0, starts.length)
            .anyMatch(
                i ->
                    starts[i] <= (i == 0 ? -1 : starts[i - 1])
                        || starts[i] > open.cuts().run().length(process))) {
      return List.of(open);
    }
    TermBuilder terms = new TermBuilder(meter);
    StepFunctions pieces = new StepFunctions();
    List<OpenCase> left = new ArrayList<>();
    GroundTerm others = Constant.ONE;
    for (int index = 0; index < step.cases().size(); index++) {
      if (hasHints(step.cases().get(index))) {
        meter.charge(starts.length);
        for (int stretch = 0; stretch < starts.length; stretch++) {
          pieces.change(starts[stretch], step.caseOfStretch()[stretch] == index ? 1 : 0);
        }
        GroundTerm inCase = pieces.build(process);
        others = terms.and(others, terms.not(inCase));
        left.addAll(
            replay(
                step.cases().get(index),
                open.with(LocalAssumption.and(inCase, open.term(), meter)),
                facts));
      }
    }
    left.addAll(
        replay(
            Derivation.BOUNDS, open.with(LocalAssumption.and(others, open.term(), meter)), facts));
    return left;
  }

  private List<OpenCase> timeSplit(Derivation.TimeSplit step, OpenCase open, SumFacts facts) {
    Optional<ChainWindows> checked = windowCache.of(open.cuts(), step.chain(), meter);
    if (checked.isEmpty() || step.windows().size() != step.chain().length + 1) {
      return List.of(open);
    }
    ChainWindows windows = checked.get();
    List<OpenCase> left = new ArrayList<>();
    new WindowBounds(open.cuts().run(), windows, meter)
        .possible(open.term(), windows.occupied()).stream()
            .forEach(
                i ->
                    left.addAll(
                        replay(
                            step.windows().get(i),
                            new OpenCase(open.term(), windows.span(i, i), Stage.WINDOW),
                            facts)));
    return left;
  }

  private List<OpenCase> sumSplit(Derivation.SumSplit step, OpenCase open, SumFacts facts) {
    SumFacts.Multiple sum = sums(open).sum(step.sum()).orElse(null);
    if (sum == null) {
      return List.of(open);
    }
    var negated = new SumFacts.Multiple(sum.weights(), -sum.factor());
    List<OpenCase> left =
        new ArrayList<>(
            replay(
                step.below(),
                open,
                facts.and(List.of(sum), Math.decrementExact(step.threshold()))));
    left.addAll(
        replay(
            step.atLeast(), open, facts.and(List.of(negated), Math.negateExact(step.threshold()))));
    return left;
  }
}
