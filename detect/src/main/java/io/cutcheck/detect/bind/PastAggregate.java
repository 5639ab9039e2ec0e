package io.cutcheck.detect.bind;

import io.cutcheck.detect.formula.Formula;
import io.cutcheck.detect.formula.FormulaFactory;
import io.cutcheck.detect.formula.Term;
import io.cutcheck.detect.formula.TermFactory;
import io.cutcheck.query.Expr;
import io.cutcheck.query.Expr.Domain;
import io.cutcheck.query.Expr.Fold;
import io.cutcheck.trace.Events;
import io.cutcheck.trace.Messages;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Supplier;

/**
 * Writes out an aggregate over {@code events}, {@code history}, {@code sent} or {@code received}.
 * These domains only grow: each member arrives when one process reaches one state. Members for
 * which the body comes out the same share one term.
 */
final class PastAggregate {
  private static final int WORK_PER_MEMBER = 20;
  private static final int WORDS_PER_OUTCOME = 64;

  /** The members that add the same, by when they arrive. */
  private record Arrivals(Term.Option outcome, Accumulator arrived) {}

  private final ExpressionTranslator translator;
  private final FormulaFactory formulas;
  private final Events events;
  private final Domain domain;
  private final Supplier<BoundState> source;
  private final BindingScope.Slot slot;
  private final MessageMembers messages;
  private final MemberValue member;

  private Accumulator result;
  private Map<Object, Arrivals> byOutcome;

  PastAggregate(ExpressionTranslator translator, Expr.Aggregate aggregate) {
    this.translator = translator;
    this.formulas = translator.formulas;
    this.events = translator.trace.events();
    this.domain = aggregate.domain();
    this.source = domain.source().map(translator.reads::state).orElse(null);
    this.slot = translator.scope.enter(domain).getFirst();
    this.messages =
        domain instanceof Domain.MessageSet
            ? new MessageMembers(translator, aggregate, slot)
            : null;
    this.member = new MemberValue(translator, aggregate);
    translator.scope.leave(domain);
  }

  Accumulator fold() {
    result = new Accumulator(member.fold, formulas);
    byOutcome = new LinkedHashMap<>();
    switch (domain) {
      case Domain.MessageSet _ -> messages.forEach(this::addMessages);
      case Domain.EventStates(_, var glob, _) -> {
        for (int process : translator.schema.matching(glob)) {
          addStates(BoundState.current(process), 1);
        }
      }
      default -> addStates(source.get(), 0);
    }
    byOutcome.values().forEach(this::addArrivals);
    formulas.memory().release((long) WORDS_PER_OUTCOME * byOutcome.size());
    return result;
  }

  private void addMessages(MessageGroup group) {
    Term.Option outcome = member.get();
    if (MemberValue.isFalse(outcome.guard())) {
      return;
    }
    Messages all = translator.trace.messages();
    boolean sent = ((Domain.MessageSet) domain).stage() == Expr.MessageStage.SENT;
    Accumulator into = accumulatorFor(outcome);
    for (int message : group.messages()) {
      int event = sent ? all.sendEvent(message) : all.receiveEvent(message);
      if (event != Messages.LOST) {
        into.addFrom(events.processOf(event), events.numberOf(event), amountOf(outcome, into));
      }
    }
  }

  /** Adds the states from {@code first} up to {@code last}, a stretch of alike ones at a time. */
  private void addStates(BoundState last, int first) {
    int process = last.process();
    int end = last.at(events.countOf(process)) + 1;
    for (int state = first, next; state < end && !result.isSettled(); state = next) {
      formulas.meter().charge(WORK_PER_MEMBER);
      slot.bind(BoundState.fixed(process, state), events.first(process) + process + state);
      Term.Option outcome = member.get();
      next = Math.min(end, slot.nextChange());
      if (MemberValue.isFalse(outcome.guard())) {
        continue;
      }
      Accumulator into = accumulatorFor(outcome);
      int counted = member.fold == Fold.SUM ? next : state + 1;
      for (int each = state; each < counted; each++) {
        into.addFrom(process, last.fixed() ? 0 : last.reaching(each), amountOf(outcome, into));
      }
      if (member.fold == Fold.ANY && into == result) {
        return; // it stays true, whatever this process does later
      }
    }
  }

  /** A member that adds a constant goes straight into the result; others are counted by outcome. */
  private Accumulator accumulatorFor(Term.Option outcome) {
    if (outcome.guard() instanceof Formula.Truth && outcome.value() instanceof Term.Constant) {
      return result;
    }
    return byOutcome.computeIfAbsent(
            OutcomeKey.of(outcome),
            _ -> {
              formulas.memory().keep(WORDS_PER_OUTCOME);
              Fold counting = member.fold == Fold.SUM ? Fold.SUM : Fold.ANY;
              return new Arrivals(outcome, new Accumulator(counting, formulas));
            })
        .arrived;
  }

  private long amountOf(Term.Option outcome, Accumulator into) {
    return into == result ? ((Term.Constant) outcome.value()).value() : 1;
  }

  private void addArrivals(Arrivals alike) {
    Term.Option outcome = alike.outcome;
    if (member.fold == Fold.SUM) {
      TermFactory terms = formulas.terms();
      result.add(outcome.guard(), terms.product(alike.arrived.term(), outcome.value()));
    } else {
      result.add(formulas.and(alike.arrived.formula(), outcome.guard()), outcome.value());
    }
  }
}
