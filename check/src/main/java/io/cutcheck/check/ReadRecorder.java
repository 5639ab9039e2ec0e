package io.cutcheck.check;

import io.cutcheck.check.DecidingFacts.ProcessState;
import io.cutcheck.check.DecidingFacts.StateRead;
import io.cutcheck.query.Expr;
import io.cutcheck.query.Expr.StateRef;
import io.cutcheck.query.Relation;
import io.cutcheck.trace.Trace;
import io.cutcheck.verify.witness.CutEvaluator;
import io.cutcheck.verify.witness.CutEvaluator.BoundMember;
import java.util.List;
import java.util.Set;

/** Adds to the facts the variables, entries and fields that a part of a predicate reads. */
record ReadRecorder(Trace trace, CutEvaluator evaluator, DecidingFacts facts) {
  /** Records what this expression itself reads, without its children. */
  void note(Expr expr, List<BoundMember> scope) {
    switch (expr) {
      case Expr.VariableOf it -> read(it, scope);
      case Expr.StateProperty it -> {
        ProcessState state = state(it.state(), scope);
        facts.add(state, ValueHistory.ofProperty(trace, state.process(), it.property()));
      }
      case Expr.MapSize it -> {
        ProcessState state = state(it.map().state(), scope);
        facts.add(state, ValueHistory.ofSize(trace, state.process(), it.map().map()));
      }
      case Expr.MapEntry it -> addEntry(it.map(), evaluator.keyText(it.key(), scope), scope);
      case Expr.HasKey it -> addEntry(it.map(), evaluator.keyText(it.key(), scope), scope);
      case Expr.FieldOf it -> facts.fieldsOf(member(it.message(), scope).member()).add(it.field());
      case Expr.Comparison(Relation relation, Expr.FieldOf left, Expr.FieldOf right, _)
          when relation == Relation.EQUAL && !left.message().equals(right.message()) ->
          addJoinedField(left, scope);
      default -> {}
    }
  }

  StateRead read(Expr.VariableOf variable, List<BoundMember> scope) {
    ProcessState state = state(variable.state(), scope);
    return facts.add(state, ValueHistory.ofVariable(trace, state.process(), variable.variable()));
  }

  void addEntry(Expr.MapRef map, String key, List<BoundMember> scope) {
    ProcessState state = state(map.state(), scope);
    facts.add(state, ValueHistory.ofEntry(trace, state.process(), map.map(), key));
    facts.keys.add(key);
  }

  private void addJoinedField(Expr.FieldOf field, List<BoundMember> scope) {
    facts.joinedFields.add(field.field());
    facts.keys.add(evaluator.keyText(field, scope));
  }

  /** Where an aggregate finds nothing, what decides it is the key that it looked for. */
  void noteSoughtKeys(Expr expr, List<BoundMember> outer, Set<String> own) {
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
        addJoinedField(field, outer);
      }
    }
    if (!(expr instanceof Expr.Aggregate)) {
      expr.children().forEach(child -> noteSoughtKeys(child, outer, own));
    }
  }

  private ProcessState state(StateRef reference, List<BoundMember> scope) {
    return switch (reference) {
      case StateRef.Bound it -> facts.stateOf(member(it.name(), scope));
      case StateRef.Named it -> facts.current(trace.processNamed(it.process()));
      case StateRef.Previous it -> state(it.state(), scope).previous();
      case StateRef.Sender it ->
          facts.after(trace.messages().sendEvent(member(it.message(), scope).member()));
      case StateRef.Receiver it ->
          facts.after(trace.messages().receiveEvent(member(it.message(), scope).member()));
    };
  }

  private static BoundMember member(String name, List<BoundMember> scope) {
    return scope.reversed().stream().filter(it -> it.name().equals(name)).findFirst().orElseThrow();
  }
}
