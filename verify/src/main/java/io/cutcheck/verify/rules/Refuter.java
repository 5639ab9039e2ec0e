package io.cutcheck.verify.rules;

import io.cutcheck.query.Lists;
import io.cutcheck.query.meter.Meter;
import io.cutcheck.verify.limits.CheckerLimits;
import io.cutcheck.verify.order.CutInterval;
import io.cutcheck.verify.order.WindowCache;
import io.cutcheck.verify.order.Windows;
import io.cutcheck.verify.rules.OpenCase.Stage;
import io.cutcheck.verify.sums.ConjunctSlice;
import io.cutcheck.verify.sums.LinearForms;
import io.cutcheck.verify.term.GroundTerm;
import io.cutcheck.verify.term.GroundTerm.Constant;
import io.cutcheck.verify.term.Restriction;
import io.cutcheck.verify.term.TermBuilder;
import io.cutcheck.verify.term.WindowBounds;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Optional;

/**
 * Closes the cases whose steps carry no hints: by bounds, by elimination, by windows, and failing
 * those by splitting. Given steps enough, this always ends with no case open or with a cut at which
 * the term is true.
 */
final class Refuter {

  private final LinearForms forms;
  private final WindowCache windowCache;
  private final SearchPace.Allowance allowance;
  private final Meter meter;
  private final CaseDivider splitter;

  Refuter(LinearForms forms, WindowCache windowCache, SearchPace.Allowance allowance, Meter meter) {
    this.allowance = allowance;
    this.forms = forms;
    this.windowCache = windowCache;
    this.meter = meter;
    this.splitter = new CaseDivider(meter);
  }

  /** A cut of one of the cases at which its term is true, or nothing if there is none. */
  Optional<int[]> counterexample(List<OpenCase> cases) {
    var progress = new SearchPace(meter, allowance, cases.size());
    Deque<OpenCase> open = new ArrayDeque<>(cases);
    while (!open.isEmpty()) {
      OpenCase left = narrow(open.pop()).orElse(null);
      if (left != null && left.term() instanceof Constant) {
        return Optional.of(left.cuts().lower());
      }
      List<OpenCase> parts = left == null ? List.of() : divide(left);
      parts.reversed().forEach(open::push);
      progress.divided(parts.size());
    }
    return Optional.empty();
  }

  /** What bounds and elimination leave of the case. Its term is restricted to its interval. */
  Optional<OpenCase> narrow(OpenCase given) {
    CutInterval cuts = given.cuts();
    GroundTerm term = Restriction.of(given.term(), cuts, meter);
    term = given.stage() == Stage.SEARCH ? term : LocalAssumption.within(term, meter);
    boolean withSums = false;
    for (int round = 0; round < CheckerLimits.MAX_ROUNDS && !(term instanceof Constant); round++) {
      ConjunctSlice slice = new ConjunctSlice(term, meter);
      // Sums are dear, so they wait until the other conjuncts have done what they can.
      withSums = given.stage() != Stage.SEARCH && (round > 0 ? !withSums : slice.isTrivial());
      slice = withSums ? slice.withSums(forms, cuts.run()) : slice;
      long width = cuts.width();
      cuts = slice.isTrivial() ? cuts : cuts.satisfying(slice, meter).orElse(null);
      if (cuts == null) {
        return Optional.empty();
      }
      if (cuts.width() < width) {
        term = Restriction.of(term, cuts, meter);
      } else if (withSums || round > 0 || given.stage() == Stage.SEARCH) {
        break;
      }
    }
    return term.max() == 0
        ? Optional.empty()
        : Optional.of(new OpenCase(term, cuts, given.stage()));
  }

  private List<OpenCase> divide(OpenCase open) {
    if (open.stage() == Stage.SEARCH) {
      return splitter.inTwoOrMore(open);
    }
    return splitter.byFewDisjuncts(open).orElseGet(() -> afterSharedWindows(open));
  }

  /** The disjuncts that bounds rule out in every window are dropped, which spares each a pass. */
  private List<OpenCase> afterSharedWindows(OpenCase open) {
    if (open.stage() != Stage.WHOLE) {
      return afterElimination(open);
    }
    Windows windows = windowCache.ofLongestChain(true, meter);
    List<GroundTerm> all = open.term().disjuncts();
    List<GroundTerm> left = WindowBounds.possibleAmong(all, windows, open.cuts().run(), meter);
    if (left.isEmpty()) {
      return List.of();
    }
    return 2 * left.size() > all.size()
        ? afterElimination(open)
        : List.of(open.with(new TermBuilder(meter).extreme(true, left)));
  }

  /**
   * A conjunct may have an inequality for each process. They are tried until elimination fails on
   * one.
   */
  private List<OpenCase> afterElimination(OpenCase open) {
    boolean closes =
        open.stage() == Stage.WHOLE
            && open.term().conjuncts().stream()
                .map(GroundTerm::disjuncts)
                .filter(
                    sums ->
                        sums.size() > 1
                            && sums.size() <= open.cuts().run().processes()
                            && Lists.all(sums, GroundTerm.Threshold.class::isInstance))
                .limit(CheckerLimits.MOST_DISJUNCTS)
                .anyMatch(sums -> Lists.all(sums, it -> narrow(open.with(it)).isEmpty()));
    return closes ? List.of() : splitter.inTwoOrMore(open);
  }
}
