package io.cutcheck.query.fit;

import io.cutcheck.query.Expr;
import io.cutcheck.query.Expr.Domain;
import io.cutcheck.query.Expr.StateRef;
import io.cutcheck.trace.Trace;
import io.cutcheck.trace.Variable;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/**
 * Finds the processes on which a query reads a variable that has no value. It respects the filters
 * and conditions around the read, which is how users leave such processes out.
 */
record UnsetReads(RunSchema schema, Trace trace, IntervalEvaluator evaluator) {
  /** The processes that are read and never set the variable. */
  BitSet neverSet(Expr.VariableOf read, ScopedName scope, List<Guard> guards) {
    Variable variable = trace.variables().get(read.variable());
    return readAmong(p -> variable.first(p) == variable.first(p + 1), read, scope, guards);
  }

  /** The processes that set the variable, but may be read before they first do. */
  BitSet setLate(Expr.VariableOf read, ScopedName scope, List<Guard> guards) {
    Variable variable = trace.variables().get(read.variable());
    int earliest =
        switch (read.state()) {
          case StateRef.Bound(String name) ->
              scope.find(name).domain instanceof Domain.EventStates ? 1 : 0;
          case StateRef.Sender _, StateRef.Receiver _ -> 1;
          case StateRef.Named _, StateRef.Previous _ -> 0;
        };
    return readAmong(
        p ->
            variable.first(p) < variable.first(p + 1)
                && variable.state(variable.first(p)) > earliest,
        read,
        scope,
        guards);
  }

  private BitSet readAmong(
      IntPredicate lacks, Expr.VariableOf read, ScopedName scope, List<Guard> guards) {
    BitSet lacking = new BitSet();
    IntStream.of(schema.processes(read.state(), scope)).filter(lacks).forEach(lacking::set);
    ScopedName chooser = ScopedName.origin(read.state(), scope).chooser();
    if (chooser == null || lacking.isEmpty()) {
      return lacking;
    }
    List<Guard> relevant =
        guards.stream()
            .flatMap(guard -> guard.parts().stream())
            .filter(part -> part.reads().containsKey(chooser))
            .toList();
    GuardSolver solver = new GuardSolver(relevant, schema, evaluator);
    BitSet reached = new BitSet();
    solver.anySubject(
        chooser,
        subject -> {
          evaluator.charge();
          chooser.subject = subject;
          int process = ScopedName.process(read.state(), scope, trace);
          // Once the allowance is used up, "maybe" says nothing, and would be a false warning.
          if (lacking.get(process) && solver.maySatisfy() && !evaluator.isExhausted()) {
            lacking.clear(process);
            reached.set(process);
          }
          return evaluator.isExhausted() || lacking.isEmpty();
        });
    chooser.subject = ScopedName.OPEN;
    return reached;
  }
}
