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
  private Map<Object, Long> remembered;
  private int depth;
  private long work;

  /** The cut is read, not copied, and must not change while this is in use. */
  public FormulaEvaluator(Trace trace, int[] cut) {
    this.trace = trace;
    this.cut = cut;
  }

  public boolean isTrue(Formula formula) {
    if (formula instanceof Formula.Local(StepFunction holds)) {
      return valueOf(holds) != 0;
    }
    work++;
    boolean remember = depth >= WORTH_REMEMBERING || isLarge(formula);
    Long known = remember ? recall(formula) : null;
    if (known != null) {
      return known != 0;
    }
    depth++;
    boolean value = workOut(formula);
    depth--;
    if (remember) {
      remembered.put(formula, value ? 1L : 0L);
    }
    return value;
  }

  /** How many parts and messages have been looked at. */
  public long work() {
    return work;
  }

  public long valueOf(Term term) {
    work++;
    if (term instanceof StepFunction steps) {
      return steps.valueAt(cut[steps.process()]);
    }
    boolean remember = depth >= WORTH_REMEMBERING || isLarge(term);
    Long known = remember ? recall(term) : null;
    if (known != null) {
      return known;
    }
    depth++;
    long value = workOut(term);
    depth--;
    if (remember) {
      remembered.put(term, value);
    }
    return value;
  }

  /** Parts are shared, so large ones and those deep down could be met again and again. */
  private Long recall(Object part) {
    if (remembered == null) {
      remembered = new IdentityHashMap<>();
    }
    return remembered.get(part);
  }

  private static boolean isLarge(Formula formula) {
    return formula instanceof Formula.All(List<Formula> all) && all.size() > WORTH_REMEMBERING
        || formula instanceof Formula.Any(List<Formula> any) && any.size() > WORTH_REMEMBERING;
  }

  private static boolean isLarge(Term term) {
    return term instanceof InFlightSum
        || term instanceof Term.Sum sum && sum.addends().size() > WORTH_REMEMBERING
        || term instanceof Term.Extreme extreme && extreme.options().size() > WORTH_REMEMBERING;
  }

  private boolean workOut(Formula formula) {
    return switch (formula) {
      case Formula.Truth(boolean value) -> value;
      case Formula.Local _ -> isTrue(formula);
      case Formula.Compare(Relation relation, Term left, Term right) ->
          LocalOperation.of(relation).applyAsLong(valueOf(left), valueOf(right)) != 0;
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
    LocalOperation better = extreme.greatest() ? LocalOperation.MAX : LocalOperation.MIN;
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
