package io.cutcheck.verify.induction;

import io.cutcheck.query.meter.Meter;
import io.cutcheck.verify.order.Precedence;
import io.cutcheck.verify.run.Run;
import io.cutcheck.verify.term.GroundTerm;
import io.cutcheck.verify.term.GroundTerm.Choice;
import io.cutcheck.verify.term.GroundTerm.Constant;
import io.cutcheck.verify.term.GroundTerm.Extreme;
import io.cutcheck.verify.term.GroundTerm.Local;
import io.cutcheck.verify.term.GroundTerm.Part;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.List;
import java.util.function.IntUnaryOperator;

/**
 * Writes a product of a few short locals as a polynomial, as {@link AddendExpansion} does for any
 * addend. Most addends of a law are such products: an amount, and the conditions on which it
 * counts.
 *
 * <p>Take the factors' changes in one order. Each changes the product by its own amount times the
 * other factors, as far as they have come. Another factor is <em>settled</em> if its last change so
 * far is in this one's past, and then it is a constant. The others are multiplied out.
 */
final class ProductExpansion {
  /** The most combinations of the factors' pieces. So there are at most 12 factors. */
  private static final int COMBINATIONS = 1 << 12;

  private static final int CHANGES = 64;

  /** With more changes open than this, the order is always asked. */
  private static final int FEW_OPEN = 3;

  /** While asking about fewer mostly fails, it is tried for one change in so many. */
  private static final int STAKE = 32;

  private final Precedence order;
  private final Run run;
  private final IntUnaryOperator rankOf;
  private final Meter meter;

  private final Local[] factors = new Local[Integer.SIZE];
  private int width;
  private long coefficient;
  private long combinations;
  private int size;

  /** Each has a rank in its high half and a factor in the low. */
  private final long[] changes = new long[CHANGES];

  // By factor: its present piece, and a bit for each factor that is settled for its last change.
  private final int[] pieces = new int[factors.length];
  private final int[] settled = new int[factors.length];

  private final IntArrayList product = new IntArrayList();
  private int credit;

  ProductExpansion(Precedence order, IntUnaryOperator rankOf, Meter meter) {
    this.order = order;
    this.run = order.order.run();
    this.rankOf = rankOf;
    this.meter = meter;
  }

  /** False, with nothing added, if the addend is no such product. */
  boolean expand(Part addend, Polynomial sum) {
    width = 0;
    size = 0;
    combinations = 1;
    coefficient = addend.factor();
    if (!addFactors(addend.term())) {
      return false;
    }
    meter.charge((8L + width) * size);
    int zeros = start();
    if (zeros == 0) {
      sum.linear.addConstant(times(coefficient, (1 << width) - 1));
    }
    for (int i = 0, previous = 0; i < size; i++) {
      int own = (int) changes[i];
      long[] values = factors[own].values();
      int piece = ++pieces[own];
      for (int other = 0; other < width; other++) {
        settled[other] &= ~(1 << own);
      }
      settled[own] |= 1 << own;
      zeros &= ~(1 << own);
      if (!isSteady(own, zeros)) {
        settle(own, previous, zeros);
      }
      if ((settled[own] & zeros) == 0) {
        long change =
            Math.multiplyExact(coefficient, Math.subtractExact(values[piece], values[piece - 1]));
        product.clear();
        product.add(eventOf(own, piece));
        multiplyOut(own, openFor(own), times(change, settled[own] & ~(1 << own)), sum);
      }
      zeros |= values[piece] == 0 ? 1 << own : 0;
      previous = own;
    }
    return true;
  }

  private boolean addFactors(GroundTerm term) {
    if (term instanceof Local it) {
      factors[width++] = it;
      size += it.pieces() - 1;
      combinations *= it.pieces();
      return size <= CHANGES && combinations <= COMBINATIONS;
    } else if (term instanceof Extreme(boolean greatest, List<GroundTerm> operands, _, _)) {
      boolean fits = !greatest;
      for (int i = 0; fits && i < operands.size(); i++) {
        fits = operands.get(i) instanceof Local it && it.isBoolean() && addFactors(it);
      }
      return fits;
    } else if (term instanceof Constant(long value)) {
      coefficient = Math.multiplyExact(coefficient, value);
      return true;
    }
    return term instanceof Choice it
        && Constant.ZERO.equals(it.otherwise())
        && addFactors(it.condition())
        && addFactors(it.then());
  }

  /** Sorts the changes, and returns the factors that start as 0. */
  private int start() {
    int zeros = 0;
    for (int factor = 0, count = 0; factor < width; factor++) {
      Local local = factors[factor];
      pieces[factor] = local.first();
      settled[factor] = (1 << width) - 1;
      zeros |= local.values()[local.first()] == 0 ? 1 << factor : 0;
      for (int piece = local.first(); piece != local.last(); piece++) {
        changes[count++] =
            (long) rankOf.applyAsInt(eventOf(factor, piece + 1)) << Integer.SIZE | factor;
      }
    }
    LongArrays.mergeSort(changes, 0, size);
    return zeros;
  }

  private int eventOf(int factor, int piece) {
    return run.first(factors[factor].process()) + factors[factor].states()[piece] - 1;
  }

  private int openFor(int own) {
    return (1 << width) - 1 & ~settled[own];
  }

  private boolean isSteady(int own, int zeros) {
    return (settled[own] & zeros) != 0 || openFor(own) == 0;
  }

  /** Multiplies by the present values of some factors. */
  private long times(long amount, int some) {
    long result = amount;
    for (int rest = some; rest != 0; rest &= rest - 1) {
      int factor = Integer.numberOfTrailingZeros(rest);
      result = Math.multiplyExact(result, factors[factor].values()[pieces[factor]]);
    }
    return result;
  }

  /** One zero is enough, so those come first. The latest change may bring the others along. */
  private void settle(int own, int previous, int zeros) {
    int openChanges = 0;
    for (int rest = openFor(own); rest != 0; rest &= rest - 1) {
      int other = Integer.numberOfTrailingZeros(rest);
      if (factors[other].process() == factors[own].process()) {
        settled[own] |= settled[other];
      } else {
        openChanges += pieces[other] - factors[other].first();
      }
    }
    if (isSteady(own, zeros) || ++credit <= 0 && openChanges <= FEW_OPEN) {
      return;
    }
    for (int unasked = openFor(own); unasked != 0 && !isSteady(own, zeros); ) {
      int likely = (unasked & zeros) != 0 ? unasked & zeros : unasked;
      int other = (likely >> previous & 1) != 0 ? previous : Integer.numberOfTrailingZeros(likely);
      settled[own] |= follows(own, other, pieces[other]) ? settled[other] : 0;
      unasked &= openFor(own) & ~(1 << other);
    }
    credit = Math.min(8 * STAKE, credit + (isSteady(own, zeros) ? STAKE : -STAKE));
  }

  private boolean follows(int own, int other, int piece) {
    meter.charge(20);
    return order.needs(
        factors[own].process(),
        factors[own].states()[pieces[own]],
        factors[other].process(),
        factors[other].states()[piece]);
  }

  /**
   * An open factor is the value of a piece that is surely past, plus each later change times its
   * event.
   */
  private void multiplyOut(int own, int open, long amount, Polynomial sum) {
    if (amount == 0) {
      return;
    }
    if (open == 0) {
      sum.add(product, amount);
      return;
    }
    int other = Integer.numberOfTrailingZeros(open);
    long[] values = factors[other].values();
    int piece = pieces[other];
    boolean asks = piece - factors[other].first() > FEW_OPEN;
    do {
      product.add(eventOf(other, piece));
      multiplyOut(
          own,
          open & open - 1,
          Math.multiplyExact(amount, Math.subtractExact(values[piece], values[piece - 1])),
          sum);
      product.popInt();
    } while (--piece > factors[other].first() && !(asks && follows(own, other, piece)));
    multiplyOut(own, open & open - 1, Math.multiplyExact(amount, values[piece]), sum);
  }
}
