package io.cutcheck.verify.sums;

import io.cutcheck.query.meter.Meter;
import io.cutcheck.verify.run.Run;
import io.cutcheck.verify.term.GroundTerm;
import io.cutcheck.verify.term.GroundTerm.Local;
import io.cutcheck.verify.term.GroundTerm.Part;
import io.cutcheck.verify.term.GroundTerm.Sum;
import io.cutcheck.verify.term.GroundTerm.Threshold;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;

/**
 * Two ascending locals that a condition holds level. At its cuts both have a value that they share.
 * So an event that raises either is in the cut just if that value is at least the next shared one.
 */
public record LevelPair(Local one, Local other) {
  private static final int STEPS_PER_SEARCH = 6;

  /**
   * The pair with the most pieces, of those whose difference two conjuncts bound by 0 from each
   * side.
   */
  public static Optional<LevelPair> in(GroundTerm condition, Predicate<Local> ascends) {
    List<GroundTerm> conjuncts = condition.conjuncts();
    LevelPair best = null;
    for (int at = 1; at < conjuncts.size(); at++) {
      if (conjuncts.get(at - 1) instanceof Threshold(Sum gap, long least, boolean reached)
          && least == 0
          && reached
          && conjuncts.get(at) instanceof Threshold upper
          && upper.term() == gap
          && upper.bound() == 1
          && !upper.reached()
          && sidesOf(gap) instanceof LevelPair pair
          && ascends.test(pair.one)
          && ascends.test(pair.other)
          && (best == null || pair.pieces() > best.pieces())) {
        best = pair;
      }
    }
    return Optional.ofNullable(best);
  }

  /** Null unless it is one local less another. */
  private static LevelPair sidesOf(Sum gap) {
    return gap.constant() == 0
            && gap.parts().size() == 2
            && gap.parts().getFirst() instanceof Part(long factor, Local one)
            && gap.parts().getLast() instanceof Part(long opposite, Local other)
            && Math.abs(factor) == 1
            && opposite == -factor
        ? new LevelPair(one, other)
        : null;
  }

  /** Whether it is a bound on this pair's difference. */
  public boolean isComparedBy(GroundTerm conjunct) {
    return conjunct instanceof Threshold(Sum gap, _, _) && equals(sidesOf(gap));
  }

  private int pieces() {
    return one.pieces() + other.pieces();
  }

  /**
   * An event that is in the same cuts as this one, or one of the two constants of {@link
   * TiedEvents}.
   */
  int representative(int event, Run run, Meter meter) {
    int process = run.processOf(event);
    Local own = process == one.process() ? one : other;
    int piece = own.pieceAt(run.number(event));
    if (own.process() != process
        || piece == own.first()
        || own.states()[piece] != run.number(event)) {
      return event;
    }
    Local partner = own == one ? other : one;
    for (; piece <= own.last(); piece++) {
      meter.charge(STEPS_PER_SEARCH);
      int twin =
          Arrays.binarySearch(
              partner.values(), partner.first(), partner.last() + 1, own.values()[piece]);
      if (twin == partner.first()) {
        return TiedEvents.IN_ALL;
      } else if (twin >= 0) {
        return run.first(one.process()) + one.states()[own == one ? piece : twin] - 1;
      }
    }
    return TiedEvents.IN_NONE;
  }
}
