package io.cutcheck.verify.solved;

import static io.cutcheck.verify.solved.StateRanges.ANY;
import static io.cutcheck.verify.solved.StateRanges.END;
import static io.cutcheck.verify.solved.StateRanges.EVERYWHERE;
import static io.cutcheck.verify.solved.StateRanges.NOWHERE;
import static io.cutcheck.verify.solved.StateRanges.START;
import static java.lang.Math.addExact;
import static java.lang.Math.multiplyExact;
import static java.lang.Math.subtractExact;

import io.cutcheck.query.meter.Meter;
import io.cutcheck.verify.run.Run;
import io.cutcheck.verify.solved.SlidingLeaf.Flights;
import io.cutcheck.verify.solved.SlidingLeaf.Pieces;
import io.cutcheck.verify.solved.SlidingTerm.Compared;
import io.cutcheck.verify.solved.SlidingTerm.Either;
import io.cutcheck.verify.solved.SlidingTerm.Pick;
import io.cutcheck.verify.solved.SlidingTerm.Total;
import io.cutcheck.verify.solved.StateRanges.Union;
import java.util.ArrayList;
import java.util.List;

/**
 * Bounds a term in its window by weighted conditions, each an "or" of {@link StateRanges}.
 *
 * <p>Invariant: at each cut, the term exceeds its worst value by no more than the weight of the
 * rises that have a case with that cut. So a list of cases may always take in more cuts, and what
 * is too intricate is simply left out of an "and". Throughout, {@code high} says whether the term
 * or its negation is meant.
 */
final class Rises {
  /** It counts once, however many of its cases have the cut. */
  record Rise(long weight, StateRanges[] cases) {}

  /** There is too much to list. */
  static final class TooMany extends RuntimeException {
    private static final long serialVersionUID = 1;

    TooMany() {
      super(null, null, false, false);
    }
  }

  private static final int STEPS_PER_VISIT = 4;
  private static final int MOST_VISITS = 200_000;
  private static final int FEW_LEVELS = 8;
  private static final int FEW_PARTS = 3;
  private static final int FEW_PAIRS = 1024;
  private static final int FEW_CASES = 16;

  private final Run run;
  private int visits;

  private Rises(Run run) {
    this.run = run;
  }

  static List<Rise> of(SlidingTerm term, boolean high, Run run, Meter meter) {
    var lister = new Rises(run);
    List<Rise> rises = new ArrayList<>();
    try {
      lister.add(term, high, 1, EVERYWHERE, rises);
    } finally {
      meter.charge((long) STEPS_PER_VISIT * lister.visits);
    }
    return rises;
  }

  private void visit(int count) {
    visits += count;
    if (visits > MOST_VISITS) {
      throw new TooMany();
    }
  }

  /** Adds the rises of a term that counts so many times, and only under a guard. */
  private void add(
      SlidingTerm term, boolean high, long times, StateRanges[] guard, List<Rise> into) {
    visit(1);
    if (!term.isOpen() || guard.length == 0) {
      return;
    }
    if (term instanceof Total it) {
      visit(it.operands.length >>> 8);
      for (int slot = it.nextOpen(0); slot >= 0; slot = it.nextOpen(slot + 1)) {
        long factor = it.factors[slot];
        long own = multiplyExact(times, Math.absExact(factor));
        add(it.operands[slot], high == factor > 0, own, guard, into);
      }
    } else if (term instanceof Flights it) {
      addMessages(it, high, times, guard, into);
    } else if (term instanceof Either it) {
      addBranch(it, true, high, times, guard, into);
      addBranch(it, false, high, times, guard, into);
    } else {
      for (long level = term.worst(high); level < term.best(high); ) {
        long next = nextLevel(term, high, level);
        long weight = multiplyExact(times, subtractExact(next, level));
        into.add(new Rise(weight, and(guard, atLeast(term, high, level + 1))));
        level = next;
      }
    }
  }

  /** The next value that the term can have, or a greater one if they are too many to tell. */
  private long nextLevel(SlidingTerm term, boolean high, long level) {
    long next = term.best(high);
    long spread = subtractExact(term.max, term.min);
    if (spread > 1 && term instanceof Pieces it) {
      visit(1 + (it.last - it.first) / 8);
      for (int piece = it.first; piece <= it.last; piece++) {
        long value = high ? it.values[piece] : -it.values[piece];
        next = value > level ? Math.min(next, value) : next;
      }
      return next;
    }
    return spread <= FEW_LEVELS ? level + 1 : next;
  }

  private void addBranch(
      Either either,
      boolean isMet,
      boolean high,
      long times,
      StateRanges[] guard,
      List<Rise> into) {
    SlidingTerm value = either.operands[isMet ? 1 : 2];
    if (value.best(high) > either.worst(high)) {
      StateRanges[] taken = and(guard, whereIs(either.operands[0], isMet));
      long lead = subtractExact(value.worst(high), either.worst(high));
      if (lead > 0) {
        into.add(new Rise(multiplyExact(times, lead), taken));
      }
      add(value, high, times, taken, into);
    }
  }

  private void addMessages(
      Flights flights, boolean high, long times, StateRanges[] guard, List<Rise> into) {
    visit(flights.messages.length >>> 8);
    for (int slot = flights.nextOpen(0); slot >= 0; slot = flights.nextOpen(slot + 1)) {
      visit(1);
      long weight = flights.weights[slot];
      StateRanges[] cases =
          high == weight > 0
              ? new StateRanges[] {inFlight(flights, slot)}
              : notInFlight(flights, slot);
      into.add(new Rise(multiplyExact(times, Math.absExact(weight)), and(guard, cases)));
    }
  }

  private StateRanges inFlight(Flights flights, int slot) {
    int message = flights.messages[slot];
    StateRanges sent = flights.isSurelySent(slot) ? ANY : after(run.send(message), ANY);
    return flights.mayBeReceived(slot) ? before(run.receive(message), sent) : sent;
  }

  private StateRanges[] notInFlight(Flights flights, int slot) {
    var cases = new Union();
    if (!flights.isSurelySent(slot)) {
      cases.add(before(run.send(flights.messages[slot]), ANY));
    }
    if (flights.mayBeReceived(slot)) {
      cases.add(after(run.receive(flights.messages[slot]), ANY));
    }
    return cases.toArray();
  }

  private StateRanges after(int event, StateRanges rest) {
    int process = run.processOf(event);
    return new StateRanges(process, event - run.first(process) + 1, END, rest);
  }

  private StateRanges before(int event, StateRanges rest) {
    int process = run.processOf(event);
    return new StateRanges(process, START, event - run.first(process), rest);
  }

  private StateRanges[] whereIs(SlidingTerm condition, boolean isMet) {
    return atLeast(condition, isMet, isMet ? 1 : 0);
  }

  /** Cases that have each cut at which the term reaches the level. */
  private StateRanges[] atLeast(SlidingTerm term, boolean high, long level) {
    visit(1);
    if (term.worst(high) >= level || term.best(high) < level) {
      return term.worst(high) >= level ? EVERYWHERE : NOWHERE;
    } else if (term instanceof Pieces it) {
      return stretches(it, high, level);
    } else if (term instanceof Pick it) {
      visit(it.operands.length >>> 8);
      return it.greatest == high ? anyReaches(it, high, level) : allReach(it, high, level);
    } else if (term instanceof Compared it) {
      boolean reaches = high == it.reached;
      return atLeast(it.operands[0], reaches, reaches ? it.bound : subtractExact(1, it.bound));
    } else if (term instanceof Either it) {
      return new Union()
          .add(and(whereIs(it.operands[0], true), atLeast(it.operands[1], high, level)))
          .add(and(whereIs(it.operands[0], false), atLeast(it.operands[2], high, level)))
          .toArray();
    }
    long needed = subtractExact(level, term.worst(high));
    if (term instanceof Total it && hasFewOpenParts(it)) {
      return partsRise(it, it.nextOpen(0), high, needed);
    } else if (term instanceof Flights it && high && needed == 1 && it.arePositive) {
      return anyInFlight(it);
    }
    return term instanceof SlidingTerm.Computed ? EVERYWHERE : enoughRises(term, high, needed);
  }

  private StateRanges[] stretches(Pieces pieces, boolean high, long level) {
    visit((pieces.last - pieces.first) / 2);
    var cases = new StateRanges[1 + (pieces.last - pieces.first) / 2];
    int count = 0;
    int from = START;
    for (int piece = pieces.first; piece <= pieces.last; piece++) {
      int to = piece == pieces.last ? END : pieces.states[piece + 1] - 1;
      if (!reaches(pieces, piece, high, level)) {
        from = to + 1;
      } else if (to == END || !reaches(pieces, piece + 1, high, level)) {
        cases[count++] = new StateRanges(pieces.process, from, to, ANY);
      }
    }
    return StateRanges.first(cases, count);
  }

  private static boolean reaches(Pieces pieces, int piece, boolean high, long level) {
    return (high ? pieces.valueOf(piece) : -pieces.valueOf(piece)) >= level;
  }

  /** No settled operand does, or else the bounds would have decided. */
  private StateRanges[] anyReaches(Pick pick, boolean high, long level) {
    var cases = new Union();
    for (int slot = pick.nextOpen(0); slot >= 0; slot = pick.nextOpen(slot + 1)) {
      cases.add(atLeast(pick.operands[slot], high, level));
    }
    return cases.toArray();
  }

  /** A long "and" is not divided into cases by the stretches of its locals. */
  private StateRanges[] allReach(Pick pick, boolean high, long level) {
    boolean isLong = !hasFewOpenParts(pick);
    StateRanges[] cases = EVERYWHERE;
    for (int slot = pick.nextOpen(0); slot >= 0; slot = pick.nextOpen(slot + 1)) {
      StateRanges[] own = atLeast(pick.operands[slot], high, level);
      boolean joins =
          isLong
              && pick.operands[slot] instanceof Pieces
              && own.length > 1
              && own.length <= FEW_CASES;
      cases = and(cases, joins ? new StateRanges[] {StateRanges.joining(own)} : own);
    }
    return cases;
  }

  private static boolean hasFewOpenParts(SlidingTerm.Compound term) {
    int slot = term.operands.length <= FEW_PARTS ? -1 : term.nextOpen(0);
    for (int count = 0; count < FEW_PARTS && slot >= 0; count++) {
      slot = term.nextOpen(slot + 1);
    }
    return slot < 0;
  }

  /** Where the open parts from this slot on exceed their worst values by so much in all. */
  private StateRanges[] partsRise(Total total, int slot, boolean high, long needed) {
    if (needed <= 0) {
      return EVERYWHERE;
    }
    SlidingTerm part = total.operands[slot];
    boolean isHigh = high == total.factors[slot] > 0;
    long factor = Math.absExact(total.factors[slot]);
    long worst = part.worst(isHigh);
    int nextSlot = total.nextOpen(slot + 1);
    if (nextSlot < 0) {
      return atLeast(part, isHigh, addExact(worst, Math.ceilDiv(needed, factor)));
    }
    Union cases = new Union().add(partsRise(total, nextSlot, high, needed));
    long left = needed;
    for (long level = worst; level < part.best(isHigh) && left > 0; ) {
      long next = nextLevel(part, isHigh, level);
      left = subtractExact(needed, multiplyExact(factor, subtractExact(next, worst)));
      StateRanges[] others = partsRise(total, nextSlot, high, left);
      cases.add(others.length == 0 ? others : and(atLeast(part, isHigh, level + 1), others));
      level = next;
    }
    return cases.toArray();
  }

  /** It takes each rise that the others can't do without, or else at least one. */
  private StateRanges[] enoughRises(SlidingTerm term, boolean high, long needed) {
    List<Rise> rises = new ArrayList<>();
    add(term, high, 1, EVERYWHERE, rises);
    long spare = -needed;
    for (Rise rise : rises) {
      spare = addExact(spare, rise.weight);
    }
    StateRanges[] all = EVERYWHERE;
    var any = new Union();
    for (Rise rise : rises) {
      all = rise.weight > spare ? and(all, rise.cases) : all;
      any.add(rise.cases);
    }
    return all == EVERYWHERE ? any.toArray() : all;
  }

  /** Where some open message is in flight. */
  private StateRanges[] anyInFlight(Flights flights) {
    visit(flights.openCount() + (flights.messages.length >>> 8));
    var cases = new StateRanges[flights.openCount()];
    int count = 0;
    for (int slot = flights.nextOpen(0); slot >= 0; slot = flights.nextOpen(slot + 1)) {
      cases[count++] = inFlight(flights, slot);
    }
    return cases;
  }

  /** If they have too many combinations, it is just one of the two. */
  private StateRanges[] and(StateRanges[] some, StateRanges[] others) {
    if (some == EVERYWHERE || others == EVERYWHERE) {
      return some == EVERYWHERE ? others : some;
    }
    StateRanges[] fewer = some.length <= others.length ? some : others;
    if ((long) some.length * others.length > FEW_PAIRS) {
      return fewer;
    }
    int pairs = some.length * others.length;
    visit(pairs / 2);
    var both = new StateRanges[Math.min(pairs, Math.max(FEW_CASES, some.length + others.length))];
    int count = 0;
    for (StateRanges one : some) {
      for (StateRanges other : others) {
        StateRanges ranges = one.and(other);
        if (ranges != null && count == both.length) {
          return fewer;
        } else if (ranges != null) {
          both[count++] = ranges;
        }
      }
    }
    return StateRanges.first(both, count);
  }
}
