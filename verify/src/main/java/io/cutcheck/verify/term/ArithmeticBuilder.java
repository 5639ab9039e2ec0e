package io.cutcheck.verify.term;

import io.cutcheck.query.meter.Meter;
import io.cutcheck.verify.limits.CheckerLimitReached;
import io.cutcheck.verify.term.GroundTerm.Binary;
import io.cutcheck.verify.term.GroundTerm.Constant;
import io.cutcheck.verify.term.GroundTerm.Extreme;
import io.cutcheck.verify.term.GroundTerm.Local;
import io.cutcheck.verify.term.GroundTerm.Part;
import io.cutcheck.verify.term.GroundTerm.Sum;
import io.cutcheck.verify.term.GroundTerm.Traffic;
import io.cutcheck.verify.term.Operation.Basic;
import io.cutcheck.verify.term.Operation.Weighted;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Builds arithmetic terms, folding what it can. A value or a bound that does not fit 64 bits throws
 * {@link ArithmeticException}. One instance serves one pass over a term, and limits its memory.
 */
public class ArithmeticBuilder {

  /** A term counts as so many array entries. */
  private static final int TERM_SIZE = 6;

  private static final int TERM_STEPS = 20;

  /** With no more than these, looking for a repeat costs more than it saves. */
  private static final int FEW_PIECES = 8;

  private static final int FEW_OPERANDS = 8;

  /** A longer local that seldom turns, as a watermark does, is compared by binary search. */
  private static final int MANY_PIECES = 16;

  private static final int STEPS_A_TURN = 4;

  final Meter meter;
  private final StepFunctions scratch = new StepFunctions();
  private final Map<Combination, GroundTerm> combined = new HashMap<>();
  private final Map<Local, int[]> turningPoints = new IdentityHashMap<>(2);

  private final Map<Local, PiecesByValue> byValue = new HashMap<>();

  /** The size that it may still build. */
  private long room;

  /** Two locals are equal if they are the same pieces of the same arrays. */
  private record Combination(Operation operation, GroundTerm a, GroundTerm b) {}

  ArithmeticBuilder(Meter meter, long room) {
    this.room = room;
    this.meter = meter;
  }

  /** Accounts for a new term with so many operands or entries. */
  public final void made(int entries) {
    meter.charge(TERM_STEPS + entries);
    room -= TERM_SIZE + entries;
    if (room < 0) {
      throw new CheckerLimitReached("the query is too large for the checker once it is expanded");
    }
  }

  public final GroundTerm sum(long constant, List<Part> given) {
    List<Part> parts = new ArrayList<>(given.size());
    List<Part> traffic = new ArrayList<>(0);
    for (Part part : given) {
      constant = Math.addExact(constant, flatten(part.factor(), part.term(), parts, traffic));
    }
    parts.addAll(traffic.size() > 1 ? List.of(new Part(1, join(traffic))) : traffic);
    parts.sort(Comparator.comparingInt(part -> process(part.term())));
    List<Part> merged = new ArrayList<>(parts.size());
    for (int from = 0, to = 1; from < parts.size(); from = to++) {
      while (to < parts.size() && isSameProcess(parts.get(from).term(), parts.get(to).term())) {
        to++;
      }
      Part part = addLocals(parts.subList(from, to));
      if (part.term() instanceof Constant) {
        constant = Math.addExact(constant, part.min());
      } else {
        merged.add(part);
      }
    }
    return sumOfMerged(constant, merged);
  }

  private Part addLocals(List<Part> parts) {
    if (parts.size() == 1) {
      return parts.getFirst();
    }
    if (parts.size() > FEW_OPERANDS) {
      return new Part(1, scratch.sum(parts, meter));
    }
    Part a = addLocals(parts.subList(0, parts.size() / 2));
    Part b = addLocals(parts.subList(parts.size() / 2, parts.size()));
    return new Part(1, combine(new Weighted(a.factor(), b.factor()), a.term(), b.term()));
  }

  private GroundTerm pickAmongLocals(Basic pick, List<GroundTerm> terms) {
    int half = terms.size() / 2;
    return half == 0
        ? terms.getFirst()
        : combine(
            pick,
            pickAmongLocals(pick, terms.subList(0, half)),
            pickAmongLocals(pick, terms.subList(half, terms.size())));
  }

  private GroundTerm sumOfMerged(long constant, List<Part> parts) {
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
  private static long flatten(long factor, GroundTerm term, List<Part> parts, List<Part> traffic) {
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

  private GroundTerm join(List<Part> parts) {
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

  /** The greatest or least of one or more terms. The list may be kept. */
  public final GroundTerm extreme(boolean greatest, List<GroundTerm> given) {
    if (given.size() == 1) {
      return given.getFirst();
    }
    if (areOrderedConditions(given)) {
      made(given.size());
      return new Extreme(greatest, given, 0, 1);
    }
    List<GroundTerm> operands = new ArrayList<>(given.size() + 2);
    for (GroundTerm term : given) {
      if (term instanceof Extreme inner && inner.greatest() == greatest) {
        operands.addAll(inner.operands());
      } else {
        operands.add(term);
      }
    }
    meter.charge(4L * operands.size());
    operands = undominated(greatest, operands);
    if (operands.size() > FEW_OPERANDS) {
      Set<GroundTerm> seen = Collections.newSetFromMap(new IdentityHashMap<>(operands.size()));
      operands.removeIf(term -> !seen.add(term));
    }
    operands.sort(Comparator.comparingInt(ArithmeticBuilder::process));
    Basic pick = greatest ? Basic.MAX : Basic.MIN;
    List<GroundTerm> merged = new ArrayList<>(operands.size());
    for (int from = 0, to = 1; from < operands.size(); from = to++) {
      while (to < operands.size() && isSameProcess(operands.get(from), operands.get(to))) {
        to++;
      }
      GroundTerm term = pickAmongLocals(pick, operands.subList(from, to));
      if (!merged.isEmpty() && StepFunctions.canCombine(merged.getLast(), term)) {
        merged.add(combine(pick, merged.removeLast(), term));
      } else if (merged.isEmpty() || merged.getLast() != term) {
        merged.add(term);
      }
    }
    merged = undominated(greatest, merged);
    if (merged.size() == 1) {
      return merged.getFirst();
    }
    made(merged.size());
    long min = merged.getFirst().min();
    long max = merged.getFirst().max();
    for (GroundTerm term : merged) {
      min = pick.apply(min, term.min());
      max = pick.apply(max, term.max());
    }
    return new Extreme(greatest, merged, min, max);
  }

  /**
   * The commonest case by far, which needs no sorting out: local conditions, in order of process.
   */
  private static boolean areOrderedConditions(List<GroundTerm> operands) {
    for (int i = 0, before = -1; i < operands.size(); i++) {
      if (!(operands.get(i) instanceof Local it) || it.process() <= before || !it.isBoolean()) {
        return false;
      }
      before = it.process();
    }
    return true;
  }

  /** Keeps the operand with the best worst case, and those that could beat that. */
  private static List<GroundTerm> undominated(boolean greatest, List<GroundTerm> operands) {
    // Complementing a value reverses the order, and can't overflow.
    GroundTerm safest = operands.getFirst();
    for (GroundTerm term : operands) {
      int order = Long.compare(worst(greatest, term), worst(greatest, safest));
      if (order > 0 || order == 0 && best(greatest, term) > best(greatest, safest)) {
        safest = term;
      }
    }
    List<GroundTerm> kept = new ArrayList<>(operands.size());
    for (GroundTerm term : operands) {
      if (best(greatest, term) > worst(greatest, safest)) {
        kept.add(term);
      }
    }
    if (safest instanceof Constant) {
      kept.add(safest);
    }
    return kept;
  }

  private static long worst(boolean greatest, GroundTerm term) {
    return greatest ? term.min() : ~term.max();
  }

  private static long best(boolean greatest, GroundTerm term) {
    return greatest ? term.max() : ~term.min();
  }

  /** A product, a comparison, or a quotient or remainder by a positive constant. */
  public final GroundTerm binary(Basic operation, GroundTerm a, GroundTerm b) {
    if (StepFunctions.canCombine(a, b)) {
      return combine(operation, a, b);
    }
    if (operation == Basic.MULTIPLY && (a instanceof Constant || b instanceof Constant)) {
      Part part = a instanceof Constant ? new Part(a.min(), b) : new Part(b.min(), a);
      // The operand may have tighter bounds than its parts show.
      GroundTerm product = part.factor() == 1 ? part.term() : sum(0, List.of(part));
      return product instanceof Sum it
          ? new Sum(it.constant(), it.parts(), part.min(), part.max())
          : product;
    }
    long min = operation.bound(false, a.min(), a.max(), b.min(), b.max());
    long max = operation.bound(true, a.min(), a.max(), b.min(), b.max());
    made(2);
    return min == max ? new Constant(min) : new Binary(operation, a, b, min, max);
  }

  /** Remembered, because every pair that a process is in asks for the same local. */
  final GroundTerm combine(Operation operation, GroundTerm a, GroundTerm b) {
    if (a instanceof Constant && b instanceof Constant) {
      return new Constant(operation.apply(a.min(), b.min()));
    }
    int pieces = StepFunctions.count(a) + StepFunctions.count(b);
    if (operation == Basic.AT_LEAST
        && pieces > MANY_PIECES
        && (a instanceof Constant || b instanceof Constant)) {
      Local local = (Local) (a instanceof Local ? a : b);
      int[] turns = turningPoints(local);
      if (turns.length < pieces / STEPS_A_TURN) {
        meter.charge(TERM_STEPS + (long) STEPS_A_TURN * turns.length);
        return scratch.compare(
            local, turns, value -> local == a ? value >= b.min() : a.min() >= value);
      }
    }
    Combination key = pieces > FEW_PIECES ? new Combination(operation, a, b) : null;
    meter.charge(TERM_STEPS);
    GroundTerm result = key == null ? null : combined.get(key);
    if (result == null) {
      if (pieces > MANY_PIECES) {
        result =
            operation == Basic.EQUAL
                ? lookedUp(a, b)
                : operation == Basic.AT_LEAST ? valueByValue(a, b) : masked(operation, a, b);
      }
      if (result == null) {
        meter.charge(pieces);
        result = scratch.combine(operation, a, b);
      }
      if (key != null) {
        made(StepFunctions.count(result));
        combined.put(key, result);
      }
    }
    return result;
  }

  /** Null unless the result is 0 wherever one local is, which is far shorter than the other. */
  private GroundTerm masked(Operation operation, GroundTerm a, GroundTerm b) {
    if (StepFunctions.count(a) > StepFunctions.count(b)) {
      return masked(operation, b, a);
    }
    return a instanceof Local mask
            && b instanceof Local other
            && mask.pieces() < other.pieces() / MANY_PIECES
            && (operation == Basic.MULTIPLY || operation == Basic.MIN && other.min() >= 0)
        ? scratch.under(mask, operation, other, meter)
        : null;
  }

  /** Where one local is at least another. Null unless one is far longer, and never turns. */
  private GroundTerm valueByValue(GroundTerm a, GroundTerm b) {
    if (!(a instanceof Local left && b instanceof Local right)) {
      return null;
    }
    Local few = left.pieces() < right.pieces() ? left : right;
    Local many = few == left ? right : left;
    return few.pieces() >= many.pieces() / MANY_PIECES || turningPoints(many).length > 2
        ? null
        : new StepFunctions()
            .select(
                few,
                value ->
                    few == left
                        ? combine(Basic.AT_LEAST, new Constant(value), many)
                        : combine(Basic.AT_LEAST, many, new Constant(value)));
  }

  /** Where a local equals a constant. Null until that local has been asked about many. */
  private GroundTerm lookedUp(GroundTerm a, GroundTerm b) {
    if (a instanceof Constant) {
      return lookedUp(b, a);
    }
    return a instanceof Local local && b instanceof Constant(long value)
        ? byValue.computeIfAbsent(local, PiecesByValue::new).equalTo(value, meter)
        : null;
  }

  private int[] turningPoints(Local local) {
    return turningPoints.computeIfAbsent(
        local,
        _ -> {
          meter.charge(local.pieces());
          return StepFunctions.turningPoints(local);
        });
  }

  private static boolean isSameProcess(GroundTerm a, GroundTerm b) {
    return a instanceof Local && process(a) == process(b);
  }

  /** Sorts locals by process, and before all other terms. */
  static int process(GroundTerm term) {
    return term instanceof Local local ? local.process() : Integer.MAX_VALUE;
  }
}
