package io.cutcheck.detect.formula;

import io.cutcheck.detect.formula.Term.Addend;
import io.cutcheck.detect.formula.Term.Constant;
import io.cutcheck.detect.formula.Term.Option;
import io.cutcheck.detect.range.Range;
import io.cutcheck.query.meter.Meter;
import it.unimi.dsi.fastutil.ints.Int2IntMap;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** Builds terms for one query, folding constants and all that is about a single process. */
public final class TermFactory {
  public static final Term ZERO = new Constant(0);
  public static final Term ONE = new Constant(1);

  private final LocalArithmetic locals;
  private final MemoryLimit memory;
  private final Map<Term, Range> ranges = new IdentityHashMap<>();
  private final Map<Term, Double> reaches = new IdentityHashMap<>();

  private final Meter meter;

  TermFactory(LocalArithmetic locals, MemoryLimit memory, Meter meter) {
    this.meter = meter;
    this.locals = locals;
    this.memory = memory;
  }

  public static Term of(StepFunction steps) {
    return steps.size() == 1 ? new Constant(steps.value(0)) : steps;
  }

  /** Charges the memory of a step function that was built elsewhere. */
  public void account(StepFunction steps) {
    locals.account(steps);
  }

  /**
   * Runs work that builds very many small step functions and drops nearly all of them. They are
   * neither remembered nor charged as memory, so the caller charges for those that it keeps.
   */
  public void forgettingSmallResults(Runnable work) {
    locals.forgettingSmallResults(work);
  }

  /** The term's addends: the term itself, unless it is a sum. */
  public static List<Addend> addends(Term term) {
    return term instanceof Term.Sum sum ? sum.addends() : List.of(new Addend(1, term));
  }

  public static long constantOf(Term term) {
    return term instanceof Term.Sum sum ? sum.constant() : 0;
  }

  /** Whether these are so far within 64 bits that their addends can be moved about and negated. */
  public boolean areModest(Term left, Term right) {
    return magnitude(left) + magnitude(right) < 0x1p62 - 0x1p50;
  }

  private double magnitude(Term term) {
    meter.charge(addends(term).size());
    double total = Math.abs((double) constantOf(term));
    for (Addend addend : addends(term)) {
      // Spread over their events, messages count on both sides: as sends and as receives.
      double spread = addend.term() instanceof InFlightSum ? 4 : 1;
      total += spread * Math.abs((double) addend.factor()) * reach(addend.term());
    }
    return total;
  }

  /** A rewrite may put any branch or option in its place, even one that is never the one chosen. */
  private double reach(Term term) {
    return switch (term) {
      case Term.Choice(_, Term then, Term otherwise) when isChoiceOfLocals(term) ->
          Math.max(rangeOf(then).magnitude(), rangeOf(otherwise).magnitude());
      case Term.Choice(_, Term then, Term otherwise) ->
          greatestMagnitude(term, Stream.of(then, otherwise));
      case Term.Extreme extreme ->
          greatestMagnitude(term, extreme.options().stream().map(Option::value));
      default -> rangeOf(term).magnitude();
    };
  }

  private static boolean isChoiceOfLocals(Term term) {
    return term instanceof Term.Choice(_, Term then, Term otherwise)
        && LocalArithmetic.processOf(then) != LocalArithmetic.SEVERAL
        && LocalArithmetic.processOf(otherwise) != LocalArithmetic.SEVERAL;
  }

  private double greatestMagnitude(Term whole, Stream<Term> candidates) {
    Double known = reaches.get(whole);
    if (known == null) {
      known = candidates.mapToDouble(this::magnitude).max().orElseThrow();
      memory.keep(6);
      reaches.put(whole, known);
    }
    return known;
  }

  public Term plus(Term left, Term right) {
    if (LocalArithmetic.canCombine(left, right) && !ZERO.equals(left) && !ZERO.equals(right)) {
      return locals.apply(Operation.SUM, left, right);
    }
    return sum(0, List.of(new Addend(1, left), new Addend(1, right)));
  }

  public Term minus(Term left, Term right) {
    return sum(0, List.of(new Addend(1, left), new Addend(-1, right)));
  }

  public Term times(long factor, Term term) {
    if (LocalArithmetic.canCombine(term, ONE)) {
      return factor == 1 ? term : locals.apply(Operation.PRODUCT, term, new Constant(factor));
    }
    return sum(0, List.of(new Addend(factor, term)));
  }

  public Term sum(long constant, List<Addend> addends) {
    Collector collector = new Collector(constant);
    collector.addAll(1, addends);
    return collector.result();
  }

  public Term product(Term left, Term right) {
    if (left instanceof Constant(long factor)) {
      return times(factor, right);
    }
    if (right instanceof Constant(long factor)) {
      return times(factor, left);
    }
    if (LocalArithmetic.canCombine(left, right)) {
      return locals.apply(Operation.PRODUCT, left, right);
    }
    if (right instanceof StepFunction steps
        && steps.range().least() == 0
        && steps.range().greatest() == 1) {
      return kept(new Term.Choice(new Formula.Local(steps), left, ZERO));
    }
    return kept(new Term.Product(left, right));
  }

  public Term quotient(Term dividend, long divisor) {
    return LocalArithmetic.canCombine(dividend, ONE)
        ? locals.apply(Operation.QUOTIENT, dividend, new Constant(divisor))
        : kept(new Term.Quotient(dividend, divisor));
  }

  public Term remainder(Term dividend, long divisor) {
    return LocalArithmetic.canCombine(dividend, ONE)
        ? locals.apply(Operation.REMAINDER, dividend, new Constant(divisor))
        : kept(new Term.Remainder(dividend, divisor));
  }

  public Term abs(Term term) {
    return rangeOf(term).least() >= 0
        ? term
        : extreme(
            true,
            List.of(new Option(Formula.TRUE, term), new Option(Formula.TRUE, times(-1, term))));
  }

  /** 1 where the formula is true, and 0 elsewhere. */
  public Term indicator(Formula formula) {
    return switch (formula) {
      case Formula.Truth(boolean value) -> value ? ONE : ZERO;
      case Formula.Local(StepFunction holds) -> holds;
      default -> kept(new Term.Choice(formula, ONE, ZERO));
    };
  }

  public Term choice(Formula condition, Term then, Term otherwise) {
    if (condition instanceof Formula.Truth(boolean value)) {
      return value ? then : otherwise;
    }
    if (then == otherwise || then instanceof Constant && then.equals(otherwise)) {
      return then;
    }
    int branches =
        LocalArithmetic.shared(
            LocalArithmetic.processOf(then), LocalArithmetic.processOf(otherwise));
    if (LocalArithmetic.shared(LocalArithmetic.processOf(condition), branches)
        == LocalArithmetic.SEVERAL) {
      return kept(new Term.Choice(condition, then, otherwise));
    }
    Term holds = indicator(condition);
    if (ZERO.equals(otherwise)) {
      return product(holds, then);
    }
    Term fails = locals.apply(Operation.EQUAL, holds, ZERO);
    return plus(product(holds, then), product(fails, otherwise));
  }

  public Term extreme(boolean greatest, List<Option> candidates) {
    List<Option> options = new ArrayList<>(candidates);
    options.removeIf(option -> Formula.FALSE.equals(option.guard()));
    int process = LocalArithmetic.NONE;
    for (Option option : options) {
      process = LocalArithmetic.shared(process, LocalArithmetic.processOf(option.value()));
      process = LocalArithmetic.shared(process, LocalArithmetic.processOf(option.guard()));
    }
    if (options.size() == 1) {
      return choice(options.getFirst().guard(), options.getFirst().value(), ZERO);
    }
    if (process == LocalArithmetic.SEVERAL) {
      memory.keep(4L * options.size());
      return kept(new Term.Extreme(greatest, List.copyOf(options)));
    }
    Term worst = new Constant(greatest ? Long.MIN_VALUE : Long.MAX_VALUE);
    Term best = worst;
    Term found = ZERO;
    for (Option option : options) {
      Term value = choice(option.guard(), option.value(), worst);
      best = locals.apply(greatest ? Operation.GREATEST : Operation.LEAST, best, value);
      found = locals.apply(Operation.GREATEST, found, indicator(option.guard()));
    }
    return product(found, best);
  }

  /** Bounds that hold at every cut. They take no account of which values can occur together. */
  public Range rangeOf(Term term) {
    if (term instanceof StepFunction steps) {
      return steps.range();
    }
    if (term instanceof Constant(long value)) {
      return Range.of(value);
    }
    if (isChoiceOfLocals(term)) {
      return workOutRange(term); // too quick to be worth remembering, and there may be very many
    }
    Range range = ranges.get(term);
    if (range == null) {
      range = workOutRange(term);
      memory.keep(8);
      ranges.put(term, range);
    }
    return range;
  }

  /** Takes it as known that the term stays in this range. Call it before asking about others. */
  public void confine(Term term, Range range) {
    ranges.put(term, range);
  }

  private Range workOutRange(Term term) {
    return switch (term) {
      case Constant _, StepFunction _ -> rangeOf(term);
      case InFlightSum flight -> flight.range();
      case Term.Sum(long constant, List<Addend> addends) -> {
        long least = constant;
        long greatest = constant;
        for (Addend addend : addends) {
          Range range = rangeOf(addend.term()).times(addend.factor());
          least += range.least();
          greatest += range.greatest();
        }
        yield new Range(least, greatest);
      }
      case Term.Product(Term left, Term right) -> rangeOf(left).times(rangeOf(right));
      case Term.Quotient(Term dividend, long divisor) -> rangeOf(dividend).dividedBy(divisor);
      case Term.Remainder(Term dividend, long divisor) ->
          Operation.REMAINDER.bound(rangeOf(dividend), Range.of(divisor));
      case Term.Choice(_, Term then, Term otherwise) -> rangeOf(then).join(rangeOf(otherwise));
      case Term.Extreme extreme -> rangeOfExtreme(extreme);
    };
  }

  private Range rangeOfExtreme(Term.Extreme extreme) {
    Range all = rangeOf(extreme.options().getFirst().value());
    long least = Long.MIN_VALUE; // of the options that are always there, the best at their worst
    long greatest = Long.MAX_VALUE;
    boolean neverEmpty = false;
    for (Option option : extreme.options()) {
      Range range = rangeOf(option.value());
      all = all.join(range);
      if (option.guard() instanceof Formula.Truth) {
        neverEmpty = true;
        least = Math.max(least, range.least());
        greatest = Math.min(greatest, range.greatest());
      }
    }
    if (!neverEmpty) {
      return all.join(Range.of(0));
    }
    return extreme.greatest() ? new Range(least, all.greatest()) : new Range(all.least(), greatest);
  }

  private Term kept(Term term) {
    memory.keep(4);
    return term;
  }

  /** Flattens a sum, and keeps one addend for each process. */
  private final class Collector {
    private final List<Addend> addends = new ArrayList<>();
    private Int2IntMap placeOfProcess;
    private boolean hasConstantAddends;
    private long constant;

    Collector(long constant) {
      this.constant = constant;
    }

    void addAll(long factor, List<Addend> more) {
      for (int at = 0; at < more.size(); at++) {
        Addend addend = more.get(at);
        if (factor == 1 && addend.factor() != 0 && addend.term() instanceof Term.Choice) {
          addends.add(addend); // there may be one for each key of a map
        } else {
          add(factor * addend.factor(), addend.term());
        }
      }
    }

    void add(long factor, Term term) {
      if (term instanceof Constant(long value)) {
        constant += factor * value;
      } else if (term instanceof Term.Sum sum) {
        constant += factor * sum.constant();
        meter.charge(sum.addends().size());
        addAll(factor, sum.addends());
      } else if (term instanceof StepFunction steps) {
        Term scaled =
            factor == 1 ? steps : locals.apply(Operation.PRODUCT, steps, new Constant(factor));
        placeOfProcess = placeOfProcess == null ? new Int2IntOpenHashMap(2) : placeOfProcess;
        int place = placeOfProcess.getOrDefault(steps.process(), addends.size());
        if (place == addends.size()) {
          placeOfProcess.put(steps.process(), place);
          addends.add(new Addend(1, scaled));
        } else {
          Term both = locals.apply(Operation.SUM, addends.get(place).term(), scaled);
          addends.set(place, new Addend(1, both));
        }
        hasConstantAddends |= addends.get(place).term() instanceof Constant;
      } else if (factor != 0) {
        addends.add(new Addend(factor, term));
      }
    }

    Term result() {
      if (hasConstantAddends) {
        for (Addend addend : addends) {
          constant += addend.term() instanceof Constant(long value) ? value : 0;
        }
        addends.removeIf(addend -> addend.term() instanceof Constant);
      }
      if (addends.isEmpty()) {
        return new Constant(constant);
      }
      Addend first = addends.getFirst();
      if (addends.size() == 1 && first.factor() == 1 && constant == 0) {
        return first.term();
      }
      if (addends.size() == 1 && first.term() instanceof StepFunction steps) {
        return locals.apply(Operation.SUM, steps, new Constant(constant));
      }
      memory.keep(3L * addends.size());
      return kept(new Term.Sum(constant, List.copyOf(addends)));
    }
  }
}
