package io.cutcheck.verify.induction;

import io.cutcheck.query.meter.Meter;
import io.cutcheck.verify.term.GroundTerm;
import io.cutcheck.verify.term.GroundTerm.Binary;
import io.cutcheck.verify.term.GroundTerm.Choice;
import io.cutcheck.verify.term.GroundTerm.Constant;
import io.cutcheck.verify.term.GroundTerm.Extreme;
import io.cutcheck.verify.term.GroundTerm.Local;
import io.cutcheck.verify.term.GroundTerm.Part;
import io.cutcheck.verify.term.GroundTerm.Sum;
import io.cutcheck.verify.term.GroundTerm.Threshold;

/**
 * Finds out how one event changes a term in a box of states, by interval arithmetic that also
 * tracks what each part still depends on. An induction asks millions of times, so results are left
 * in fields. The term has no messages in flight.
 */
final class EventEffect {
  // What a term depends on. With both of the first two alone, it is a sum of a part for each.
  private static final int EVENT = 1;
  private static final int OTHERS = 2;
  private static final int ENTANGLED = 4;

  /** The box. On the event's process both ends are the state after the event. */
  final int[] lower;

  final int[] upper;

  private final Meter meter;
  private int process;
  private long steps;

  // Of the last term: its bounds, its value at the top of the box, and what it depends on.
  private long low;
  private long high;
  private long top;
  private int depends;

  /** If that includes others, one of those processes. */
  private int open;

  EventEffect(int processes, Meter meter) {
    this.meter = meter;
    this.lower = new int[processes];
    this.upper = new int[processes];
  }

  long valueAtTop(GroundTerm term) {
    steps = 0;
    bound(term);
    meter.charge(steps);
    return top;
  }

  /** Whether the process's last event changes the term by one amount throughout the box. */
  boolean isSteady(GroundTerm term, int ofProcess) {
    process = ofProcess;
    lower[process]--;
    valueAtTop(term);
    lower[process]++;
    return (depends & ENTANGLED) == 0;
  }

  /** The value of the last term at the top of its box. */
  long top() {
    return top;
  }

  /** The amount, just after the term was found to be steady. */
  long change(GroundTerm term) {
    if ((depends & EVENT) == 0) {
      return 0;
    }
    long after = top;
    upper[process] = --lower[process];
    long before = valueAtTop(term);
    upper[process] = ++lower[process];
    return Math.subtractExact(after, before);
  }

  /** A process that the change depends on, just after the term was found not to be steady. */
  int openProcess() {
    return open;
  }

  private void bound(GroundTerm term) {
    steps += 3;
    if (term instanceof Local it) {
      local(it);
    } else if (term instanceof Extreme it) {
      extreme(it);
    } else if (term instanceof Choice it) {
      choice(it);
    } else if (term instanceof Sum it) {
      sum(it);
    } else if (term instanceof Threshold it) {
      threshold(it);
    } else if (term instanceof Binary it) {
      binary(it);
    } else {
      long value = ((Constant) term).value();
      set(value, value, value, 0);
    }
  }

  private void set(long least, long most, long atTop, int dependsOn) {
    low = least;
    high = most;
    top = atTop;
    depends = least == most ? 0 : dependsOn;
  }

  /** What the result of a non-linear operation depends on, if its operands depend on this. */
  private static int mixed(int dependsOn) {
    return dependsOn == (EVENT | OTHERS) ? dependsOn | ENTANGLED : dependsOn;
  }

  /** The open process of the last term if it has one, and otherwise this. */
  private int openOr(int other) {
    return (depends & OTHERS) != 0 ? open : other;
  }

  private void local(Local local) {
    int piece = local.pieceAt(upper[local.process()]);
    long atTop = local.values()[piece];
    long least = atTop;
    long most = atTop;
    for (; piece > local.first() && local.states()[piece] > lower[local.process()]; steps++) {
      long value = local.values()[--piece];
      least = Math.min(least, value);
      most = Math.max(most, value);
    }
    open = local.process();
    set(least, most, atTop, open == process ? EVENT : OTHERS);
  }

  /** Only operands that can beat the surest one matter. Complementing reverses the order. */
  private void extreme(Extreme extreme) {
    long flip = extreme.greatest() ? 0 : -1;
    long unbeatable = extreme.greatest() ? extreme.max() : ~extreme.min();
    long surest = Long.MIN_VALUE;
    long atTop = surest;
    // The best that an operand can be: of all, of all but that one, and by what it depends on.
    long best = surest;
    long second = surest;
    long bestByEvent = surest;
    long bestByOthers = surest;
    long worstOfBest = surest;
    int dependsOfBest = 0;
    int openOfOthers = 0;
    for (int i = 0; i < extreme.operands().size() && surest < unbeatable; i++) {
      bound(extreme.operands().get(i));
      long worst = (flip == 0 ? low : high) ^ flip;
      long most = (flip == 0 ? high : low) ^ flip;
      surest = Math.max(surest, worst);
      atTop = Math.max(atTop, top ^ flip);
      second = Math.max(second, Math.min(best, most));
      if (most > best) {
        best = most;
        worstOfBest = worst;
        dependsOfBest = depends;
      }
      bestByEvent = (depends & EVENT) != 0 ? Math.max(bestByEvent, most) : bestByEvent;
      if ((depends & OTHERS) != 0 && most > bestByOthers) {
        bestByOthers = most;
        openOfOthers = open;
      }
    }
    int rivals = (bestByEvent > surest ? EVENT : 0) | (bestByOthers > surest ? OTHERS : 0);
    open = openOfOthers;
    set(
        flip == 0 ? surest : ~best,
        flip == 0 ? best : ~surest,
        atTop ^ flip,
        second <= worstOfBest ? dependsOfBest : mixed(rivals));
  }

  private void choice(Choice choice) {
    bound(choice.condition());
    boolean isMet = top != 0;
    if (low == high) {
      bound(isMet ? choice.then() : choice.otherwise());
      return;
    }
    int all = depends;
    int opened = open;
    bound(isMet ? choice.otherwise() : choice.then());
    long otherLow = low;
    long otherHigh = high;
    all |= depends;
    opened = openOr(opened);
    bound(isMet ? choice.then() : choice.otherwise());
    open = openOr(opened);
    set(Math.min(otherLow, low), Math.max(otherHigh, high), top, mixed(all | depends));
  }

  private void sum(Sum sum) {
    long least = sum.constant();
    long most = least;
    long atTop = least;
    int all = 0;
    int opened = 0;
    for (Part part : sum.parts()) {
      bound(part.term());
      long factor = part.factor();
      least = Math.addExact(least, Math.multiplyExact(factor, factor > 0 ? low : high));
      most = Math.addExact(most, Math.multiplyExact(factor, factor > 0 ? high : low));
      atTop += factor * top;
      opened = (all & ENTANGLED) == 0 ? openOr(opened) : opened;
      all |= depends;
    }
    open = opened;
    set(least, most, atTop, all);
  }

  private void threshold(Threshold it) {
    bound(it.term());
    long surely = it.reached() ? low : high;
    long perhaps = it.reached() ? high : low;
    set(it.valueFor(surely), it.valueFor(perhaps), it.valueFor(top), mixed(depends));
  }

  private void binary(Binary binary) {
    bound(binary.left());
    long leftLow = low;
    long leftHigh = high;
    long leftTop = top;
    int all = depends;
    int opened = open;
    bound(binary.right());
    open = openOr(opened);
    set(
        binary.operation().bound(false, leftLow, leftHigh, low, high),
        binary.operation().bound(true, leftLow, leftHigh, low, high),
        binary.operation().apply(leftTop, top),
        mixed(all | depends));
  }
}
