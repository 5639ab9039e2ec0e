package io.cutcheck.detect.bind;

import io.cutcheck.detect.formula.FormulaFactory;
import io.cutcheck.detect.formula.StepFunction;
import io.cutcheck.detect.formula.Term;
import io.cutcheck.detect.formula.TermFactory;
import io.cutcheck.trace.Events;
import io.cutcheck.trace.Variable;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;

/**
 * A value that every state has, such as a variable or {@code ts}, as terms. Each step function is
 * built once, so that equal reads are one object.
 */
final class StateColumn {
  interface Values {
    long at(int process, int state);
  }

  private final Values values;

  /** Says where the value changes; null if it may change at every state. */
  private final Variable assignments;

  private final Events events;
  private final FormulaFactory formulas;
  private final StepFunction.Builder builder = new StepFunction.Builder();
  private final Int2ObjectMap<Term[]> byLag = new Int2ObjectOpenHashMap<>(2);

  StateColumn(Variable variable, Events events, FormulaFactory formulas) {
    this(variable::valueAt, variable, events, formulas);
  }

  StateColumn(Values values, Events events, FormulaFactory formulas) {
    this(values, null, events, formulas);
  }

  private StateColumn(Values values, Variable assignments, Events events, FormulaFactory formulas) {
    this.values = values;
    this.assignments = assignments;
    this.events = events;
    this.formulas = formulas;
  }

  Term at(BoundState state) {
    if (state.fixed()) {
      return new Term.Constant(values.at(state.process(), state.number()));
    }
    Term[] known = byLag.get(state.number());
    if (known == null) {
      known = new Term[events.processCount()];
      byLag.put(state.number(), known);
    }
    if (known[state.process()] == null) {
      known[state.process()] =
          TermFactory.of(assignments == null ? ofStates(state) : ofAssignments(state));
    }
    return known[state.process()];
  }

  /** The next state after this fixed one that assigns the variable, or the greatest int. */
  int nextChange(BoundState state) {
    int low = assignments.first(state.process());
    int end = assignments.first(state.process() + 1);
    for (int high = end; low < high; ) {
      int middle = (low + high) >>> 1;
      if (assignments.state(middle) <= state.number()) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low < end ? assignments.state(low) : Integer.MAX_VALUE;
  }

  private StepFunction ofStates(BoundState state) {
    int last = events.countOf(state.process());
    formulas.meter().charge(2L * last);
    builder.start(state.process(), last + 1);
    for (int done = 0; done <= last; done++) {
      builder.set(done, values.at(state.process(), state.at(done)));
    }
    StepFunction steps = builder.build();
    formulas.memory().keep(steps.size());
    return steps;
  }

  private StepFunction ofAssignments(BoundState state) {
    int first = assignments.first(state.process());
    int end = assignments.first(state.process() + 1);
    int last = events.countOf(state.process());
    formulas.meter().poll(end - first);
    if (state.number() > 0) {
      formulas.memory().keep(end - first);
    }
    builder.start(state.process(), end - first);
    for (int at = first; at < end && state.reaching(assignments.state(at)) <= last; at++) {
      builder.set(state.reaching(assignments.state(at)), assignments.value(at));
    }
    return builder.build();
  }
}
