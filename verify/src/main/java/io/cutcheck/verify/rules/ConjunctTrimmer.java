package io.cutcheck.verify.rules;

import io.cutcheck.query.meter.Meter;
import io.cutcheck.verify.order.ShrinkingBox;
import io.cutcheck.verify.run.Run;
import io.cutcheck.verify.sums.Inequality;
import io.cutcheck.verify.term.GroundTerm;
import io.cutcheck.verify.term.GroundTerm.Local;
import io.cutcheck.verify.term.GroundTerm.Part;
import io.cutcheck.verify.term.GroundTerm.Threshold;
import io.cutcheck.verify.term.GroundTerm.Traffic;

/**
 * Elimination on a {@link ShrinkingBox}. It drops only cuts at which a local conjunct is false, or
 * at which one part of an inequality costs more than its slack. Each method returns false if no cut
 * is left.
 */
record ConjunctTrimmer(ShrinkingBox box, Run run, Meter meter) {
  /** Barring goes round all messages and gains only at the ends, so a wider box is split first. */
  private static final int MOST_BARRED = 4096;

  /** The term has been restricted to the box, or to a larger one. */
  boolean trim(GroundTerm term) {
    meter.charge(term.conjuncts().size());
    for (GroundTerm conjunct : term.conjuncts()) {
      if (conjunct instanceof Local && !trim(new Part(1, conjunct), 0)
          || conjunct instanceof Threshold threshold && !trim(Inequality.of(threshold))) {
        return false;
      }
    }
    return true;
  }

  private boolean trim(Inequality inequality) {
    meter.charge(4L * inequality.parts().size());
    long slack = inequality.slack();
    for (Part part : inequality.parts()) {
      if (part.min() < Math.subtractExact(part.max(), slack) && !trim(part, slack)) {
        return false;
      }
    }
    return true;
  }

  private boolean trim(Part part, long slack) {
    return switch (part.term()) {
      case Local it -> keepAtLeast(it, part.factor(), part.max() - slack);
      case Traffic it -> it.messages().length > MOST_BARRED || bar(it, part.factor(), slack);
      default -> true;
    };
  }

  private boolean keepAtLeast(Local local, long factor, long needed) {
    int first = local.first();
    int last = local.last();
    while (first <= last && Math.multiplyExact(factor, local.values()[first]) < needed) {
      first++;
    }
    while (first < last && Math.multiplyExact(factor, local.values()[last]) < needed) {
      last--;
    }
    meter.charge(1 + (first - local.first() + local.last() - last) / 4);
    int before = run.first(local.process()) - 1;
    return first <= last
        && (first == local.first() || box.with(before + local.states()[first]))
        && (last == local.last() || box.without(before + local.end(last)));
  }

  private boolean bar(Traffic traffic, long factor, long slack) {
    for (int mark = -1; mark != box.mark(); ) {
      mark = box.mark();
      meter.charge(3L * traffic.messages().length);
      for (int i = 0; i < traffic.messages().length; i++) {
        if (!box.follow(traffic.messages()[i])
            || Math.multiplyExact(factor, traffic.weights()[i]) < -slack
                && !land(traffic.messages()[i])) {
          return false;
        }
      }
    }
    return true;
  }

  private boolean land(int message) {
    int send = run.send(message);
    int receive = run.receive(message);
    return receive == Run.LOST || box.isInNone(run.destination(message), receive)
        ? box.without(send)
        : !box.isInAll(run.processOf(send), send) || box.with(receive);
  }
}
