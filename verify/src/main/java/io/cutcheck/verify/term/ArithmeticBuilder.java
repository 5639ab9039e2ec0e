package io.cutcheck.verify.term;

import io.cutcheck.query.meter.Meter;
import io.cutcheck.verify.term.Operation.Basic;
import io.cutcheck.verify.term.Operation.Weighted;
import io.cutcheck.verify.term.Term.Binary;
import io.cutcheck.verify.term.Term.Constant;
import io.cutcheck.verify.term.Term.Extreme;
import io.cutcheck.verify.term.Term.Local;
import io.cutcheck.verify.term.Term.Part;
import io.cutcheck.verify.term.Term.Sum;
import io.cutcheck.verify.term.Term.Traffic;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Builds arithmetic terms, folding what it can. A value or a bound that does not fit 64 bits throws
 * {@link ArithmeticException}. One instance serves one pass over a term, and limits its memory.
 */
public class ArithmeticBuilder {
  /** In array entries of about 12 bytes; a term counts as {@link #TERM_SIZE} of them. */
  private static final long MAX_SIZE = 24_000_000;

  private static final int TERM_SIZE = 6;
  private static final int TERM_STEPS = 20;

  private final Meter meter;
  private final Map<Combination, Term> combined = new HashMap<>();
  private long size;

  private record Combination(Operation operation, Term a, Term b) {}

  ArithmeticBuilder(Meter meter) {
    this.meter = meter;
  }

  /** Accounts for a new term with so many operands or entries. */
  final void made(int entries) {
    meter.charge(TERM_STEPS + entries);
    size += TERM_SIZE + entries;
    if (size > MAX_SIZE) {
      throw new TooLarge("the query is too large for the checker once it is expanded");
    }
  }

  public final Term sum(long constant, List<Part> given) {
    List<Part> parts = new ArrayList<>(given.size());
    List<Part> traffic = new ArrayList<>(0);
    for (Part part : given) {
      constant = Math.addExact(constant, flatten(part.factor(), part.term(), parts, traffic));
    }
    parts.addAll(traffic.size() > 1 ? List.of(new Part(1, join(traffic))) : traffic);
    parts.sort(Comparator.comparingInt(part -> process(part.term())));
    List<Part> merged = new ArrayList<>(parts.size());
    for (Part part : parts) {
      if (!merged.isEmpty() && StepFunctions.canCombine(merged.getLast().term(), part.term())) {
        Part last = merged.removeLast();
        part =
            new Part(
                1, combine(new Weighted(last.factor(), part.factor()), last.term(), part.term()));
      }
      if (part.term() instanceof Constant) {
        constant = Math.addExact(constant, part.min());
      } else {
        merged.add(part);
      }
    }
    return sumOfMerged(constant, merged);
  }

  private Term sumOfMerged(long constant, List<Part> parts) {
    if (parts.isEmpty()) {
      return new Constant(constant);
    }
    Part only = parts.size() == 1 ? parts.getFirst() : null;
    if (only != null && only.factor() == 1 && constant == 0) {
      return only.term();
    }
    if (only != null && only.term() instanceof Local) {
      return combine(new Weighted(only.factor(), 1), only.term(), new Constant(constant));
    }
    made(parts.size());
    long min = constant;
    long max = constant;
    for (Part part : parts) {
      min = Math.addExact(min, part.min());
      max = Math.addExact(max, part.max());
    }
    return new Sum(constant, parts, min, max);
  }

  /** Adds the term's parts to the lists, and returns its constant. */
  private static long flatten(long factor, Term term, List<Part> parts, List<Part> traffic) {
    if (factor == 0 || term instanceof Constant) {
      return Math.multiplyExact(factor, term.min());
    }
    if (term instanceof Sum sum) {
      for (Part part : sum.parts()) {
        flatten(Math.multiplyExact(factor, part.factor()), part.term(), parts, traffic);
      }
      return Math.multiplyExact(factor, sum.constant());
    }
    (term instanceof Traffic ? traffic : parts).add(new Part(factor, term));
    return 0;
  }

  private Term join(List<Part> parts) {
    IntArrayList messages = new IntArrayList();
    LongArrayList weights = new LongArrayList();
    for (Part part : parts) {
      Traffic traffic = (Traffic) part.term();
      made(traffic.messages().length);
      messages.addElements(messages.size(), traffic.messages());
      for (long weight : traffic.weights()) {
        weights.add(Math.multiplyExact(weight, part.factor()));
      }
    }
    return Traffic.of(messages.toIntArray(), weights.toLongArray());
  }

  /** The greatest or least of one or more terms. */
  public final Term extreme(boolean greatest, List<Term> given) {
    List<Term> operands = new ArrayList<>(given.size());
    given.forEach(term -> operands.addAll(greatest ? term.disjuncts() : term.conjuncts()));
    meter.charge(operands.size());
    operands.sort(Comparator.comparingInt(ArithmeticBuilder::process));
    List<Term> merged = new ArrayList<>(operands.size());
    for (Term term : undominated(greatest, operands)) {
      boolean joins = !merged.isEmpty() && StepFunctions.canCombine(merged.getLast(), term);
      merged.add(
          joins ? combine(greatest ? Basic.MAX : Basic.MIN, merged.removeLast(), term) : term);
    }
    merged = undominated(greatest, merged);
    if (merged.size() == 1) {
      return merged.getFirst();
    }
    made(merged.size());
    Basic pick = greatest ? Basic.MAX : Basic.MIN;
    long min = merged.getFirst().min();
    long max = merged.getFirst().max();
    for (Term term : merged) {
      min = pick.apply(min, term.min());
      max = pick.apply(max, term.max());
    }
    return new Extreme(greatest, merged, min, max);
  }

  /** Keeps the operand with the best worst case, and those that could beat that. */
  private static List<Term> undominated(boolean greatest, List<Term> operands) {
    // Complementing a value reverses the order, and can't overflow.
    Term safest = operands.getFirst();
    for (Term term : operands) {
      int order = Long.compare(worst(greatest, term), worst(greatest, safest));
      if (order > 0 || order == 0 && best(greatest, term) > best(greatest, safest)) {
        safest = term;
      }
    }
    List<Term> kept = new ArrayList<>(operands.size());
    for (Term term : operands) {
      if (best(greatest, term) > worst(greatest, safest)) {
        kept.add(term);
      }
    }
    if (safest instanceof Constant) {
      kept.add(safest);
    }
    return kept;
  }

  private static long worst(boolean greatest, Term term) {
    return greatest ? term.min() : ~term.max();
  }

  private static long best(boolean greatest, Term term) {
    return greatest ? term.max() : ~term.min();
  }

  /** A product, a comparison, or a quotient or remainder by a positive constant. */
  final Term binary(Basic operation, Term a, Term b) {
    if (StepFunctions.canCombine(a, b)) {
      return combine(operation, a, b);
    }
    if (operation == Basic.MULTIPLY && (a instanceof Constant || b instanceof Constant)) {
      return sum(0, List.of(a instanceof Constant ? new Part(a.min(), b) : new Part(b.min(), a)));
    }
    long min = Long.MAX_VALUE;
    long max = Long.MIN_VALUE;
    for (long x : new long[] {a.min(), a.max()}) {
      for (long y : new long[] {b.min(), b.max()}) {
        min = Math.min(min, operation.apply(x, y));
        max = Math.max(max, operation.apply(x, y));
      }
    }
    // Only a remainder that wraps around has its extremes away from the corners.
    if (operation == Basic.REMAINDER
        && Math.floorDiv(a.min(), b.min()) != Math.floorDiv(a.max(), b.min())) {
      min = 0;
      max = b.min() - 1;
    }
    made(2);
    return min == max ? new Constant(min) : new Binary(operation, a, b, min, max);
  }

  /** Remembered, because every pair that a process is in asks for the same local. */
  final Term combine(Operation operation, Term a, Term b) {
    if (a instanceof Constant && b instanceof Constant) {
      return new Constant(operation.apply(a.min(), b.min()));
    }
    meter.charge(TERM_STEPS);
    return combined.computeIfAbsent(
        new Combination(operation, a, b),
        _ -> {
          meter.charge(StepFunctions.count(a) + StepFunctions.count(b));
          Term result = StepFunctions.combine(operation, a, b);
          made(StepFunctions.count(result));
          return result;
        });
  }

  /** Sorts locals by process, and before all other terms. */
  private static int process(Term term) {
    return term instanceof Local local ? local.process() : Integer.MAX_VALUE;
  }
}
