package io.cutcheck.verify.sums;

import io.cutcheck.query.meter.Meter;
import io.cutcheck.query.proof.SumBound;
import io.cutcheck.query.proof.SumId;
import io.cutcheck.verify.limits.CheckerLimits;
import io.cutcheck.verify.order.ChainWindows;
import io.cutcheck.verify.order.CutInterval;
import io.cutcheck.verify.order.WindowCache;
import io.cutcheck.verify.sums.SumFacts.Multiple;
import io.cutcheck.verify.term.GroundTerm;
import io.cutcheck.verify.term.GroundTerm.Local;
import io.cutcheck.verify.term.GroundTerm.Part;
import io.cutcheck.verify.term.GroundTerm.Sum;
import io.cutcheck.verify.term.GroundTerm.Threshold;
import io.cutcheck.verify.term.GroundTerm.Traffic;
import io.cutcheck.verify.term.Restriction;
import io.cutcheck.verify.term.TermBuilder;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/** Checks the bounds that a derivation claims for the sums of one term. */
public final class SumBoundCheck {

  private final GroundTerm term;

  private final LinearForms forms;
  private final WindowCache windowCache;
  private final Meter meter;
  private final Set<GroundTerm> seen = Collections.newSetFromMap(new IdentityHashMap<>());
  private final Long2ObjectMap<Multiple> sumsById = new Long2ObjectOpenHashMap<>();
  private final List<Multiple> wanted = new ArrayList<>();
  private ConjunctSlice slice;

  /** The term is not restricted to an interval, since sums are named by the whole run. */
  public SumBoundCheck(GroundTerm term, LinearForms forms, WindowCache windowCache, Meter meter) {
    this.term = term;

    this.forms = forms;
    this.windowCache = windowCache;
    this.meter = meter;
    findSums(term);
  }

  private void findSums(GroundTerm part) {
    meter.charge(10);
    if (!seen.add(part)) {
      return;
    }
    if (part instanceof Threshold threshold && Inequality.isWide(threshold)) {
      LinearForm margin = forms.marginOf(threshold);
      wanted.add(new Multiple(margin.weights(), Long.signum(margin.unit())));
    }
    if (part instanceof Sum || part instanceof Traffic) {
      EventWeights weights = forms.of(part).weights();
      sumsById.putIfAbsent(weights.id(), new Multiple(weights, 1));
      sumsById.putIfAbsent(-weights.id(), new Multiple(weights, -1));
    }
    part.operands().stream()
        .filter(
            operand ->
                !(operand instanceof Local || operand instanceof Traffic && part instanceof Sum))
        .forEach(this::findSums);
  }

  /** The sum of the term that has this {@link SumId}. */
  public Optional<Multiple> sum(long id) {
    return Optional.ofNullable(sumsById.get(id));
  }

  /**
   * The facts, with whatever bound the evidence shows. That need not be the one that it claims. The
   * flows must name only events of the run.
   */
  public SumFacts establish(SumBound bound, CutInterval cuts, SumFacts facts) {
    List<Multiple> mix = new ArrayList<>();
    for (SumBound.Multiple named : bound.mix()) {
      sum(named.sum())
          .filter(_ -> named.factor() != 0)
          .ifPresent(
              it ->
                  mix.add(
                      new Multiple(it.weights(), Math.multiplyExact(it.factor(), named.factor()))));
    }
    List<List<Multiple>> mixes =
        mix.isEmpty()
            ? wanted.stream().limit(CheckerLimits.MOST_GUESSES).map(List::of).toList()
            : List.of(mix);
    for (List<Multiple> each : mixes) {
      facts = facts.and(each, ceiling(total(each, cuts), cuts, bound));
    }
    return facts;
  }

  /**
   * Each set of windows costs two passes over the run. So those that all questions share come
   * first, and they are narrowed to the slice only where that is needed.
   */
  private long ceiling(GroundTerm sum, CutInterval cuts, SumBound bound) {
    if (slice == null) {
      slice = new ConjunctSlice(term, meter);
    }
    var ceiling =
        new SumCeiling(sum, slice, new ArcCheck(cuts, slice, meter), forms.ceilings, meter);
    if (cuts.isWhole() && bound.windows().isEmpty()) {
      long most =
          ceiling.over(
              forms.ceilings.ofLongestChain(windowCache), List.of(), bound.most(), cuts.run());
      if (most <= bound.most()) {
        return most;
      }
    }
    ChainWindows windows = forms.ceilings.windowsOf(cuts, bound.chain(), windowCache).orElse(null);
    if (windows == null) {
      return sum.max();
    }
    long most = ceiling.over(windows, bound.windows(), bound.most(), cuts.run());
    return most <= bound.most() || slice.isTrivial()
        ? most
        : ceiling.over(windows.narrowed(slice, meter), bound.windows(), bound.most(), cuts.run());
  }

  private GroundTerm total(List<Multiple> mix, CutInterval cuts) {
    List<Part> parts = new ArrayList<>();
    for (Multiple multiple : mix) {
      GroundTerm total = multiple.weights().total(cuts.run(), meter);
      parts.add(new Part(multiple.factor(), Restriction.of(total, cuts, meter)));
    }
    return new TermBuilder(cuts.run(), meter).sum(0, parts);
  }
}
