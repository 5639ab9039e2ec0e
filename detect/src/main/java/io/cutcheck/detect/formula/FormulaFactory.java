package io.cutcheck.detect.formula;

import io.cutcheck.detect.formula.Formula.All;
import io.cutcheck.detect.formula.Formula.Any;
import io.cutcheck.detect.formula.Formula.Compare;
import io.cutcheck.detect.formula.Formula.Local;
import io.cutcheck.detect.formula.Formula.Truth;
import io.cutcheck.detect.range.Range;
import io.cutcheck.query.Relation;
import io.cutcheck.query.meter.Meter;
import it.unimi.dsi.fastutil.ints.Int2IntMap;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;

/**
 * Builds formulas for one query. What comes out is flat, has no constant parts, and has at most one
 * local part for each process in each conjunction or disjunction.
 */
public final class FormulaFactory {
  private static final int FEW_PARTS = 4;

  private final MemoryLimit memory;
  private final Meter meter;
  private final LocalArithmetic locals;
  private final TermFactory terms;
  private final Map<Formula, Formula> negations = new IdentityHashMap<>();

  /** With the memory that even the shortest run gets. */
  public FormulaFactory(Meter meter) {
    this(meter, 0);
  }

  public FormulaFactory(Meter meter, int events) {
    this.memory = new MemoryLimit(events);
    this.meter = meter;
    this.locals = new LocalArithmetic(memory, meter);
    this.terms = new TermFactory(locals, memory, meter);
  }

  public Meter meter() {
    return meter;
  }

  public TermFactory terms() {
    return terms;
  }

  public MemoryLimit memory() {
    return memory;
  }

  public static Formula truth(boolean value) {
    return value ? Formula.TRUE : Formula.FALSE;
  }

  /** The formula of a constant or local term that is 0 or 1. */
  public static Formula of(Term indicator) {
    return indicator instanceof StepFunction steps
        ? new Local(steps)
        : truth(((Term.Constant) indicator).value() != 0);
  }

  /** The parts that must all hold: the formula itself, unless it is a conjunction. */
  public static List<Formula> conjuncts(Formula formula) {
    return formula instanceof All(List<Formula> parts) ? parts : List.of(formula);
  }

  public static List<Formula> disjuncts(Formula formula) {
    return formula instanceof Any(List<Formula> parts) ? parts : List.of(formula);
  }

  public Formula compare(Relation relation, Term left, long right) {
    return compare(relation, left, new Term.Constant(right));
  }

  public Formula compare(Relation relation, Term left, Term right) {
    if (left instanceof Term.Constant(long one) && right instanceof Term.Constant(long other)) {
      return truth(Operation.of(relation).applyAsLong(one, other) != 0);
    }
    Range leftRange = terms.rangeOf(left);
    Range rightRange = terms.rangeOf(right);
    if (leftRange.always(relation, rightRange)) {
      return Formula.TRUE;
    }
    if (leftRange.always(relation.opposite(), rightRange)) {
      return Formula.FALSE;
    }
    if (LocalArithmetic.canCombine(left, right)) {
      return of(locals.apply(Operation.of(relation), left, right));
    }
    memory.keep(4);
    return new Compare(relation, left, right);
  }

  /**
   * As in a key's age. The difference would have a step for each of the clock's, and the sum has
   * few.
   */
  public Formula compareDifference(Relation relation, Term clock, Term start, long limit) {
    Term bound = new Term.Constant(limit);
    return LocalArithmetic.canCombine(clock, start) && terms.areModest(start, bound)
        ? compare(relation, clock, terms.plus(start, bound))
        : compare(relation, terms.minus(clock, start), bound);
  }

  public Formula not(Formula formula) {
    return switch (formula) {
      case Truth(boolean value) -> truth(!value);
      case Local(StepFunction holds) -> of(locals.apply(Operation.EQUAL, holds, TermFactory.ZERO));
      case Compare(Relation relation, Term left, Term right) ->
          compare(relation.opposite(), left, right);
      case All(List<Formula> parts) -> negated(formula, parts, false);
      case Any(List<Formula> parts) -> negated(formula, parts, true);
    };
  }

  public Formula and(Formula left, Formula right) {
    // A loop over keys does this for each, so the commonest cases make no lists.
    if (left instanceof Truth(boolean holds)) {
      return holds ? right : left;
    }
    if (right instanceof Truth(boolean holds)) {
      return holds ? left : right;
    }
    if (left instanceof Local one
        && right instanceof Local other
        && one.holds().process() == other.holds().process()) {
      return merged(true, one, other);
    }
    if (left == right || left instanceof All || right instanceof All) {
      return join(true, List.of(left, right));
    }
    meter.charge(2);
    memory.keep(8);
    return new All(List.of(left, right));
  }

  public Formula or(Formula left, Formula right) {
    return join(false, List.of(left, right));
  }

  public Formula all(List<Formula> parts) {
    return join(true, parts);
  }

  public Formula any(List<Formula> parts) {
    return join(false, parts);
  }

  /** The conjunction, or else the disjunction, of the parts. */
  public Formula join(boolean all, List<Formula> parts) {
    meter.charge(parts.size());
    Junction junction = new Junction(all, parts.size());
    return junction.addAll(parts) ? junction.result() : truth(!all);
  }

  private Formula merged(boolean all, Local one, Local other) {
    return one.holds() == other.holds()
        ? one
        : of(locals.apply(all ? Operation.LEAST : Operation.GREATEST, one.holds(), other.holds()));
  }

  private Formula negated(Formula whole, List<Formula> parts, boolean all) {
    Formula result = negations.get(whole);
    if (result == null) {
      result = join(all, parts.stream().map(this::not).toList());
      negations.put(whole, result);
      negations.put(result, whole);
    }
    return result;
  }

  /** Flattens a conjunction or disjunction, and keeps one local part for each process. */
  private final class Junction {
    private final boolean all;
    private final List<Formula> flat;

    /** For the parts after the first few, which it is quicker to look through. */
    private Int2IntMap placeOfProcess;

    Junction(boolean all, int size) {
      this.all = all;
      this.flat = new ArrayList<>(size + 1);
    }

    /** False if a part decides the whole. */
    boolean addAll(List<Formula> parts) {
      boolean open = true;
      for (int at = 0; at < parts.size() && open; at++) {
        open = add(parts.get(at));
      }
      return open;
    }

    private boolean add(Formula part) {
      if (part instanceof Truth(boolean value)) {
        return value == all;
      }
      if (all ? part instanceof All : part instanceof Any) {
        return addAll(all ? conjuncts(part) : disjuncts(part));
      }
      int place = part instanceof Local local ? placeOf(local.holds().process()) : flat.size();
      if (place < flat.size()) {
        // Locals are never constant, so merging them can give only the deciding constant.
        flat.set(place, merged(all, (Local) flat.get(place), (Local) part));
        return flat.get(place) instanceof Local;
      }
      if (flat.isEmpty() || flat.getLast() != part) {
        flat.add(part);
      }
      return true;
    }

    private int placeOf(int process) {
      for (int place = 0; place < Math.min(flat.size(), FEW_PARTS); place++) {
        if (LocalArithmetic.processOf(flat.get(place)) == process) {
          return place;
        }
      }
      if (flat.size() < FEW_PARTS) {
        return flat.size();
      }
      if (placeOfProcess == null) {
        placeOfProcess = new Int2IntOpenHashMap();
      }
      placeOfProcess.putIfAbsent(process, flat.size());
      return placeOfProcess.get(process);
    }

    Formula result() {
      if (flat.size() <= 1) {
        return flat.isEmpty() ? truth(all) : flat.getFirst();
      }
      memory.keep(6 + flat.size());
      List<Formula> parts =
          flat.size() == 2 ? List.of(flat.get(0), flat.get(1)) : List.copyOf(flat);
      return all ? new All(parts) : new Any(parts);
    }
  }
}
