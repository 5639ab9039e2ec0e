package io.cutcheck.verify.induction;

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
import io.cutcheck.verify.term.Operation.Basic;

/**
 * Interval arithmetic for one small term in one box. It allocates nothing, since an induction asks
 * millions of times, and so leaves its result in {@link #low} and {@link #high}.
 */
final class TermInterval {
  long low;
  long high;

  /** A state in the box at which a local that was read changes; the process is -1 if none does. */
  int openProcess;

  int openState;

  private final Run run;
  private final Meter meter;
  private int[] lower;
  private int[] upper;
  private long steps;

  // Neighbouring terms often compare one watermark with different bounds.
  private GroundTerm lastCompared;
  private long comparedLow;
  private long comparedHigh;

  TermInterval(Run run, Meter meter) {
    this.run = run;
    this.meter = meter;
  }

  /** Call it again whenever the box has changed. */
  TermInterval in(CutInterval box) {
    lower = box.lower();
    upper = box.upper();
    lastCompared = null;
    openProcess = -1;
    return this;
  }

  /** Bounds the term, and says whether it has only one value. */
  boolean isExact(GroundTerm term) {
    steps = 0;
    bound(term);
    meter.charge(steps);
    return low == high;
  }

  private void bound(GroundTerm term) {
    steps += 2;
    switch (term) {
      case Local it -> local(it);
      case Extreme it -> extreme(it);
      case Choice it -> choice(it);
      case Constant it -> set(it.value(), it.value());
      case Sum it -> sum(it);
      case Threshold it -> threshold(it);
      case Binary it -> binary(it);
      case Traffic it -> traffic(it);
    }
  }

  private void threshold(Threshold it) {
    if (it.term() != lastCompared) {
      bound(it.term());
      lastCompared = it.term();
      comparedLow = low;
      comparedHigh = high;
    }
    boolean surely = it.reached() ? comparedLow >= it.bound() : comparedHigh < it.bound();
    boolean perhaps = it.reached() ? comparedHigh >= it.bound() : comparedLow < it.bound();
    set(surely ? 1 : 0, perhaps ? 1 : 0);
  }

  private void local(Local local) {
    int piece = local.pieceAt(lower[local.process()]);
    set(local.values()[piece], local.values()[piece]);
    for (; local.end(piece) <= upper[local.process()]; steps++) {
      openProcess = local.process();
      openState = local.end(piece);
      long value = local.values()[++piece];
      set(Math.min(low, value), Math.max(high, value));
    }
  }

  private void extreme(Extreme extreme) {
    Basic pick = extreme.greatest() ? Basic.MAX : Basic.MIN;
    long least = extreme.greatest() ? extreme.min() : extreme.max();
    long most = least;
    long unbeatable = extreme.greatest() ? extreme.max() : extreme.min();
    for (int i = 0; i < extreme.operands().size() && (least != unbeatable || most != least); i++) {
      bound(extreme.operands().get(i));
      least = pick.apply(least, low);
      most = pick.apply(most, high);
    }
    set(least, most);
  }

  private void choice(Choice choice) {
    bound(choice.condition());
    if (low == high) {
      bound(low != 0 ? choice.then() : choice.otherwise());
      return;
    }
    bound(choice.then());
    long thenLow = low;
    long thenHigh = high;
    bound(choice.otherwise());
    set(Math.min(thenLow, low), Math.max(thenHigh, high));
  }

  private void sum(Sum sum) {
    long least = sum.constant();
    long most = least;
    for (Part part : sum.parts()) {
      bound(part.term());
      long factor = part.factor();
      least = Math.addExact(least, Math.multiplyExact(factor, factor > 0 ? low : high));
      most = Math.addExact(most, Math.multiplyExact(factor, factor > 0 ? high : low));
    }
    set(least, most);
  }

  private void binary(Binary binary) {
    bound(binary.left());
    long leftLow = low;
    long leftHigh = high;
    bound(binary.right());
    set(
        binary.operation().bound(false, leftLow, leftHigh, low, high),
        binary.operation().bound(true, leftLow, leftHigh, low, high));
  }

  private void traffic(Traffic traffic) {
    steps += 2L * traffic.messages().length;
    set(0, 0);
    for (int i = 0; i < traffic.messages().length; i++) {
      int message = traffic.messages()[i];
      long weight = traffic.weights()[i];
      if (run.isIn(run.send(message), lower) && !run.isReceived(message, upper)) {
        set(low + weight, high + weight);
      } else if (run.isIn(run.send(message), upper) && !run.isReceived(message, lower)) {
        set(low + Math.min(weight, 0), high + Math.max(weight, 0));
      }
    }
  }

  private void set(long least, long most) {
    low = least;
    high = most;
  }
}
