package io.cutcheck.verify.solved;

import io.cutcheck.query.meter.Meter;
import io.cutcheck.verify.order.CutInterval;
import io.cutcheck.verify.run.Run;
import io.cutcheck.verify.term.GroundTerm;
import io.cutcheck.verify.term.GroundTerm.Binary;
import io.cutcheck.verify.term.GroundTerm.Choice;
import io.cutcheck.verify.term.GroundTerm.Constant;
import io.cutcheck.verify.term.GroundTerm.Extreme;
import io.cutcheck.verify.term.GroundTerm.Local;
import io.cutcheck.verify.term.GroundTerm.Part;
import io.cutcheck.verify.term.GroundTerm.Sum;
import io.cutcheck.verify.term.GroundTerm.Threshold;
import io.cutcheck.verify.term.GroundTerm.Traffic;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * Leaves out cuts that others are as good as. A true cut stays true when it gives up, last first,
 * the events that never help the condition and that no helpful one needs. It also stays true when
 * it takes, first first, those that never harm it and that need no harmful one.
 */
final class PureEvents {
  private final CutInterval cuts;
  private final Run run;
  private final Meter meter;
  private final SharedParts shared = new SharedParts();
  private final Set<GroundTerm> wantedHigh = Collections.newSetFromMap(new IdentityHashMap<>());
  private final Set<GroundTerm> wantedLow = Collections.newSetFromMap(new IdentityHashMap<>());

  // By process: the state that its last helpful event leads to, and its first harmful one.
  private final int[] lastHelp;
  private final int[] firstHarm;

  private PureEvents(CutInterval cuts, Meter meter) {
    this.cuts = cuts;
    this.run = cuts.run();
    this.meter = meter;
    lastHelp = cuts.lower().clone();
    firstHarm = IntStream.of(cuts.upper()).map(it -> it + 1).toArray();
  }

  /** Some of the cuts, of which one is true if any is. The condition is restricted to them all. */
  static CutInterval narrow(GroundTerm condition, CutInterval cuts, Meter meter) {
    var found = new PureEvents(cuts, meter);
    found.want(condition, true, 0);
    int[] helpful = found.eventsBetween(found.lastHelp, cuts.upper());
    int[] upper = cuts.with(meter, helpful).orElseThrow().lower();
    var early = new CutInterval(cuts.order(), cuts.lower(), upper);
    int[] harmful = found.eventsBetween(found.firstHarm, upper);
    return new CutInterval(
        cuts.order(), early.without(meter, harmful).orElseThrow().upper(), upper);
  }

  /** The events that lead to these states, as far as they are open below the upper cut. */
  private int[] eventsBetween(int[] states, int[] upper) {
    return IntStream.range(0, states.length)
        .filter(it -> states[it] > cuts.lower()[it] && states[it] <= upper[it])
        .map(it -> cuts.order().first(it) + states[it] - 1)
        .toArray();
  }

  private void want(GroundTerm term, boolean high, int above) {
    meter.charge(4);
    if (term instanceof Constant
        || shared.isWorthRemembering(term, above) && !(high ? wantedHigh : wantedLow).add(term)) {
      return;
    }
    int depth = above + 1;
    switch (term) {
      case Constant _ -> {}
      case Local it -> wantLocal(it, high);
      case Traffic it -> wantTraffic(it, high);
      case Sum it -> {
        for (Part part : it.parts()) {
          want(part.term(), high == part.factor() > 0, depth);
        }
      }
      case Extreme it -> {
        for (GroundTerm operand : it.operands()) {
          want(operand, high, depth);
        }
      }
      case Threshold it -> want(it.term(), high == it.reached(), depth);
      case Choice it -> {
        want(it.then(), high, depth);
        want(it.otherwise(), high, depth);
        wantFactor(it.condition(), it.then(), it.otherwise(), high, depth);
      }
      case Binary it -> wantBinary(it, high, depth);
    }
  }

  /** The factor is multiplied by the difference of two terms. */
  private void wantFactor(
      GroundTerm factor, GroundTerm one, GroundTerm other, boolean high, int depth) {
    if (one.max() > other.min()) {
      want(factor, high, depth);
    }
    if (one.min() < other.max()) {
      want(factor, !high, depth);
    }
  }

  private void wantBinary(Binary term, boolean high, int depth) {
    switch (term.operation()) {
      case AT_LEAST -> {
        want(term.left(), high, depth);
        want(term.right(), !high, depth);
      }
      case MULTIPLY -> {
        wantFactor(term.left(), term.right(), Constant.ZERO, high, depth);
        wantFactor(term.right(), term.left(), Constant.ZERO, high, depth);
      }
      case DIVIDE -> wantFactor(term.left(), term.right(), Constant.ZERO, high, depth);
      default -> {
        for (GroundTerm operand : term.operands()) {
          want(operand, true, depth);
          want(operand, false, depth);
        }
      }
    }
  }

  private void wantLocal(Local local, boolean high) {
    meter.charge(local.pieces() / 2);
    for (int piece = local.first() + 1; piece <= local.last(); piece++) {
      boolean rises = local.values()[piece] > local.values()[piece - 1];
      note(local.process(), local.states()[piece], rises == high);
    }
  }

  private void wantTraffic(Traffic traffic, boolean high) {
    meter.charge(4L * traffic.messages().length);
    for (int at = 0; at < traffic.messages().length; at++) {
      boolean isWanted = traffic.weights()[at] > 0 == high;
      noteEvent(run.send(traffic.messages()[at]), isWanted);
      if (run.receive(traffic.messages()[at]) != Run.LOST) {
        noteEvent(run.receive(traffic.messages()[at]), !isWanted);
      }
    }
  }

  private void noteEvent(int event, boolean helps) {
    int process = run.processOf(event);
    note(process, event - run.first(process) + 1, helps);
  }

  private void note(int process, int state, boolean helps) {
    if (state <= cuts.lower()[process] || state > cuts.upper()[process]) {
      return;
    }
    if (helps) {
      lastHelp[process] = Math.max(lastHelp[process], state);
    } else {
      firstHarm[process] = Math.min(firstHarm[process], state);
    }
  }
}
