package io.cutcheck.detect.formula;

import io.cutcheck.detect.formula.Term.Addend;
import io.cutcheck.query.Relation;
import io.cutcheck.trace.Events;
import io.cutcheck.trace.Messages;
import io.cutcheck.trace.Trace;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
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

  /**
   * The sum that has this value at the empty cut, and that these events change by these amounts.
   */
  public Term ofChanges(long first, IntArrayList changing, LongArrayList amounts) {
    formulas.meter().charge(changing.size());
    SparseChanges changes = new SparseChanges(changing.size());
    for (int at = 0; at < changing.size(); at++) {
      changes.add(changing.getInt(at), amounts.getLong(at));
    }
    return terms.sum(
        first,
        changes.byProcess(trace.events()).stream()
            .map(it -> new Addend(1, TermFactory.of(it)))
            .toList());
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
    long constant = TermFactory.constantOf(sum);
    long size = 0;
    for (Addend addend : TermFactory.addends(sum)) {
      constant += addend.term() instanceof StepFunction steps ? steps.value(0) : 0;
      size +=
          addend.term() instanceof StepFunction steps
              ? steps.size()
              : ((InFlightSum) addend.term()).size();
    }
    formulas.meter().charge(size);
    List<StepFunction> all =
        size > trace.events().count() / 16 ? dense(sum) : sparse(sum, (int) size);
    List<StepFunction> parts = all.stream().filter(part -> part.size() > 1).toList();
    parts.forEach(part -> formulas.memory().keep(12 + part.size()));
    return new Collected(parts, constant);
  }

  private List<StepFunction> dense(Term sum) {
    Events events = trace.events();
    long[] weights = new long[events.count()];
    for (Addend addend : TermFactory.addends(sum)) {
      if (addend.term() instanceof StepFunction part) {
        part.addChanges(addend.factor(), weights, events.first(part.process()));
      } else {
        addChanges((InFlightSum) addend.term(), addend.factor(), weights);
      }
    }
    StepFunction.Builder builder = new StepFunction.Builder();
    List<StepFunction> parts = new ArrayList<>();
    for (int process = 0; process < events.processCount(); process++) {
      parts.add(
          StepFunction.accumulating(
              process, weights, events.first(process), events.first(process + 1), builder));
    }
    return parts;
  }

  private void addChanges(InFlightSum flight, long factor, long[] weights) {
    Messages messages = trace.messages();
    for (int entry = 0; entry < flight.size(); entry++) {
      int message = flight.message(entry);
      weights[messages.sendEvent(message)] += factor * flight.weight(entry);
      if (messages.receiveEvent(message) != Messages.LOST) {
        weights[messages.receiveEvent(message)] -= factor * flight.weight(entry);
      }
    }
  }

  private List<StepFunction> sparse(Term sum, int size) {
    SparseChanges changes = new SparseChanges(2 * size);
    for (Addend addend : TermFactory.addends(sum)) {
      if (addend.term() instanceof StepFunction steps) {
        changes.add(steps, trace.events());
      } else {
        changes.add((InFlightSum) addend.term(), addend.factor(), trace.messages());
      }
    }
    return changes.byProcess(trace.events());
  }
}
