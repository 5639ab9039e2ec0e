package io.cutcheck.detect.formula;

import io.cutcheck.detect.formula.Formula.All;
import io.cutcheck.detect.formula.Formula.Any;
import io.cutcheck.detect.formula.Formula.Compare;
import io.cutcheck.detect.formula.Formula.Local;
import io.cutcheck.detect.formula.Formula.Truth;
import io.cutcheck.detect.range.Range;
import io.cutcheck.query.Relation;
import io.cutcheck.query.meter.Meter;
import it.unimi.dsi.fastutil.ints.Int2IntArrayMap;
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

  private final MemoryLimit memory = new MemoryLimit();
  private final Meter meter;
  private final LocalArithmetic locals;
  private final TermFactory terms;
  private final Map<Formula, Formula> negations = new IdentityHashMap<>();

  public FormulaFactory(Meter meter) {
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
    Range leftRange = terms.rangeOf(left);
    Range rightRange = terms.rangeOf(right);
    if (leftRange.always(relation, rightRange)) {
      return Formula.TRUE;
    }
    if (leftRange.always(relation.opposite(), rightRange)) {
      return Formula.FALSE;
    }
    if (LocalArithmetic.canCombine(left, right)) {
      return of(locals.apply(LocalOperation.of(relation), left, right));
    }
    memory.keep(4);
    return new Compare(relation, left, right);
  }

  public Formula not(Formula formula) {
    return switch (formula) {
      case Truth(boolean value) -> truth(!value);
      case Local(StepFunction holds) ->
          of(locals.apply(LocalOperation.EQUAL, holds, TermFactory.ZERO));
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
    if (left instanceof Local(StepFunction one)
        && right instanceof Local(StepFunction other)
        && one != other
        && one.process() == other.process()) {
      return of(locals.apply(LocalOperation.MIN, one, other));
    }
    return join(true, List.of(left, right));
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
    List<Formula> flat = new ArrayList<>(parts.size());
    for (Formula part : parts) {
      if (part instanceof Truth(boolean value)) {
        if (value != all) {
          return part;
        }
      } else if (all ? part instanceof All : part instanceof Any) {
        flat.addAll(all ? conjuncts(part) : disjuncts(part));
      } else if (flat.isEmpty() || flat.getLast() != part) {
        flat.add(part);
      }
    }
    if (mayShareProcess(flat) && mergeLocals(all, flat)) {
      return truth(!all);
    }
    if (flat.size() <= 1) {
      return flat.isEmpty() ? truth(all) : flat.getFirst();
    }
    memory.keep(6 + flat.size());
    return all ? new All(List.copyOf(flat)) : new Any(List.copyOf(flat));
  }

  /** Leaves one local part for each process; true if one of them then decides the whole. */
  private boolean mergeLocals(boolean all, List<Formula> parts) {
    Int2IntMap placeOfProcess =
        parts.size() <= FEW_PARTS ? new Int2IntArrayMap(FEW_PARTS) : new Int2IntOpenHashMap();
    int kept = 0;
    for (Formula part : parts) {
      int place = kept;
      if (part instanceof Local(StepFunction holds)) {
        place = placeOfProcess.getOrDefault(holds.process(), kept);
        placeOfProcess.put(holds.process(), place);
      }
      if (place == kept) {
        parts.set(kept++, part);
      } else {
        Term earlier = terms.indicator(parts.get(place));
        LocalOperation operation = all ? LocalOperation.MIN : LocalOperation.MAX;
        parts.set(place, of(locals.apply(operation, earlier, terms.indicator(part))));
      }
    }
    parts.subList(kept, parts.size()).clear();
    // Locals are never constant, so merging them can give only the deciding constant.
    return parts.stream().anyMatch(Truth.class::isInstance);
  }

  /** In most aggregates and their bodies, it is plain that no two local parts do. */
  private static boolean mayShareProcess(List<Formula> parts) {
    if (parts.size() == 2
        && LocalArithmetic.processOf(parts.get(0)) != LocalArithmetic.processOf(parts.get(1))) {
      return false;
    }
    int last = -1;
    for (Formula part : parts) {
      if (part instanceof Local(StepFunction holds)) {
        if (holds.process() <= last) {
          return true;
        }
        last = holds.process();
      }
    }
    return false;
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
}
