package io.cutcheck.check;

import io.cutcheck.query.Expr;
import io.cutcheck.query.Expr.Domain;
import io.cutcheck.query.Expr.StateRef;
import io.cutcheck.query.Modality;
import io.cutcheck.query.Query;
import io.cutcheck.trace.Trace;
import io.cutcheck.verify.plain.Evaluator;
import io.cutcheck.verify.plain.Reads;
import io.cutcheck.verify.run.Run;
import io.cutcheck.verify.run.TraceRun;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;

/**
 * Finds a witness's {@link Reason} by walking down the predicate, into only those parts that decide
 * its value at the cut: the true side of an "or", the members that settle or most add to an
 * aggregate. The values come from the independent checker's evaluator.
 */
final class Reasoner {
  private static final int MOST_SENTENCES = 5;
  private static final int MOST_VISITS = 2_000;
  private static final int MOST_AGGREGATES = 16;

  private final Query query;
  private final Run run;
  private final Evaluator evaluator;
  private final Findings findings;
  private final Map<Expr, ToLongFunction<int[]>> compiled = new IdentityHashMap<>();
  private final List<String> sentences = new ArrayList<>();
  private int visits;
  private int aggregates;

  /** The bound names, outermost first, and the process or message that each stands for. */
  private record Scope(List<String> names, int[] members) {
    int memberOf(String name) {
      return members[names.lastIndexOf(name)];
    }
  }

  Reasoner(Trace trace, Query query, int[] cut) {
    this.query = query;
    this.run = new TraceRun(trace);
    this.evaluator = Evaluator.at(run, cut);
    this.findings = new Findings(trace, cut);
  }

  Reason reason() {
    visit(query.predicate(), new Scope(List.of(), new int[0]));
    List<String> processes = findings.processes();
    if (query.modality() == Modality.DEFINITELY) {
      sentences.add("Every schedule passes a cut at which the predicate is true; this is one.");
    } else if (processes.size() > 1) {
      sentences.add(
          "No message orders these states of %s: they could all be current at once, whatever the timestamps say."
              .formatted(Terms.inWords(processes, processes.size())));
    }
    if (sentences.isEmpty()) {
      sentences.add(
          processes.isEmpty()
              ? "The predicate is true whatever the processes do."
              : "The state of " + processes.getFirst() + " alone makes it true.");
    }
    return new Reason(findings.key(), sentences, findings.values(), findings.messages());
  }

  private void visit(Expr expr, Scope scope) {
    if (visits++ > MOST_VISITS) {
      return;
    }
    switch (expr) {
      case Expr.VariableOf read ->
          findings.addVariable(process(read.state(), scope), read.variable());
      case Expr.FieldOf read -> findings.addField(scope.memberOf(read.message()), read.field());
      case Expr.And _, Expr.Or _ -> {
        long settling = expr instanceof Expr.Or ? 1 : 0;
        firstWorth(settling, expr.children(), scope).forEach(operand -> visit(operand, scope));
      }
      case Expr.Extreme extreme ->
          firstWorth(value(expr, scope), extreme.operands(), scope)
              .forEach(one -> visit(one, scope));
      case Expr.Conditional choice -> {
        visit(value(choice.condition(), scope) != 0 ? choice.then() : choice.otherwise(), scope);
        visit(choice.condition(), scope);
      }
      case Expr.Aggregate aggregate -> visitAggregate(aggregate, scope);
      default -> expr.children().forEach(child -> visit(child, scope));
    }
  }

  /** The first operand with that value, or all of them if none has it. */
  private List<Expr> firstWorth(long wanted, List<Expr> operands, Scope scope) {
    return operands.stream()
        .filter(operand -> value(operand, scope) == wanted)
        .findFirst()
        .map(List::of)
        .orElse(operands);
  }

  private void visitAggregate(Expr.Aggregate aggregate, Scope outer) {
    if (aggregates++ >= MOST_AGGREGATES) {
      return;
    }
    List<String> names =
        Stream.concat(outer.names().stream(), Reads.bound(aggregate.domain()).stream()).toList();
    Terms terms = terms(aggregate, new Scope(names, Arrays.copyOf(outer.members(), names.size())));
    if (sentences.size() < MOST_SENTENCES) {
      sentences.add(terms.sentence(query.text()));
    }
    if (terms.isCrowd()) {
      findings.addCrowd();
    }
    for (int[] members : terms.deciding()) {
      Scope scope = new Scope(names, members);
      for (int bound = outer.names().size(); bound < members.length; bound++) {
        if (aggregate.domain() instanceof Domain.MessageSet) {
          findings.addMessage(members[bound]);
        } else {
          findings.addProcess(members[bound]);
        }
      }
      aggregate.children().forEach(part -> visit(part, scope));
    }
  }

  private Terms terms(Expr.Aggregate aggregate, Scope scope) {
    int[] domain =
        switch (aggregate.domain()) {
          case Domain.Processes processes -> run.matching(processes.glob());
          case Domain.ProcessPairs pairs -> run.matching(pairs.glob());
          case Domain.MessageSet _ -> evaluator.inFlight().toIntArray();
          default -> throw new UnsupportedOperationException("a form of 2.0");
        };
    boolean pairs = aggregate.domain() instanceof Domain.ProcessPairs;
    int[] firsts = pairs ? domain : new int[] {-1};
    int[] members = scope.members();
    ToLongFunction<int[]> body = function(aggregate.body(), scope);
    ToLongFunction<int[]> filter = aggregate.filter().map(f -> function(f, scope)).orElse(_ -> 1);
    Terms terms = new Terms(aggregate, run);
    for (int first : firsts) {
      members[members.length - (pairs ? 2 : 1)] = first;
      for (int member : domain) {
        members[members.length - 1] = member;
        if (member != first && filter.applyAsLong(members) != 0) {
          terms.add(members, body.applyAsLong(members));
          if (terms.isSettled()) {
            return terms;
          }
        }
      }
    }
    return terms;
  }

  private int process(StateRef reference, Scope scope) {
    return switch (reference) {
      case StateRef.Bound bound -> scope.memberOf(bound.name());
      case StateRef.Named named -> run.named(named.process());
      default -> throw new UnsupportedOperationException("a form of 2.0");
    };
  }

  private long value(Expr expr, Scope scope) {
    return function(expr, scope).applyAsLong(scope.members());
  }

  private ToLongFunction<int[]> function(Expr expr, Scope scope) {
    return compiled.computeIfAbsent(expr, _ -> evaluator.function(expr, scope.names()));
  }
}
