package io.cutcheck.detect.window;

import static io.cutcheck.detect.window.CutFunction.choice;
import static io.cutcheck.detect.window.CutFunction.extreme;

import io.cutcheck.detect.formula.Formula;
import io.cutcheck.detect.formula.InFlightSum;
import io.cutcheck.detect.formula.MemoryLimit;
import io.cutcheck.detect.formula.StepFunction;
import io.cutcheck.detect.formula.Term;
import io.cutcheck.query.Relation;
import io.cutcheck.query.meter.Meter;
import io.cutcheck.trace.Messages;
import io.cutcheck.trace.Trace;
import java.util.Arrays;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;

/** Turns a written-out formula or term into a {@link CutFunction} on all cuts of the run. */
final class CutFunctionCompiler {
  private static final int STEPS_PER_PART = 30;
  private static final int WORDS_PER_PART = 8;

  private final Messages messages;
  private final MemoryLimit memory;
  private final Meter meter;
  private final Map<Object, CutFunction> known = new IdentityHashMap<>();

  CutFunctionCompiler(Trace trace, Meter meter) {
    this.messages = trace.messages();
    this.memory = new MemoryLimit(trace.events().count());
    this.meter = meter;
  }

  /** The part is a {@link Formula} or a {@link Term}. */
  CutFunction of(Object part) {
    CutFunction function = known.get(part);
    if (function == null) {
      charge(1);
      function = part instanceof Formula formula ? ofFormula(formula) : ofTerm((Term) part);
      known.put(part, function);
    }
    return function;
  }

  private void charge(long parts) {
    meter.charge(STEPS_PER_PART * parts);
    memory.keep(WORDS_PER_PART * parts);
  }

  private <T> CutFunction[] ofEach(List<T> items, Function<T, Object> part) {
    return items.stream().map(it -> of(part.apply(it))).toArray(CutFunction[]::new);
  }

  private CutFunction ofFormula(Formula formula) {
    return switch (formula) {
      case Formula.Truth it -> CutFunction.of(it.value() ? 1 : 0);
      case Formula.Local it -> of(it.holds());
      case Formula.All it -> extreme(false, ofEach(it.parts(), part -> part));
      case Formula.Any it -> extreme(true, ofEach(it.parts(), part -> part));
      case Formula.Compare it -> compare(it.relation(), of(it.left()), of(it.right()));
    };
  }

  private static CutFunction compare(Relation relation, CutFunction left, CutFunction right) {
    return switch (relation) {
      case AT_LEAST -> left.exceeds(right, 0);
      case GREATER -> left.exceeds(right, 1);
      case AT_MOST -> right.exceeds(left, 0);
      case LESS -> right.exceeds(left, 1);
      case EQUAL -> extreme(false, left.exceeds(right, 0), right.exceeds(left, 0));
      case NOT_EQUAL -> extreme(true, left.exceeds(right, 1), right.exceeds(left, 1));
    };
  }

  private CutFunction ofTerm(Term term) {
    return switch (term) {
      case StepFunction it -> CutFunction.steps(it, 0, it.size() - 1);
      case InFlightSum it -> ofMessages(it);
      case Term.Constant it -> CutFunction.of(it.value());
      case Term.Sum it ->
          CutFunction.sum(
              it.constant(),
              it.addends().stream().mapToLong(Term.Addend::factor).toArray(),
              ofEach(it.addends(), Term.Addend::term));
      case Term.Product it -> CutFunction.product(of(it.left()), of(it.right()));
      case Term.Quotient it -> of(it.dividend()).dividedBy(it.divisor());
      case Term.Remainder(Term dividend, long divisor) ->
          CutFunction.sum(
              0, new long[] {1, -divisor}, of(dividend), of(dividend).dividedBy(divisor));
      case Term.Choice it -> choice(of(it.condition()), of(it.then()), of(it.otherwise()));
      case Term.Extreme it -> ofExtreme(it);
    };
  }

  private CutFunction ofMessages(InFlightSum sum) {
    charge(sum.size());
    long[] weights = new long[sum.size()];
    CutFunction[] flights = new CutFunction[sum.size()];
    for (int at = 0; at < flights.length; at++) {
      int receive = messages.receiveEvent(sum.message(at));
      weights[at] = sum.weight(at);
      flights[at] =
          CutFunction.flight(
              messages.sendEvent(sum.message(at)),
              receive == Messages.LOST ? CutFunction.SETTLED : receive);
    }
    return CutFunction.sum(0, weights, flights);
  }

  /** An option whose guard is false counts as the worst value that any can have. */
  private CutFunction ofExtreme(Term.Extreme term) {
    CutFunction[] guards = ofEach(term.options(), Term.Option::guard);
    CutFunction[] values = ofEach(term.options(), Term.Option::value);
    CutFunction worst =
        CutFunction.of(
            term.greatest()
                ? Arrays.stream(values).mapToLong(it -> it.least).min().orElse(0)
                : Arrays.stream(values).mapToLong(it -> it.greatest).max().orElse(0));
    Arrays.setAll(values, at -> choice(guards[at], values[at], worst));
    return choice(
        extreme(true, guards),
        extreme(term.greatest(), Arrays.stream(values).distinct().toArray(CutFunction[]::new)),
        CutFunction.ZERO);
  }
}
