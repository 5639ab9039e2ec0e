package io.cutcheck.query.fit;

import io.cutcheck.query.Expr;
import io.cutcheck.query.Expr.Domain;
import io.cutcheck.query.Expr.StateRef;
import io.cutcheck.query.Lists;
import io.cutcheck.trace.Trace;
import io.cutcheck.trace.Variable;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/**
 * Finds the processes on which a query reads a variable that has no value. It respects the filters
 * and conditions around the read, which is how users leave such processes out. Those are asked for
 * only if some process lacks the variable, and whoever then withholds them must say so.
 */
record UnsetReads(RunSchema schema, Trace trace, IntervalEvaluator evaluator) {
  /**
   * The processes on which the variable is read.
   *
   * @param unjudged empty, unless the search has given up. The read is then on those of the
   *     processes, if any, that these guards let through
   */
  record Reached(BitSet processes, List<Guard> unjudged) {
    static Reached surely(BitSet processes) {
      return new Reached(processes, List.of());
    }
  }

  /** The processes that are read and never set the variable. */
  Reached neverSet(Expr.VariableOf read, ScopedName scope, Supplier<Optional<List<Guard>>> guards) {
    Variable variable = trace.variables().get(read.variable());
    return readAmong(p -> variable.first(p) == variable.first(p + 1), read, scope, guards);
  }

  /**
   * The processes that may be read before they first set the variable.
   *
   * @param orNever whether to include those that never do
   */
  Reached setLate(
      Expr.VariableOf read,
      boolean orNever,
      ScopedName scope,
      Supplier<Optional<List<Guard>>> guards) {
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
            variable.first(p) == variable.first(p + 1)
                ? orNever
                : variable.state(variable.first(p)) > earliest,
        read,
        scope,
        guards);
  }

  private Reached readAmong(
      IntPredicate lacks,
      Expr.VariableOf read,
      ScopedName scope,
      Supplier<Optional<List<Guard>>> guards) {
    BitSet lacking = new BitSet();
    IntStream.of(schema.processes(read.state(), scope)).filter(lacks).forEach(lacking::set);
    ScopedName chooser = ScopedName.origin(read.state(), scope).chooser();
    if (chooser == null || lacking.isEmpty()) {
      return Reached.surely(lacking);
    }
    Optional<List<Guard>> around = guards.get();
    if (around.isEmpty()) {
      return Reached.surely(new BitSet());
    }
    List<Guard> relevant = Lists.filter(around.get(), part -> part.reads().containsKey(chooser));
    // The guards on this name alone are exact, and leave fewer processes to combine with others.
    List<Guard> own = Lists.filter(relevant, part -> part.reads().size() == 1);
    BitSet reached = passing(own, lacking, read, scope);
    if (!evaluator.isExhausted() && !reached.isEmpty() && own.size() < relevant.size()) {
      lacking = reached;
      reached = passing(relevant, lacking, read, scope);
    }
    if (!reached.isEmpty() || !evaluator.isExhausted()) {
      return Reached.surely(reached);
    }
    List<Expr> names =
        lacking.stream()
            .<Expr>mapToObj(p -> new Expr.StringLiteral(trace.processNames().get(p), read.span()))
            .toList();
    var isLacking =
        new Expr.InList(new Expr.NameOf(read.state(), read.span()), names, false, read.span());
    return new Reached(lacking, Lists.concat(relevant, List.of(new Guard(isLacking, true, scope))));
  }

  private BitSet passing(
      List<Guard> guards, BitSet processes, Expr.VariableOf read, ScopedName scope) {
    ScopedName chooser = ScopedName.origin(read.state(), scope).chooser();
    GuardSolver solver = new GuardSolver(guards, schema, evaluator);
    BitSet lacking = (BitSet) processes.clone();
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
