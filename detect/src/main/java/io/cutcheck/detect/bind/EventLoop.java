package io.cutcheck.detect.bind;

import io.cutcheck.detect.formula.Formula;
import io.cutcheck.detect.formula.Term;
import io.cutcheck.query.Expr;
import io.cutcheck.query.Expr.Domain;
import io.cutcheck.query.Expr.Fold;
import io.cutcheck.trace.Events;
import io.cutcheck.trace.Messages;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * Writes out an aggregate over messages, {@code events} or {@code history}. Each member arrives
 * with one event, and only a message in flight leaves again. Members for which the body comes out
 * the same share one term, so a body that reads only the member leaves a single weighted sum.
 */
final class EventLoop extends AggregateLoop {
  private static final int WORK_PER_MEMBER = 20;
  private static final int WORDS_PER_OUTCOME = 64;

  /** The members that add the same, counted as they come and go. */
  private record Alike(Term.Option outcome, Accumulator present) {}

  private final Events events;

  /** Both null, unless the members are messages. */
  private final Expr.MessageStage stage;

  private final MessageMembers messages;

  private Accumulator result;
  private Map<Object, Alike> byOutcome;

  EventLoop(ExpressionTranslator translator, Expr.Aggregate aggregate) {
    super(translator, aggregate, 0);
    this.events = translator.trace.events();
    this.stage = slot.domain instanceof Domain.MessageSet set ? set.stage() : null;
    this.messages = stage == null ? null : new MessageMembers(translator, aggregate, slot);
  }

  @Override
  void addMembers(Accumulator into) {
    result = into;
    byOutcome = new LinkedHashMap<>();
    switch (slot.domain) {
      case Domain.MessageSet _ -> messages.forEach(this::addMessages);
      case Domain.EventStates(_, var glob, _) -> {
        for (int process : translator.schema.matching(glob)) {
          addStates(BoundState.current(process), 1);
        }
      }
      default -> addStates(source.get(), 0);
    }
    byOutcome.values().forEach(this::addAlike);
    formulas.memory().release((long) WORDS_PER_OUTCOME * byOutcome.size());
    // What is released must be gone, though this loop lives as long as the query's others.
    result = null;
    byOutcome = null;
  }

  private void addMessages(int group) {
    Term.Option outcome = member();
    if (outcome == NOTHING) {
      return;
    }
    Accumulator into = accumulatorFor(outcome);
    if (stage == Expr.MessageStage.IN_FLIGHT) {
      into.addInFlight(new InFlightSums.WeightedGroup(messages, group, amountOf(outcome, into)));
      return;
    }
    Messages all = translator.trace.messages();
    for (int message : messages.groups().members(group)) {
      int event =
          stage == Expr.MessageStage.SENT ? all.sendEvent(message) : all.receiveEvent(message);
      into.addFrom(events.processOf(event), events.numberOf(event), amountOf(outcome, into));
    }
  }

  /** Adds the states from {@code first} up to {@code last}, a stretch of alike ones at a time. */
  private void addStates(BoundState last, int first) {
    int process = last.process();
    int end = last.at(events.countOf(process)) + 1;
    for (int state = first, next; state < end && !result.isSettled(); state = next) {
      formulas.meter().charge(WORK_PER_MEMBER);
      slot.bind(BoundState.fixed(process, state), events.first(process) + process + state);
      Term.Option outcome = member();
      next = Math.min(end, slot.nextChange());
      if (outcome == NOTHING) {
        continue;
      }
      Accumulator into = accumulatorFor(outcome);
      int counted = fold == Fold.SUM ? next : state + 1;
      long amount = amountOf(outcome, into);
      if (last.fixed()) {
        into.addFrom(process, 0, amount * (counted - state));
      } else {
        for (int each = state; each < counted; each++) {
          into.addFrom(process, last.reaching(each), amount);
        }
      }
      if (fold == Fold.ANY && into == result) {
        return; // it stays true, whatever this process does later
      }
    }
  }

  /**
   * A member that adds a constant goes straight into the result, unless that is an extreme of
   * messages in flight. Others are counted by outcome.
   */
  private Accumulator accumulatorFor(Term.Option outcome) {
    if (outcome.guard() instanceof Formula.Truth
        && outcome.value() instanceof Term.Constant
        && (stage != Expr.MessageStage.IN_FLIGHT || fold == Fold.SUM || fold == Fold.ANY)) {
      return result;
    }
    return byOutcome.computeIfAbsent(
            OutcomeKey.of(outcome),
            _ -> {
              formulas.memory().keep(WORDS_PER_OUTCOME);
              return new Alike(
                  outcome, new Accumulator(fold == Fold.SUM ? fold : Fold.ANY, translator));
            })
        .present;
  }

  private long amountOf(Term.Option outcome, Accumulator into) {
    return into == result ? ((Term.Constant) outcome.value()).value() : 1;
  }

  private void addAlike(Alike alike) {
    Term.Option outcome = alike.outcome;
    if (fold == Fold.SUM) {
      result.add(outcome.guard(), formulas.terms().product(alike.present.term(), outcome.value()));
    } else {
      result.add(formulas.and(alike.present.formula(), outcome.guard()), outcome.value());
    }
  }
}
