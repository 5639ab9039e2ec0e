package io.cutcheck.detect.search.program;

import io.cutcheck.detect.formula.Formula;
import io.cutcheck.detect.formula.InFlightSum;
import io.cutcheck.detect.formula.Linearizer;
import io.cutcheck.detect.formula.MemoryLimit;
import io.cutcheck.detect.formula.Operation;
import io.cutcheck.detect.formula.StepFunction;
import io.cutcheck.detect.formula.Term;
import io.cutcheck.detect.formula.Term.Addend;
import io.cutcheck.detect.order.EventOrder;
import io.cutcheck.detect.range.Range;
import io.cutcheck.detect.search.space.SearchSpace;
import io.cutcheck.query.meter.Meter;
import io.cutcheck.query.meter.SafePoint;
import io.cutcheck.trace.Events;
import io.cutcheck.trace.Messages;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;

/**
 * Turns formulas and terms into nodes. "All" and "any" become sums that count. The step functions
 * and messages in flight of one sum, its <em>leaves</em>, may become one input, so that a move
 * changes it with one addition.
 */
final class FormulaCompiler {
  /** A leaf that is used more often than this is shared, so that its effects are not copied. */
  private static final int MAX_COPIES = 4;

  /** Once there are so many effects, every leaf is shared. */
  private static final int MAX_EFFECTS_TO_COPY = 4 << 20;

  private static final int WORDS_PER_EFFECT = 3;
  private static final int STEPS_PER_PART = 20;

  private final EventOrder order;
  private final Events events;
  private final int[] least;

  private final Meter meter;
  private final MemoryLimit memory;
  private final ProgramNodes.Builder nodes = new ProgramNodes.Builder();
  private final MoveEffects.Builder effects = new MoveEffects.Builder();
  private final Map<Object, Integer> compiled = new IdentityHashMap<>();
  private final Map<Term, Integer> copies = new IdentityHashMap<>();
  private final Long2IntOpenHashMap constants = new Long2IntOpenHashMap();

  FormulaCompiler(EventOrder order, SafePoint safePoint) {
    this.order = order;
    this.events = order.events();
    this.least = order.least();
    this.memory = new MemoryLimit(events.count());
    this.meter = Meter.of(Long.MAX_VALUE, safePoint);
  }

  Program compile(Formula formula) {
    int root = node(formula);
    if (root != nodes.next() - 1) {
      nodes.sum(0, IntArrayList.of(root), LongArrayList.of(1));
    }
    return new Program(
        SearchSpace.of(order), nodes.build(), effects.build(events.count()), meter.safePoint());
  }

  /** The node of a formula or a term. */
  private int node(Object part) {
    meter.poll(STEPS_PER_PART);

    Integer node = compiled.get(part);
    if (node == null) {
      node = part instanceof Formula formula ? formula(formula) : term((Term) part);
      compiled.put(part, node);
    }
    return node;
  }

  private int formula(Formula formula) {
    return switch (formula) {
      case Formula.Truth truth -> constant(truth.value() ? 1 : 0);
      case Formula.Local local -> node(local.holds());
      case Formula.Compare compare -> compare(compare);
      case Formula.All all -> atLeast(all.parts().size(), all.parts());
      case Formula.Any any -> atLeast(1, any.parts());
    };
  }

  private int compare(Formula.Compare compare) {
    int left = node(compare.left());
    int right = node(compare.right());
    Operation test = Operation.of(compare.relation());
    return test.putsGreaterFirst()
        ? nodes.add(test.exchanged(), 0, right, left)
        : nodes.add(test, 0, left, right);
  }

  private int atLeast(int wanted, List<Formula> parts) {
    Addends count = new Addends();
    for (Formula part : parts) {
      count.add(1, part instanceof Formula.Local local ? local.holds() : part);
    }
    return nodes.add(Operation.AT_MOST, 0, constant(wanted), count.plus(0));
  }

  private int term(Term term) {
    return switch (term) {
      case Term.Constant constant -> constant(constant.value());
      case StepFunction _, InFlightSum _ -> input(0, List.of(new Addend(1, term)));
      case Term.Sum sum -> {
        Addends addends = new Addends();
        sum.addends().forEach(addend -> addends.add(addend.factor(), addend.term()));
        yield addends.plus(sum.constant());
      }
      case Term.Product product ->
          nodes.add(Operation.PRODUCT, 0, node(product.left()), node(product.right()));
      case Term.Quotient quotient ->
          nodes.add(Operation.QUOTIENT, quotient.divisor(), node(quotient.dividend()));
      case Term.Remainder remainder ->
          nodes.add(Operation.REMAINDER, remainder.divisor(), node(remainder.dividend()));
      case Term.Choice choice ->
          choice(node(choice.condition()), node(choice.then()), node(choice.otherwise()));
      case Term.Extreme extreme -> extreme(extreme);
    };
  }

  private int extreme(Term.Extreme extreme) {

    List<Formula> guards = extreme.options().stream().map(Term.Option::guard).toList();
    int best = tournament(extreme.greatest(), extreme.options());
    return guards.contains(Formula.TRUE) ? best : choice(atLeast(1, guards), best, constant(0));
  }

  /** A balanced tree, so that a change to one option costs a logarithm. */
  private int tournament(boolean greatest, List<Term.Option> options) {
    if (options.size() > 1) {
      int half = options.size() / 2;
      int left = tournament(greatest, options.subList(0, half));
      int right = tournament(greatest, options.subList(half, options.size()));
      return nodes.add(greatest ? Operation.GREATEST : Operation.LEAST, 0, left, right);
    }
    Term.Option option = options.getFirst();
    int value = node(option.value());
    return Formula.TRUE.equals(option.guard())
        ? value
        : choice(node(option.guard()), value, constant(greatest ? Long.MIN_VALUE : Long.MAX_VALUE));
  }

  private int choice(int condition, int then, int otherwise) {
    return nodes.add(Operation.CHOICE, 0, condition, then, otherwise);
  }

  private int constant(long value) {
    return constants.computeIfAbsent(value, (long _) -> nodes.input(value, Range.of(value)));
  }

  /** One node for a sum of leaves: its value at the least cut, and its effects. */
  private int input(long constant, List<Addend> leaves) {
    long initial = constant;
    Range range = Range.of(constant);
    for (Addend leaf : leaves) {
      Range own;
      if (leaf.term() instanceof StepFunction steps) {
        initial += addSteps(leaf.factor(), steps);
        own = steps.range();
      } else {
        initial += addMessages(leaf.factor(), (InFlightSum) leaf.term());
        own = ((InFlightSum) leaf.term()).range();
      }
      range = range.plus(own.times(leaf.factor()));
    }
    return nodes.input(initial, range);
  }

  private long addSteps(long factor, StepFunction steps) {
    long initial = factor * steps.value(0);
    for (int step = 1; step < steps.size(); step++) {
      initial +=
          addChange(
              events.event(steps.process(), steps.start(step)),
              factor * (steps.value(step) - steps.value(step - 1)));
    }
    return initial;
  }

  private long addMessages(long factor, InFlightSum flight) {
    Messages messages = order.trace().messages();
    long initial = 0;
    for (int entry = 0; entry < flight.size(); entry++) {
      int message = flight.message(entry);
      initial += addChange(messages.sendEvent(message), factor * flight.weight(entry));
      if (messages.receiveEvent(message) != Messages.LOST) {
        initial += addChange(messages.receiveEvent(message), -factor * flight.weight(entry));
      }
    }
    return initial;
  }

  /**
   * An open event gets an effect on the next node. Returns what is added at the least cut already.
   */
  private long addChange(int event, long amount) {
    if (order.isOpen(event)) {
      memory.keep(WORDS_PER_EFFECT);
      effects.add(event, nodes.next(), amount);
    }
    return events.isIn(event, least) ? amount : 0;
  }

  /** A sum in the making. */
  private final class Addends {
    private final List<Addend> leaves = new ArrayList<>();
    private final IntArrayList others = new IntArrayList();
    private final LongArrayList factors = new LongArrayList();

    void add(long factor, Object part) {
      if (part instanceof Term leaf
          && Linearizer.isLinear(leaf)
          && effects.size() < MAX_EFFECTS_TO_COPY
          && copies.merge(leaf, 1, Integer::sum) <= MAX_COPIES) {
        leaves.add(new Addend(factor, leaf));
      } else {
        others.add(node(part));
        factors.add(factor);
      }
    }

    int plus(long constant) {
      if (others.isEmpty()) {
        return input(constant, leaves);
      }
      if (!leaves.isEmpty()) {
        others.add(input(0, leaves));
        factors.add(1);
      }
      return nodes.sum(constant, others, factors);
    }
  }
}
