package io.cutcheck.detect.search.program;

import io.cutcheck.detect.formula.InFlightSum;
import io.cutcheck.detect.formula.MemoryLimit;
import io.cutcheck.detect.formula.StepFunction;
import io.cutcheck.detect.formula.Term;
import io.cutcheck.detect.formula.Term.Addend;
import io.cutcheck.detect.order.EventOrder;
import io.cutcheck.detect.range.Range;
import io.cutcheck.trace.Events;
import io.cutcheck.trace.Messages;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;

/**
 * Turns a sum of step functions and messages in flight into an input: a value at the least cut, and
 * effects.
 */
final class InputCompiler implements FormulaCompiler.Inputs {
  /** A leaf that is used more often than this is shared, so that its effects are not copied. */
  private static final int MAX_COPIES = 4;

  /** Once there are so many effects, every leaf is shared. */
  private static final int MAX_EFFECTS_TO_COPY = 4 << 20;

  private static final int WORDS_PER_EFFECT = 3;

  private final MemoryLimit memory = new MemoryLimit();
  private final Events events;
  private final Messages messages;
  private final int[] least;
  private final int[] greatest;
  private final ProgramNodes.Builder nodes;
  private final MoveEffects.Builder effects = new MoveEffects.Builder();
  private final Map<Term, Integer> copies = new IdentityHashMap<>();
  private long initial;

  InputCompiler(EventOrder order, ProgramNodes.Builder nodes) {
    this.events = order.events();
    this.messages = order.trace().messages();
    this.least = order.least();
    this.greatest = order.greatest();
    this.nodes = nodes;
  }

  @Override
  public boolean merges(Term leaf) {
    return effects.size() < MAX_EFFECTS_TO_COPY
        && copies.merge(leaf, 1, Integer::sum) <= MAX_COPIES;
  }

  @Override
  public boolean shares(StepFunction leaf) {
    return true;
  }

  @Override
  public int add(long constant, List<Addend> leaves) {
    initial = constant;
    Range range = Range.of(constant);
    for (Addend leaf : leaves) {
      Range own =
          leaf.term() instanceof StepFunction steps
              ? add(leaf.factor(), steps)
              : add(leaf.factor(), (InFlightSum) leaf.term());
      range = range.plus(own.times(leaf.factor()));
    }
    return nodes.input(initial, range);
  }

  MoveEffects effects() {
    return effects.build(events.count());
  }

  private Range add(long factor, StepFunction steps) {
    int process = steps.process();
    int step = steps.stepAt(least[process]);
    long low = steps.value(step);
    long high = low;
    initial += factor * low;
    while (++step < steps.size() && steps.start(step) <= greatest[process]) {
      long value = steps.value(step);
      int event = events.event(process, steps.start(step));
      effect(event, factor * (value - steps.value(step - 1)));
      low = Math.min(low, value);
      high = Math.max(high, value);
    }
    return new Range(low, high);
  }

  private Range add(long factor, InFlightSum flight) {
    Range range = Range.of(0);
    for (int entry = 0; entry < flight.size(); entry++) {
      int message = flight.message(entry);
      long weight = flight.weight(entry);
      add(messages.sendEvent(message), factor * weight);
      if (messages.receiveEvent(message) != Messages.LOST) {
        add(messages.receiveEvent(message), -factor * weight);
      }
      range = range.plus(new Range(Math.min(weight, 0), Math.max(weight, 0)));
    }
    return range;
  }

  private void add(int event, long amount) {
    if (events.isIn(event, least)) {
      initial += amount;
    } else if (events.isIn(event, greatest)) {
      effect(event, amount);
    }
  }

  private void effect(int event, long amount) {
    memory.keep(WORDS_PER_EFFECT);
    effects.add(event, nodes.next(), amount);
  }
}
