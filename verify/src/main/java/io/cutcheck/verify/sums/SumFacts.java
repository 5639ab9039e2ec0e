package io.cutcheck.verify.sums;

import io.cutcheck.query.meter.Meter;
import io.cutcheck.verify.term.GroundTerm;
import io.cutcheck.verify.term.GroundTerm.Constant;
import io.cutcheck.verify.term.GroundTerm.Sum;
import io.cutcheck.verify.term.GroundTerm.Threshold;
import io.cutcheck.verify.term.GroundTerm.Traffic;
import io.cutcheck.verify.term.TermRewriter;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Upper bounds on weighted mixes of sums, which have been shown or assumed for the cuts of a case.
 * Immutable.
 */
public record SumFacts(List<Fact> facts) {
  public static final SumFacts NONE = new SumFacts(List.of());

  /** The weight of the cut under some weights, times a factor. */
  public record Multiple(EventWeights weights, long factor) {}

  /** The multiples add up to at most so much. */
  record Fact(List<Multiple> mix, long most) {}

  /** Null stands for no bound. */
  private record WeightRange(Long least, Long most) {
    static final WeightRange ANY = new WeightRange(null, null);

    /** The range once {@code factor} times the weight is known to be at most {@code bound}. */
    WeightRange given(long factor, long bound) {
      if (factor > 0) {
        long limit = Math.floorDiv(bound, factor);
        return new WeightRange(least, most == null ? limit : Math.min(most, limit));
      }
      long limit = Math.ceilDivExact(bound, factor);
      return new WeightRange(least == null ? limit : Math.max(least, limit), most);
    }

    boolean isEmpty() {
      return least != null && most != null && least > most;
    }

    /** The least value of {@code factor} times the weight. */
    Long floor(long factor) {
      Long end = factor > 0 ? least : most;
      return end == null ? null : Math.multiplyExact(factor, end);
    }
  }

  /** No factor may be 0. */
  public SumFacts and(List<Multiple> mix, long most) {
    List<Fact> more = new ArrayList<>(facts);
    more.add(new Fact(mix, most));
    return new SumFacts(more);
  }

  /** A term that has the same value at every cut where the facts hold, but tighter bounds. */
  public GroundTerm simplify(GroundTerm term, LinearForms forms, Meter meter) {
    if (facts.isEmpty()) {
      return term;
    }
    Map<EventWeights, WeightRange> ranges = new HashMap<>();
    for (Fact fact : facts) {
      if (fact.mix().size() == 1) {
        narrow(
            ranges, fact.mix().getFirst().weights(), fact.mix().getFirst().factor(), fact.most());
      }
    }
    GroundTerm tightened = new Tightening(ranges, forms, meter).rewrite(term);
    if (ranges.values().stream().anyMatch(WeightRange::isEmpty)) {
      return Constant.ZERO;
    }
    if (tightened.max() == 0 || facts.stream().allMatch(fact -> fact.mix().size() == 1)) {
      return tightened;
    }
    for (GroundTerm conjunct : ConjunctSlice.conjunctsOf(term, meter)) {
      if (conjunct instanceof Threshold threshold) {
        LinearForm margin = forms.marginOf(threshold);
        narrow(ranges, margin.weights(), Math.negateExact(margin.unit()), margin.high());
      }
    }
    return facts.stream().anyMatch(fact -> isContradicted(fact, ranges))
        ? Constant.ZERO
        : tightened;
  }

  private static void narrow(
      Map<EventWeights, WeightRange> ranges, EventWeights sum, long factor, long most) {
    ranges.put(sum, ranges.getOrDefault(sum, WeightRange.ANY).given(factor, most));
  }

  private static boolean isContradicted(Fact fact, Map<EventWeights, WeightRange> ranges) {
    long least = 0;
    for (Multiple multiple : fact.mix()) {
      Long floor =
          ranges.getOrDefault(multiple.weights(), WeightRange.ANY).floor(multiple.factor());
      if (floor == null) {
        return false;
      }
      least = Math.addExact(least, floor);
    }
    return least > fact.most();
  }

  /** Gives each sum the bounds that follow from the range of its weight. */
  private static final class Tightening extends TermRewriter {
    private final Map<EventWeights, WeightRange> ranges;
    private final LinearForms forms;

    Tightening(Map<EventWeights, WeightRange> ranges, LinearForms forms, Meter meter) {
      super(meter);
      this.ranges = ranges;
      this.forms = forms;
    }

    @Override
    protected GroundTerm replace(GroundTerm term) {
      if (!(term instanceof Sum || term instanceof Traffic)) {
        return withRewrittenOperands(term);
      }
      LinearForm form = forms.of(term);
      GroundTerm rebuilt = form.isExact() ? term : withRewrittenOperands(term);
      WeightRange range = ranges.getOrDefault(form.weights(), WeightRange.ANY);
      // What the term's own bounds say of the weight may be needed for a mix.
      narrow(ranges, form.weights(), form.unit(), Math.subtractExact(term.max(), form.low()));
      narrow(
          ranges,
          form.weights(),
          Math.negateExact(form.unit()),
          Math.subtractExact(form.high(), term.min()));
      Long below = range.floor(form.unit());
      Long above = range.floor(Math.negateExact(form.unit()));
      long min =
          below == null ? rebuilt.min() : Math.max(rebuilt.min(), Math.addExact(form.low(), below));
      long max =
          above == null
              ? rebuilt.max()
              : Math.min(rebuilt.max(), Math.subtractExact(form.high(), above));
      if (min == rebuilt.min() && max == rebuilt.max()) {
        return rebuilt;
      }
      // Bounds that cross mean that the facts hold at no cut, so any value will do.
      if (min >= max) {
        return new Constant(Math.min(min, rebuilt.max()));
      }
      // Messages keep their own bounds, from which the slice works out what each one costs.
      return new Sum(Inequality.constantOf(rebuilt), Inequality.partsOf(rebuilt), min, max);
    }
  }
}
