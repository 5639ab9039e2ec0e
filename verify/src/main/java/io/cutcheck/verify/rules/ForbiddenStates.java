package io.cutcheck.verify.rules;

import io.cutcheck.query.meter.Meter;
import io.cutcheck.verify.run.Run;
import io.cutcheck.verify.term.Term;
import io.cutcheck.verify.term.Term.Local;
import io.cutcheck.verify.term.Term.Part;
import io.cutcheck.verify.term.Term.Threshold;
import io.cutcheck.verify.term.Term.Traffic;
import io.cutcheck.verify.term.TermBuilder;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.List;

/**
 * What a conjunction rules out one process or one message at a time: the states at which a local
 * conjunct is false, and the states and messages that would cost an inequality more than its slack.
 * A message that can't be in flight gives an arrow from its send to its receive.
 */
final class ForbiddenStates {
  static final ForbiddenStates NONE = new ForbiddenStates(null, List.of(), Meter.unlimited());

  private final Int2ObjectOpenHashMap<Term> guards = new Int2ObjectOpenHashMap<>();
  private final IntArrayList sends = new IntArrayList();
  private final IntArrayList receives = new IntArrayList();
  private final IntArrayList impossibleSends = new IntArrayList();
  private final ImplicationIndex forward;
  private final ImplicationIndex backward;

  ForbiddenStates(Run run, List<Term> conjuncts, Meter meter) {
    TermBuilder logic = new TermBuilder(meter);
    for (Term conjunct : conjuncts) {
      if (conjunct instanceof Local local) {
        guards.merge(local.process(), local, logic::and);
      } else if (conjunct instanceof Threshold threshold) {
        tighten(run, Inequality.of(threshold), logic, meter);
      }
    }
    meter.charge(20L * sends.size());
    forward = new ImplicationIndex(run, false, sends.size(), sends::getInt, receives::getInt);
    backward = new ImplicationIndex(run, true, sends.size(), sends::getInt, receives::getInt);
  }

  private void tighten(Run run, Inequality inequality, TermBuilder logic, Meter meter) {
    meter.charge(10L * inequality.parts().size());
    long slack = inequality.slack();
    for (Part part : inequality.parts()) {
      long needed = Math.subtractExact(part.max(), slack);
      if (part.min() >= needed) {
        continue;
      }
      if (part.term() instanceof Local local) {
        guards.merge(
            local.process(), logic.atLeast(logic.sum(0, List.of(part)), needed), logic::and);
      } else if (part.term() instanceof Traffic traffic) {
        meter.charge(traffic.messages().length);
        for (int i = 0; i < traffic.messages().length; i++) {
          if (Math.multiplyExact(part.factor(), traffic.weights()[i]) < -slack) {
            bar(run, traffic.messages()[i]);
          }
        }
      }
    }
  }

  private void bar(Run run, int message) {
    if (run.receive(message) == Run.LOST) {
      impossibleSends.add(run.send(message));
    } else {
      sends.add(run.send(message));
      receives.add(run.receive(message));
    }
  }

  boolean isEmpty() {
    return guards.isEmpty() && sends.isEmpty() && impossibleSends.isEmpty();
  }

  boolean allows(int process, int state) {
    Term guard = guards.get(process);
    return guard instanceof Local local ? local.isTrueAt(state) : guard == null || guard.min() != 0;
  }

  ImplicationIndex arrows(boolean mirrored) {
    return mirrored ? backward : forward;
  }

  /** The sends of lost messages that can't be in flight. */
  int[] impossibleSends() {
    return impossibleSends.toIntArray();
  }
}
