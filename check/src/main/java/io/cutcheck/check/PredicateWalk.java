package io.cutcheck.check;

import io.cutcheck.check.DecidingFacts.ProcessState;
import io.cutcheck.query.Expr;
import io.cutcheck.query.Expr.Fold;
import io.cutcheck.query.Expr.StateRef;
import io.cutcheck.query.Query;
import io.cutcheck.query.Relation;
import io.cutcheck.query.meter.OutOfSteps;
import io.cutcheck.verify.witness.CutEvaluator;
import io.cutcheck.verify.witness.CutEvaluator.BoundMember;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Collects the {@link DecidingFacts} by walking down the predicate, into only those parts that
 * decide its value at the cut: the true side of an "or", the members that settle or most add to an
 * aggregate. The values come from the independent checker's evaluator.
 */
final class PredicateWalk {
  private static final int MOST_SENTENCES = 5;
  private static final int MOST_VISITS = 2_000;
  private static final int MOST_AGGREGATES = 16;
  private static final OptionalLong TRUE = OptionalLong.of(1);
  private static final OptionalLong NOT_KNOWN = OptionalLong.empty();

  private final Query query;
  private final CutEvaluator evaluator;
  private final DecidingFacts facts;
  private final List<String> sentences = new ArrayList<>();
  private int visits;
  private int aggregates;

  PredicateWalk(Query query, CutEvaluator evaluator, DecidingFacts facts) {
    this.query = query;
    this.evaluator = evaluator;
    this.facts = facts;
  }

  /** Walks, and gives a sentence for each of the first aggregates on the way. */
  List<String> sentences() {
    try {
      visit(query.predicate(), List.of(), TRUE);
    } catch (OutOfSteps _) {
      sentences.add("The rest of the reason is left out, since it is too costly to work out.");
    }
    return sentences;
  }

  /** The expression's value is passed where it is known, since an aggregate's may be costly. */
  private void visit(Expr expr, List<BoundMember> scope, OptionalLong known) {
    if (visits++ > MOST_VISITS) {
      return;
    }
    note(expr, scope);
    switch (expr) {
      case Expr.Not not ->
          visit(not.operand(), scope, known.stream().map(value -> 1 - value).findAny());
      case Expr.And _, Expr.Or _ -> {
        long settling = expr instanceof Expr.Or ? 1 : 0;
        if (known.orElse(settling) == settling) {
          visitFirstWorth(settling, expr.children(), scope);
        } else {
          expr.children().forEach(operand -> visit(operand, scope, known));
        }
      }
      case Expr.Extreme extreme ->
          visitFirstWorth(evaluator.value(expr, scope), extreme.operands(), scope);
      case Expr.Conditional choice -> {
        long condition = evaluator.value(choice.condition(), scope);
        visit(condition != 0 ? choice.then() : choice.otherwise(), scope, known);
        visit(choice.condition(), scope, OptionalLong.of(condition));
      }
      case Expr.Aggregate aggregate -> visitAggregate(aggregate, scope);
      default -> expr.children().forEach(child -> visit(child, scope, NOT_KNOWN));
    }
  }

  /** Visits the first operand with that value, or all of them if none has it. */
  private void visitFirstWorth(long wanted, List<Expr> operands, List<BoundMember> scope) {
    operands.stream()
        .filter(operand -> evaluator.value(operand, scope) == wanted)
        .findFirst()
        .ifPresentOrElse(
            operand -> visit(operand, scope, OptionalLong.of(wanted)),
            () -> operands.forEach(operand -> visit(operand, scope, NOT_KNOWN)));
  }

  private void note(Expr expr, List<BoundMember> scope) {
    switch (expr) {
      case Expr.VariableOf it -> facts.addVariable(state(it.state(), scope), it.variable());
      case Expr.StateProperty it -> facts.addProperty(state(it.state(), scope), it.property());
      case Expr.MapEntry it -> addEntry(it.map(), it.key(), scope);
      case Expr.HasKey it -> addEntry(it.map(), it.key(), scope);
      case Expr.MapSize it -> facts.addSize(state(it.map().state(), scope), it.map().map());
      case Expr.FieldOf it -> facts.addField(member(it.message(), scope).member(), it.field());
      case Expr.Comparison(Relation relation, Expr.FieldOf left, Expr.FieldOf right, _)
          when relation == Relation.EQUAL && !left.message().equals(right.message()) ->
          facts.addJoinedField(left.field(), evaluator.keyText(left, scope));
      default -> {}
    }
  }

  private void addEntry(Expr.MapRef map, Expr key, List<BoundMember> scope) {
    facts.addEntry(state(map.state(), scope), map.map(), evaluator.keyText(key, scope));
  }

  private void visitAggregate(Expr.Aggregate aggregate, List<BoundMember> outer) {
    if (aggregates++ >= MOST_AGGREGATES) {
      return;
    }
    var summary = new AggregateSummary(aggregate, outer, evaluator, facts);
    if (sentences.size() < MOST_SENTENCES) {
      sentences.add(summary.sentence(query));
    }
    if (summary.deciding().isEmpty()) {
      Set<String> own = new HashSet<>();
      aggregate.clauses().forEach(clause -> own.addAll(clause.domain().names()));
      aggregate.children().forEach(part -> noteSoughtKeys(part, outer, own));
    }
    boolean wasSampling = facts.sampling;
    facts.sampling |= summary.isCrowd() || aggregate.fold() == Fold.SUM;
    facts.readsTotal |= aggregate.fold() == Fold.SUM && outer.isEmpty();
    boolean counts = aggregate.fold() == Fold.ANY || aggregate.fold() == Fold.COUNT;
    for (List<BoundMember> members : summary.deciding()) {
      members.forEach(facts::addBinding);
      List<BoundMember> scope = Stream.concat(outer.stream(), members.stream()).toList();
      visit(aggregate.body(), scope, counts ? TRUE : NOT_KNOWN);
      int names = outer.size();
      for (Expr.Clause clause : aggregate.clauses()) {
        names += clause.domain().names().size();
        if (clause.filter().isPresent()) {
          visit(clause.filter().get(), scope.subList(0, names), TRUE);
        }
      }
    }
    facts.sampling = wasSampling;
  }

  /** Where an aggregate finds nothing, what decides it is the key that it looked for. */
  private void noteSoughtKeys(Expr expr, List<BoundMember> outer, Set<String> own) {
    List<Expr> sought =
        switch (expr) {
          case Expr.MapEntry _, Expr.HasKey _ -> expr.children();
          case Expr.Comparison(Relation relation, Expr.FieldOf left, Expr.FieldOf right, _)
              when relation == Relation.EQUAL ->
              List.of(left, right);
          default -> List.of();
        };
    for (Expr key : sought) {
      if (key instanceof Expr.FieldOf field && !own.contains(field.message())) {
        note(field, outer);
        facts.addJoinedField(field.field(), evaluator.keyText(field, outer));
      }
    }
    if (!(expr instanceof Expr.Aggregate)) {
      expr.children().forEach(child -> noteSoughtKeys(child, outer, own));
    }
  }

  private ProcessState state(StateRef reference, List<BoundMember> scope) {
    return switch (reference) {
      case StateRef.Bound it -> facts.stateOf(member(it.name(), scope));
      case StateRef.Named it -> facts.current(it.process());
      case StateRef.Previous it -> state(it.state(), scope).previous();
      case StateRef.Sender it -> facts.senderOf(member(it.message(), scope).member());
      case StateRef.Receiver it -> facts.receiverOf(member(it.message(), scope).member());
    };
  }

  private static BoundMember member(String name, List<BoundMember> scope) {
    return scope.reversed().stream().filter(it -> it.name().equals(name)).findFirst().orElseThrow();
  }
}
