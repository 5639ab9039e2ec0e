package io.cutcheck.detect.formula;

import io.cutcheck.query.Relation;
import io.cutcheck.trace.Messages;
import io.cutcheck.trace.Trace;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;

/** The plain value of formulas and terms at one cut. */
public final class FormulaEvaluator {
  private static final int WORTH_REMEMBERING = 8;

  private final Trace trace;
  private final int[] cut;
  private final Map<Object, Long> remembered = new IdentityHashMap<>(4);
  private int depth;
  private long work;

  /** The cut is read, not copied, and must not change while this is in use. */
  public FormulaEvaluator(Trace trace, int[] cut) {
    this.trace = trace;
    this.cut = cut;
  }

  public boolean isTrue(Formula formula) {
    return formula instanceof Formula.Local(StepFunction holds)
        ? valueOf(holds) != 0
        : recalled(formula) != 0;
  }

  public long valueOf(Term term) {
    work++;
    return term instanceof StepFunction steps
        ? steps.valueAt(cut[steps.process()])
        : recalled(term);
  }

  /** How many parts and messages have been looked at. */
  public long work() {
    return work;
  }

  /** Parts are shared, so large ones and those deep down could be met again and again. */
  private long recalled(Object part) {
    work++;
    boolean remember = depth >= WORTH_REMEMBERING || widthOf(part) > WORTH_REMEMBERING;
    if (remember && remembered.containsKey(part)) {
      return remembered.get(part);
    }
    depth++;
    long value = part instanceof Term term ? workOut(term) : workOut((Formula) part) ? 1 : 0;
    depth--;
    if (remember) {
      remembered.put(part, value);
    }
    return value;
  }

  private static int widthOf(Object part) {
    return switch (part) {
      case Formula.All all -> all.parts().size();
      case Formula.Any any -> any.parts().size();
      case InFlightSum flight -> flight.size();
      case Term.Sum sum -> sum.addends().size();
      case Term.Extreme extreme -> extreme.options().size();
      default -> 2;
    };
  }

  private boolean workOut(Formula formula) {
    return switch (formula) {
      case Formula.Truth(boolean value) -> value;
      case Formula.Local _ -> isTrue(formula);
      case Formula.Compare(Relation relation, Term left, Term right) ->
          Operation.of(relation).applyAsLong(valueOf(left), valueOf(right)) != 0;
      case Formula.All(List<Formula> parts) -> !includes(parts, false);
      case Formula.Any(List<Formula> parts) -> includes(parts, true);
    };
  }

  private boolean includes(List<Formula> parts, boolean wanted) {
    for (Formula part : parts) {
      if (isTrue(part) == wanted) {
        return true;
      }
    }
    return false;
  }

  private long workOut(Term term) {
    return switch (term) {
      case Term.Constant(long value) -> value;
      case StepFunction steps -> valueOf(steps);
      case InFlightSum flight -> inFlight(flight);
      case Term.Sum(long constant, List<Term.Addend> addends) -> {
        long total = constant;
        for (Term.Addend addend : addends) {
          total += addend.factor() * valueOf(addend.term());
        }
        yield total;
      }
      case Term.Product(Term left, Term right) -> valueOf(left) * valueOf(right);
      case Term.Quotient(Term dividend, long divisor) -> Math.floorDiv(valueOf(dividend), divisor);
      case Term.Remainder(Term dividend, long divisor) -> Math.floorMod(valueOf(dividend), divisor);
      case Term.Choice(Formula condition, Term then, Term otherwise) ->
          valueOf(isTrue(condition) ? then : otherwise);
      case Term.Extreme extreme -> extreme(extreme);
    };
  }

  private long extreme(Term.Extreme extreme) {
    Operation better = extreme.greatest() ? Operation.GREATEST : Operation.LEAST;
    boolean found = false;
    long best = 0;
    for (Term.Option option : extreme.options()) {
      if (isTrue(option.guard())) {
        long value = valueOf(option.value());
        best = found ? better.applyAsLong(best, value) : value;
        found = true;
      }
    }
    return best;
  }

  private long inFlight(InFlightSum flight) {
    Messages messages = trace.messages();
    work += flight.size();
    long total = 0;
    for (int entry = 0; entry < flight.size(); entry++) {
      int message = flight.message(entry);
      int receive = messages.receiveEvent(message);
      if (trace.events().isIn(messages.sendEvent(message), cut)
          && (receive == Messages.LOST || !trace.events().isIn(receive, cut))) {
        total += flight.weight(entry);
      }
    }
    return total;
  }
}
