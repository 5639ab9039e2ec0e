package io.cutcheck.detect.split;

import io.cutcheck.detect.formula.Formula;
import io.cutcheck.detect.formula.InFlightSum;
import io.cutcheck.detect.formula.Operation;
import io.cutcheck.detect.formula.StepFunction;
import io.cutcheck.detect.formula.Term;
import io.cutcheck.query.meter.Meter;
import io.cutcheck.trace.Messages;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** Turns formulas and terms into their {@link Residual}s for all cuts. */
final class ResidualCompiler {
  private static final int STEPS_PER_PART = 30;

  private final Messages messages;
  private final Meter meter;
  private final Map<Object, Residual> done = new IdentityHashMap<>();

  ResidualCompiler(Messages messages, Meter meter) {
    this.messages = messages;
    this.meter = meter;
  }

  Residual of(Object part) {
    meter.charge(STEPS_PER_PART);
    Residual residual = done.get(part);
    if (residual == null) {
      residual = part instanceof Term term ? ofTerm(term) : ofFormula((Formula) part);
      done.put(part, residual);
    }
    return residual;
  }

  private Residual ofFormula(Formula formula) {
    return switch (formula) {
      case Formula.Truth it -> Residual.constant(it.value() ? 1 : 0);
      case Formula.Local it -> of(it.holds());
      case Formula.Compare it ->
          Residual.of(Operation.of(it.relation()), of(it.left()), of(it.right()));
      case Formula.All it -> fold(Operation.LEAST, it.parts().stream().map(this::of));
      case Formula.Any it -> fold(Operation.GREATEST, it.parts().stream().map(this::of));
    };
  }

  private Residual ofTerm(Term term) {
    return switch (term) {
      case Term.Constant it -> Residual.constant(it.value());
      case StepFunction it -> new Residual.StepSpan(it, 0, it.size() - 1, it.range());
      case InFlightSum it -> ofMessages(it);
      case Term.Sum it ->
          fold(
              Operation.SUM,
              Stream.concat(
                  it.addends().stream().map(this::ofAddend),
                  Stream.of(Residual.constant(it.constant()))));
      case Term.Product it -> Residual.of(Operation.PRODUCT, of(it.left()), of(it.right()));
      case Term.Quotient it ->
          Residual.of(Operation.QUOTIENT, of(it.dividend()), Residual.constant(it.divisor()));
      case Term.Remainder it ->
          Residual.of(Operation.REMAINDER, of(it.dividend()), Residual.constant(it.divisor()));
      case Term.Choice it ->
          Residual.of(Operation.CHOICE, of(it.condition()), of(it.then()), of(it.otherwise()));
      case Term.Extreme it -> ofExtreme(it.greatest(), it.options());
    };
  }

  private Residual ofAddend(Term.Addend addend) {
    return addend.factor() == 1
        ? of(addend.term())
        : Residual.of(Operation.PRODUCT, of(addend.term()), Residual.constant(addend.factor()));
  }

  /** An option whose guard is false takes the worst value that any has. */
  private Residual ofExtreme(boolean greatest, List<Term.Option> options) {
    Operation worse = greatest ? Operation.LEAST : Operation.GREATEST;
    Residual worst =
        Residual.constant(
            options.stream()
                .map(it -> of(it.value()).range)
                .mapToLong(it -> greatest ? it.least() : it.greatest())
                .reduce(worse)
                .orElseThrow());
    return Residual.of(
        Operation.CHOICE,
        fold(Operation.GREATEST, options.stream().map(it -> of(it.guard()))),
        fold(
            greatest ? Operation.GREATEST : Operation.LEAST,
            options.stream()
                .map(it -> Residual.of(Operation.CHOICE, of(it.guard()), of(it.value()), worst))),
        Residual.constant(0));
  }

  private Residual ofMessages(InFlightSum flight) {
    meter.charge(flight.size());
    int[] sends = new int[flight.size()];
    int[] receives = new int[sends.length];
    long[] weights = new long[sends.length];
    for (int entry = 0; entry < sends.length; entry++) {
      sends[entry] = messages.sendEvent(flight.message(entry));
      receives[entry] = messages.receiveEvent(flight.message(entry));
      weights[entry] = flight.weight(entry);
    }
    return new Residual.OpenMessages(0, sends, receives, weights, flight.range());
  }

  private static Residual fold(Operation operation, Stream<Residual> operands) {
    return Residual.of(operation, operands.toArray(Residual[]::new));
  }
}
