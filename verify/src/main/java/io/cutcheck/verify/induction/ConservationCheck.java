package io.cutcheck.verify.induction;

import io.cutcheck.query.meter.Meter;
import io.cutcheck.verify.order.CutInterval;
import io.cutcheck.verify.order.HappenedBefore;
import io.cutcheck.verify.run.Run;
import io.cutcheck.verify.sums.EventWeightsBuilder;
import io.cutcheck.verify.sums.LinearForm;
import io.cutcheck.verify.term.GroundTerm;
import io.cutcheck.verify.term.GroundTerm.Constant;
import io.cutcheck.verify.term.GroundTerm.Part;
import io.cutcheck.verify.term.GroundTerm.Sum;
import io.cutcheck.verify.term.GroundTerm.Threshold;
import io.cutcheck.verify.term.GroundTerm.Traffic;
import io.cutcheck.verify.term.TermRewriter;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.ArrayList;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;

/**
 * Checks the step {@code induction}. If each event changes a sum by one amount throughout its box,
 * then at any consistent cut the sum is its value at the empty cut plus the amounts of the cut's
 * events. Such a sum is replaced by that linear form, which for a conservation law is a constant.
 * Any other sum stays as it is. One pass over the events serves all the sums of a condition.
 */
public final class ConservationCheck extends TermRewriter {
  private final Run run;
  private final Map<GroundTerm, CandidateSum> candidates = new IdentityHashMap<>();

  /** The non-linear addends of all candidates, each candidate's together, with their sums. */
  private final List<Part> addends = new ArrayList<>();

  private final List<CandidateSum> sumOfAddend = new ArrayList<>();

  /** What is known of the non-linear addends of one sum, taken together. */
  private static final class CandidateSum {
    final IntList events = new IntArrayList();
    final LongList changes = new LongArrayList();
    long atStart;
    boolean failed;
  }

  private ConservationCheck(Run run, Meter meter) {
    super(meter);
    this.run = run;
  }

  /**
   * A term with the same value at every consistent cut.
   *
   * @param term should have its compared sums whole, with nothing lifted out of them
   */
  public static GroundTerm linearised(
      GroundTerm term, HappenedBefore order, CaseCloser closer, Meter meter) {
    var check = new ConservationCheck(order.run(), meter);
    int[] empty = new int[order.processes()];
    check.collect(
        term,
        new CutInterval(order, empty, empty),
        Collections.newSetFromMap(new IdentityHashMap<>()));
    if (!check.addends.isEmpty()) {
      check.sweep(new EventBoxes(order, meter), closer);
    }
    return check.rewrite(term);
  }

  /** The candidates are the outermost sums that have several addends. */
  private void collect(GroundTerm term, CutInterval start, Set<GroundTerm> seen) {
    meter.charge(10);
    if (term.operands().isEmpty() || !seen.add(term)) {
      return;
    }
    if (!(term instanceof Sum sum) || sum.parts().size() == 1) {
      term.operands().forEach(operand -> collect(operand, start, seen));
      return;
    }
    var bounds = new TermInterval(run, meter);
    for (Part part : sum.parts()) {
      if (!part.isLinear()) {
        CandidateSum candidate = candidates.computeIfAbsent(sum, _ -> new CandidateSum());
        candidate.failed |= !bounds.isExact(part.term(), start);
        candidate.atStart =
            Math.addExact(candidate.atStart, Math.multiplyExact(part.factor(), bounds.low));
        addends.add(part);
        sumOfAddend.add(candidate);
      }
    }
  }

  private void sweep(EventBoxes boxes, CaseCloser closer) {
    var index = new ChangeIndex(run, meter);
    addends.forEach(addend -> index.add(addend.term()));
    if (index.hasLongLocals()) {
      boxes.learnWholePast();
    }
    var change = new EventChange(run, boxes, closer, meter);
    IntList changed = new IntArrayList();
    List<Part> ofOneSum = new ArrayList<>();
    int failures = 0;
    while (failures < candidates.size() && boxes.advance()) {
      index.changedBy(boxes.event(), changed);
      for (int i = 0; i < changed.size(); i++) {
        CandidateSum sum = sumOfAddend.get(changed.getInt(i));
        ofOneSum.add(addends.get(changed.getInt(i)));
        if (i + 1 == changed.size() || sumOfAddend.get(changed.getInt(i + 1)) != sum) {
          failures += !sum.failed && !note(sum, boxes.event(), change.of(ofOneSum)) ? 1 : 0;
          ofOneSum.clear();
        }
      }
    }
  }

  /** False if the sum has failed. */
  private static boolean note(CandidateSum sum, int event, OptionalLong change) {
    sum.failed = change.isEmpty();
    if (change.orElse(0) != 0) {
      sum.events.add(event);
      sum.changes.add(change.getAsLong());
    }
    return !sum.failed;
  }

  @Override
  protected GroundTerm replace(GroundTerm term) {
    if (term instanceof Threshold it) {
      // Even if its sum stays, what was left in it is now lifted out as usual.
      GroundTerm reached = terms.atLeast(rewrite(it.term()), it.bound());
      return it.reached() ? reached : terms.not(reached);
    }
    if (!(term instanceof Sum sum) || sum.parts().size() == 1) {
      return withRewrittenOperands(term);
    }
    CandidateSum candidate = candidates.get(sum);
    if (candidate == null) {
      return sum.parts().stream().allMatch(Part::isLinear)
              && sum.operands().stream().anyMatch(Traffic.class::isInstance)
          ? constantIfSo(sum)
          : sum;
    }
    if (candidate.failed) {
      return sum;
    }
    EventWeightsBuilder weights = EventWeightsBuilder.ofLinearParts(sum, run, meter);
    for (int i = 0; i < candidate.events.size(); i++) {
      weights.add(candidate.events.getInt(i), candidate.changes.getLong(i));
    }
    LinearForm form = weights.toForm(candidate.atStart, candidate.atStart);
    return terms.sum(form.low(), List.of(new Part(form.unit(), form.weights().total(run, meter))));
  }

  /** A linear sum needs no boxes: its changes, added up by event, cancel or do not. */
  private GroundTerm constantIfSo(Sum linear) {
    LinearForm form = EventWeightsBuilder.ofLinearParts(linear, run, meter).toForm(0, 0);
    return form.weights().areAllZero() ? new Constant(form.low()) : linear;
  }
}
