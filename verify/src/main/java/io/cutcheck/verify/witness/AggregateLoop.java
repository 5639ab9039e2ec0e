package io.cutcheck.verify.witness;

import io.cutcheck.query.Expr.Fold;
import io.cutcheck.query.Renaming;
import io.cutcheck.query.meter.Meter;
import io.cutcheck.query.proof.Binding;
import io.cutcheck.verify.witness.CompiledExpr.NameRead;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.function.Supplier;

/**
 * The loop over one name, which folds what the loops inside it give. It has two shortcuts. An
 * {@code any} first tries the members that the witness hints at. And a result that took long is
 * remembered, under the values of all that it read of the names outside.
 */
final class AggregateLoop {
  private static final long STEPS_WORTH_REMEMBERING = 400;
  private static final int MOST_REMEMBERED = 200_000;

  private final MemberSelector members;
  private final Fold fold;
  private final List<NameRead> outerReads;
  private final Supplier<OptionalLong> inner;
  private final Meter meter;
  private final List<Long> untriedHints = new ArrayList<>();
  private final Map<LongList, OptionalLong> remembered = new HashMap<>();

  /** Empty until some tuple has been folded in. */
  private OptionalLong result;

  AggregateLoop(
      LoopName name,
      MemberSelector members,
      Fold fold,
      List<NameRead> outerReads,
      Supplier<OptionalLong> inner,
      ExprCompiler compiler) {
    this.members = members;
    this.fold = fold;
    this.outerReads = outerReads;
    this.inner = inner;
    this.meter = compiler.meter();
    for (Binding hint : compiler.hints()) {
      if (fold == Fold.ANY
          && hint.name().equals(Renaming.asWritten(name.text))
          && hint.domain().equals(name.domain.span())) {
        untriedHints.add(name.memberFor(hint.member(), hint.state(), compiler.cut()));
      }
    }
  }

  static boolean allTrue(List<CompiledExpr> conditions) {
    for (int i = 0; i < conditions.size(); i++) {
      if (!conditions.get(i).isTrue()) {
        return false;
      }
    }
    return true;
  }

  /** Nothing, if no tuple is selected. */
  OptionalLong fold() {
    OptionalLong known = remembered.isEmpty() ? null : remembered.get(outerValues());
    if (known != null) {
      return known;
    }
    long start = meter.used();
    result = OptionalLong.empty();
    while (!untriedHints.isEmpty()) {
      if (members.selects(untriedHints.removeLast()) && addInner()) {
        return result;
      }
    }
    members.forEachSelected(this::addInner);
    if (meter.used() - start > STEPS_WORTH_REMEMBERING) {
      if (remembered.size() == MOST_REMEMBERED) {
        remembered.clear();
      }
      remembered.put(outerValues(), result);
    }
    return result;
  }

  /** Folds in the present member, and says whether that settles the result. */
  private boolean addInner() {
    OptionalLong more = inner.get();
    if (more.isPresent()) {
      result =
          result.isEmpty() ? more : OptionalLong.of(combine(result.getAsLong(), more.getAsLong()));
    }
    return fold == Fold.ANY && result.orElse(0) != 0;
  }

  private long combine(long a, long b) {
    return switch (fold) {
      case SUM, COUNT -> Math.addExact(a, b);
      case MIN, ALL -> Math.min(a, b);
      case MAX, ANY -> Math.max(a, b);
    };
  }

  private LongList outerValues() {
    meter.charge(8L * outerReads.size());
    LongList seen = new LongArrayList(outerReads.size());
    outerReads.forEach(read -> seen.add(read.seen().getAsLong()));
    return seen;
  }
}
