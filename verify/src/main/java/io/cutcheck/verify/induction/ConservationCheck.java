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
import java.util.stream.IntStream;

/**
 * Checks the step {@code induction}. If each event changes a sum by one amount throughout its box,
 * then at any consistent cut the sum is its value at the empty cut plus the amounts of the cut's
 * events. Such a sum is replaced by that linear form, which for a conservation law is a constant.
 * Any other sum stays as it is. One pass over the events serves all the sums of a condition.
 */
public final class ConservationCheck extends TermRewriter {
  private final Run run;
  private final Map<GroundTerm, SignedCandidate> candidates = new IdentityHashMap<>();
  private final Map<GroundTerm, CandidateSum> byFirstAddend = new IdentityHashMap<>();
  private int unfailed;

  /** The non-linear addends of all candidates, each candidate's together, with their sums. */
  private final List<Part> addends = new ArrayList<>();

  private final List<CandidateSum> sumOfAddend = new ArrayList<>();

  /** What is known of the non-linear addends of one sum, taken together. */
  private static final class CandidateSum {
    final List<Part> addends;
    final IntList events = new IntArrayList();
    final LongList changes = new LongArrayList();
    long atStart;
    boolean failed;

    CandidateSum(List<Part> addends) {
      this.addends = addends;
    }
  }

  private record SignedCandidate(CandidateSum sum, long sign) {}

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
    List<Part> own = sum.parts().stream().filter(part -> !part.isLinear()).toList();
    if (own.isEmpty()) {
      return;
    }
    // A law that is written as two inequalities has the same addends twice.
    CandidateSum like = byFirstAddend.get(own.getFirst().term());
    long sign = like == null ? 0 : signRelating(own, like.addends);
    candidates.put(
        sum,
        sign != 0
            ? new SignedCandidate(like, sign)
            : new SignedCandidate(newCandidate(own, start), 1));
    byFirstAddend.putIfAbsent(own.getFirst().term(), candidates.get(sum).sum);
  }

  /** 1 if the lists are the same, -1 if each is the other negated, and else 0. */
  private long signRelating(List<Part> a, List<Part> b) {
    long sign = a.getFirst().factor() == b.getFirst().factor() ? 1 : -1;
    meter.charge(a.size());
    return a.size() == b.size()
            && IntStream.range(0, a.size())
                .allMatch(
                    i ->
                        a.get(i).term() == b.get(i).term()
                            && a.get(i).factor() == Math.multiplyExact(sign, b.get(i).factor()))
        ? sign
        : 0;
  }

  private CandidateSum newCandidate(List<Part> parts, CutInterval start) {
    var candidate = new CandidateSum(parts);
    var bounds = new TermInterval(run, meter).in(start);
    for (Part part : parts) {
      if (!bounds.isExact(part.term())) {
        throw new IllegalStateException("a term has several values at the empty cut");
      }
      candidate.atStart =
          Math.addExact(candidate.atStart, Math.multiplyExact(part.factor(), bounds.low));
      addends.add(part);
      sumOfAddend.add(candidate);
    }
    unfailed++;
    return candidate;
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
    while (unfailed > 0 && boxes.advance()) {
      index.changedBy(boxes.event(), changed);
      for (int i = 0; i < changed.size(); i++) {
        CandidateSum sum = sumOfAddend.get(changed.getInt(i));
        ofOneSum.add(addends.get(changed.getInt(i)));
        if (i + 1 == changed.size() || sumOfAddend.get(changed.getInt(i + 1)) != sum) {
          if (!sum.failed) {
            note(sum, boxes.event(), change.of(ofOneSum));
          }
          ofOneSum.clear();
        }
      }
    }
  }

  private void note(CandidateSum sum, int event, OptionalLong change) {
    if (change.isEmpty()) {
      sum.failed = true;
      unfailed--;
    } else if (change.getAsLong() != 0) {
      sum.events.add(event);
      sum.changes.add(change.getAsLong());
    }
  }

  @Override
  protected GroundTerm replace(GroundTerm term) {
    if (term instanceof Threshold it) {
      // Even if what it compares stays, minima, maxima and conditionals are now lifted out.
      GroundTerm reached = terms.atLeast(rewrite(it.term()), it.bound());
      return it.reached() ? reached : terms.not(reached);
    }
    if (!(term instanceof Sum sum) || sum.parts().size() == 1) {
      return withRewrittenOperands(term);
    }
    SignedCandidate signed = candidates.get(sum);
    if (signed == null) {
      return sum.parts().stream().allMatch(Part::isLinear)
              && sum.operands().stream().anyMatch(Traffic.class::isInstance)
          ? constantIfSo(sum)
          : sum;
    }
    CandidateSum candidate = signed.sum;
    if (candidate.failed) {
      return withRewrittenOperands(sum);
    }
    EventWeightsBuilder weights = EventWeightsBuilder.ofLinearParts(sum, run, meter);
    for (int i = 0; i < candidate.events.size(); i++) {
      weights.add(
          candidate.events.getInt(i),
          Math.multiplyExact(signed.sign, candidate.changes.getLong(i)));
    }
    long atStart = Math.multiplyExact(signed.sign, candidate.atStart);
    LinearForm form = weights.toForm(atStart, atStart);
    return terms.sum(form.low(), List.of(new Part(form.unit(), form.weights().total(run, meter))));
  }

  /** A linear sum needs no boxes: its changes, added up by event, cancel or do not. */
  private GroundTerm constantIfSo(Sum linear) {
    LinearForm form = EventWeightsBuilder.ofLinearParts(linear, run, meter).toForm(0, 0);
    return form.weights().areAllZero() ? new Constant(form.low()) : linear;
  }
}
