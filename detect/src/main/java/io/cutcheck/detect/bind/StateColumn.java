package io.cutcheck.detect.bind;

import io.cutcheck.detect.formula.FormulaFactory;
import io.cutcheck.detect.formula.StepFunction;
import io.cutcheck.detect.formula.Term;
import io.cutcheck.detect.formula.TermFactory;
import io.cutcheck.detect.order.CutBox;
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

  private final CutBox box;
  private final FormulaFactory formulas;
  private final StepFunction.Builder builder = new StepFunction.Builder();
  private final Int2ObjectMap<Term[]> byLag = new Int2ObjectOpenHashMap<>(2);

  StateColumn(Variable variable, CutBox box, FormulaFactory formulas) {
    this(variable::valueAt, variable, box, formulas);
  }

  StateColumn(Values values, CutBox box, FormulaFactory formulas) {
    this(values, null, box, formulas);
  }

  private StateColumn(Values values, Variable assignments, CutBox box, FormulaFactory formulas) {
    this.values = values;
    this.assignments = assignments;
    this.box = box;
    this.formulas = formulas;
  }

  Term at(BoundState state) {
    if (state.fixed()) {
      return new Term.Constant(values.at(state.process(), state.number()));
    }
    Term[] known = byLag.get(state.number());
    if (known == null) {
      known = new Term[box.low().length];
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
    int next = firstAfter(state.process(), state.number());
    return next < assignments.first(state.process() + 1)
        ? assignments.state(next)
        : Integer.MAX_VALUE;
  }

  private int firstAfter(int process, int state) {
    int low = assignments.first(process);
    for (int high = assignments.first(process + 1); low < high; ) {
      int middle = (low + high) >>> 1;
      if (assignments.state(middle) <= state) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  private StepFunction ofStates(BoundState state) {
    int first = box.low()[state.process()];
    int last = box.high()[state.process()];
    formulas.meter().charge(2L * (last - first));
    builder.start(state.process(), last - first + 1);
    for (int done = first; done <= last; done++) {
      builder.set(done == first ? 0 : done, values.at(state.process(), state.at(done)));
    }
    StepFunction steps = builder.build();
    formulas.memory().keep(steps.size());
    return steps;
  }

  private StepFunction ofAssignments(BoundState state) {
    int process = state.process();
    int low = box.low()[process];
    int first = low == 0 ? assignments.first(process) : firstAfter(process, state.at(low));
    int last = box.high()[process];
    int end =
        last == box.events().countOf(process)
            ? assignments.first(process + 1)
            : firstAfter(process, last);
    formulas.meter().poll(end - first);
    if (state.number() > 0) {
      formulas.memory().keep(end - first);
    }
    builder.start(process, end - first);
    if (low > 0) {
      builder.set(0, values.at(process, state.at(low)));
    }
    for (int at = first; at < end && state.reaching(assignments.state(at)) <= last; at++) {
      builder.set(state.reaching(assignments.state(at)), assignments.value(at));
    }
    return builder.build();
  }
}
