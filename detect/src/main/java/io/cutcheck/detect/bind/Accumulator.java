package io.cutcheck.detect.bind;

import io.cutcheck.detect.formula.ComparisonRewriter;
import io.cutcheck.detect.formula.Formula;
import io.cutcheck.detect.formula.FormulaFactory;
import io.cutcheck.detect.formula.StepFunction;
import io.cutcheck.detect.formula.Term;
import io.cutcheck.detect.formula.TermFactory;
import io.cutcheck.query.Expr.Fold;
import io.cutcheck.query.Relation;
import io.cutcheck.trace.Events;
import it.unimi.dsi.fastutil.ints.Int2ObjectAVLTreeMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectSortedMap;
import java.util.ArrayList;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;

/**
 * Folds the members of one aggregate into a term or a formula. All members that depend on the same
 * single process become one step function; the others stay as they are.
 */
final class Accumulator {
  private static final int WORK_PER_INTERVAL = 12;
  private static final int WORDS_PER_INTERVAL = 2;
  private static final int WORDS_PER_OTHER = 40;

  private final Fold fold;
  private final Events events;
  private final FormulaFactory formulas;
  private final TermFactory terms;
  private final Int2ObjectSortedMap<LocalIntervals> byProcess = new Int2ObjectAVLTreeMap<>();
  private final InFlightSums flights;
  private final List<InFlightSums.WeightedGroup> inFlight = new ArrayList<>(0);
  private final List<Term.Option> others = new ArrayList<>(0);

  /** The fold of the members that are the same at every cut; null if there are none. */
  private Term.Constant constant;

  private int lastProcess = -1;
  private LocalIntervals last;
  private long intervals;

  /** The fold is {@code any}, {@code sum}, {@code min} or {@code max}. */
  Accumulator(Fold fold, ExpressionTranslator translator) {
    this.fold = fold;
    this.events = translator.trace.events();
    this.formulas = translator.formulas;
    this.flights = translator.flights;
    this.terms = formulas.terms();
  }

  /** Whether no further member can change the result. */
  boolean isSettled() {
    return fold == Fold.ANY && constant != null;
  }

  /** An extreme over nothing is 0 too, so a 0 changes it only beside a value of the wrong sign. */
  boolean ignoresZero() {
    return fold == Fold.SUM
        || others.stream()
            .map(other -> terms.rangeOf(other.value()))
            .allMatch(range -> fold == Fold.MIN ? range.greatest() <= 0 : range.least() >= 0);
  }

  /**
   * For members of which few are about the same process. Their step functions keep their identity.
   */
  void addAsItIs(Term.Option member) {
    if (fold == Fold.ANY && member.guard() instanceof Formula.Truth) {
      addConstant(1);
    } else {
      formulas.memory().keep(1);
      others.add(member);
    }
  }

  /** Adds messages that take part while they are in flight. Not for an extreme. */
  void addInFlight(InFlightSums.WeightedGroup group) {
    if (group.weight() != 0) {
      inFlight.add(group);
    }
  }

  /** Adds a member that takes part, with this value, wherever the guard is true. */
  void add(Formula guard, Term value) {
    if (guard instanceof Formula.Truth(boolean holds) && !holds) {
      return;
    }
    StepFunction selected = guard instanceof Formula.Local(StepFunction holds) ? holds : null;
    boolean simpleGuard = selected != null || guard instanceof Formula.Truth;
    if (simpleGuard && value instanceof Term.Constant(long amount)) {
      if (selected == null) {
        addConstant(amount);
      } else {
        addSteps(selected, new StepFunction(selected.process(), new int[1], new long[] {amount}));
      }
    } else if (simpleGuard
        && value instanceof StepFunction steps
        && (selected == null || selected.process() == steps.process())) {
      addSteps(
          selected != null
              ? selected
              : new StepFunction(steps.process(), new int[1], new long[] {1}),
          steps);
    } else {
      formulas.memory().keep(WORDS_PER_OTHER);
      others.add(fold == Fold.SUM ? simplified(guard, value) : new Term.Option(guard, value));
    }
  }

  /** In a sum, a condition on the value's own process can be part of the value. */
  private Term.Option simplified(Formula guard, Term value) {
    if (value instanceof StepFunction steps && guard instanceof Formula.All(List<Formula> parts)) {
      for (int at = 0; at < parts.size(); at++) {
        if (parts.get(at) instanceof Formula.Local(StepFunction holds)
            && holds.process() == steps.process()) {
          List<Formula> rest = new ArrayList<>(parts);
          rest.remove(at);
          return new Term.Option(
              rest.size() == 1 ? rest.getFirst() : formulas.all(rest), terms.product(holds, steps));
        }
      }
    }
    return new Term.Option(guard, value);
  }

  /** Adds a member that takes part, with this value, once the process has reached the state. */
  void addFrom(int process, int state, long value) {
    formulas.meter().charge(state == 0 || value == 0 ? 1 : 0);
    if (state == 0) {
      addConstant(value);
    } else {
      addInterval(process, state, LocalIntervals.FOREVER, value);
    }
  }

  private void addConstant(long value) {
    long known = constant == null ? value : constant.value();
    constant =
        new Term.Constant(
            switch (fold) {
              case SUM -> constant == null ? value : known + value;
              case MIN -> Math.min(known, value);
              default -> Math.max(known, value);
            });
  }

  private void addSteps(StepFunction guard, StepFunction value) {
    for (int step = 0; step < guard.size(); step++) {
      for (int state = guard.start(step); guard.value(step) != 0 && state < guard.end(step); ) {
        int piece = value.stepAt(state);
        int end = Math.min(guard.end(step), value.end(piece));
        addInterval(guard.process(), state, end, value.value(piece));
        state = end;
      }
    }
  }

  private void addInterval(int process, int start, int end, long value) {
    if (fold == Fold.SUM && value == 0) {
      return;
    }
    if (process != lastProcess) {
      lastProcess = process;
      last = byProcess.computeIfAbsent(process, LocalIntervals::new);
    }
    formulas.meter().charge(WORK_PER_INTERVAL);
    formulas.memory().keep(WORDS_PER_INTERVAL);
    intervals++;
    last.add(start, end, value);
    // An interval takes far more heap than it is charged, so their number must go by the run's
    // size.
    if (last.size() > 2L * (events.countOf(process) + 1)) {
      last = last.merged(fold);
      byProcess.put(process, last);
    }
  }

  /** Whether any member takes part. Call this or {@link #term}, once. */
  Formula formula() {
    formulas.memory().release(WORDS_PER_INTERVAL * intervals);
    if (constant != null) {
      return Formula.TRUE;
    }
    if (others.size() == 1 && last == null && inFlight.isEmpty()) {
      return others.getFirst().guard();
    }
    List<Formula> parts = new ArrayList<>();
    byProcess.values().forEach(local -> parts.add(FormulaFactory.of(kept(local.fold(Fold.ANY)))));
    if (!inFlight.isEmpty()) {
      parts.add(formulas.compare(Relation.AT_LEAST, flights.of(inFlight), 1));
    }
    // An inner aggregate is often the same for many members, such as all those of one zone.
    Set<Formula> seen = Collections.newSetFromMap(new IdentityHashMap<>(1));
    for (Term.Option other : others) {
      if (ComparisonRewriter.isPlain(other.guard()) || seen.add(other.guard())) {
        parts.add(other.guard());
      }
    }
    return formulas.any(parts);
  }

  Term term() {
    formulas.memory().release(WORDS_PER_INTERVAL * intervals);
    if (fold == Fold.SUM) {
      List<Term.Addend> addends = new ArrayList<>();
      if (!inFlight.isEmpty()) {
        addends.add(new Term.Addend(1, flights.of(inFlight)));
      }
      byProcess.values().forEach(local -> addends.add(new Term.Addend(1, kept(local.fold(fold)))));
      for (Term.Option other : others) {
        addends.add(
            new Term.Addend(1, terms.choice(other.guard(), other.value(), TermFactory.ZERO)));
      }
      return terms.sum(constant == null ? 0 : constant.value(), addends);
    }
    List<Term.Option> options = new ArrayList<>(others);
    if (constant != null) {
      options.add(new Term.Option(Formula.TRUE, constant));
    }
    for (LocalIntervals local : byProcess.values()) {
      Formula guard = FormulaFactory.of(kept(local.fold(Fold.ANY)));
      options.add(new Term.Option(guard, kept(local.fold(fold))));
    }
    return terms.extreme(fold == Fold.MAX, options);
  }

  private Term kept(StepFunction steps) {
    terms.account(steps);
    return TermFactory.of(steps);
  }
}
