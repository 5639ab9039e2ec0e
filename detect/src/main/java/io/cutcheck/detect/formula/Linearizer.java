package io.cutcheck.detect.formula;

import io.cutcheck.detect.formula.Term.Addend;
import io.cutcheck.query.Relation;
import io.cutcheck.trace.Trace;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** Recognises comparisons of linear sums, and collects each sum into one part a process. */
public final class Linearizer {
  private record Collected(List<StepFunction> parts, long constant) {}

  private final Trace trace;
  private final FormulaFactory formulas;
  private final TermFactory terms;
  private final Map<Term, Collected> collected = new IdentityHashMap<>();

  private EventChanges changes;

  public Linearizer(Trace trace, FormulaFactory formulas) {
    this.trace = trace;
    this.formulas = formulas;
    this.terms = formulas.terms();
  }

  public static boolean isLinear(Addend addend) {
    return isLinear(addend.term());
  }

  /** Whether the term is a step function, or messages in flight. */
  public static boolean isLinear(Term term) {
    return term instanceof StepFunction || term instanceof InFlightSum;
  }

  public static boolean isLinearSum(Term term) {
    return term instanceof Term.Constant
        || TermFactory.addends(term).stream().allMatch(Linearizer::isLinear);
  }

  /** The same sum, with each message in flight counted at its sender and against its receiver. */
  public Term withoutMessages(Term sum) {
    List<Addend> addends = TermFactory.addends(sum);
    if (addends.stream().noneMatch(addend -> addend.term() instanceof InFlightSum)) {
      return sum;
    }
    List<Addend> rest = new ArrayList<>(addends);
    rest.removeIf(Linearizer::isLinear);
    List<Addend> linear = addends.stream().filter(Linearizer::isLinear).toList();
    Collected whole = spread(rest.isEmpty() ? sum : terms.sum(TermFactory.constantOf(sum), linear));
    whole.parts.forEach(part -> rest.add(new Addend(1, part)));
    return terms.sum(whole.constant, rest);
  }

  /** Whether this is a linear sum of more than two processes' values, or of messages. */
  public static boolean isWideSum(Object part) {
    return part instanceof InFlightSum
        || part instanceof Term.Sum sum
            && sum.addends().stream().allMatch(Linearizer::isLinear)
            && (sum.addends().size() > 2
                || sum.addends().stream().anyMatch(it -> it.term() instanceof InFlightSum));
  }

  public Optional<LinearConstraint> of(Formula formula) {
    if (!(formula instanceof Formula.Compare(Relation relation, Term left, Term right))
        || relation == Relation.NOT_EQUAL
        || !terms.areModest(left, right)) {
      return Optional.empty();
    }
    long bound = right instanceof Term.Constant(long value) ? value : 0;
    Term sum = right instanceof Term.Constant ? left : terms.minus(left, right);
    Collected whole = collect(sum);
    if (whole == null) {
      return Optional.empty();
    }
    List<StepFunction> parts = whole.parts;
    bound -= whole.constant;
    if (relation == Relation.LESS || relation == Relation.AT_MOST) {
      parts = parts.stream().map(part -> (StepFunction) terms.times(-1, part)).toList();
      bound = -bound;
    }
    boolean strict = relation == Relation.LESS || relation == Relation.GREATER;
    return Optional.of(
        new LinearConstraint(parts, strict ? bound + 1 : bound, relation == Relation.EQUAL));
  }

  /** Null if the sum is not linear. */
  private Collected collect(Term sum) {
    List<Addend> addends = TermFactory.addends(sum);
    List<StepFunction> parts = new ArrayList<>(addends.size());
    for (Addend addend : addends) {
      if (addend.term() instanceof StepFunction steps) {
        parts.add(steps);
      } else if (!isLinear(addend)) {
        return null;
      }
    }
    return parts.size() == addends.size()
        ? new Collected(parts, TermFactory.constantOf(sum))
        : collected.computeIfAbsent(sum, this::spread);
  }

  private Collected spread(Term sum) {
    if (changes == null) {
      changes = new EventChanges(trace.events());
    }
    long constant = TermFactory.constantOf(sum);
    long size = 0;
    for (Addend addend : TermFactory.addends(sum)) {
      if (addend.term() instanceof StepFunction steps) {
        constant += steps.value(0);
        size += steps.size();
        changes.add(steps, 1);
      } else if (addend.term() instanceof InFlightSum flight) {
        size += flight.size();
        changes.add(flight, addend.factor(), trace.messages());
      }
    }
    List<StepFunction> parts = changes.drain();
    formulas.meter().charge(size);
    parts.forEach(part -> formulas.memory().keep(12 + part.size()));
    return new Collected(parts, constant);
  }
}
