package io.cutcheck.verify.join;

import io.cutcheck.query.Expr;
import io.cutcheck.query.Expr.Domain;
import io.cutcheck.query.Expr.StateRef;
import io.cutcheck.query.Glob;
import io.cutcheck.query.Relation;
import io.cutcheck.verify.interval.CaseContext;
import io.cutcheck.verify.interval.InHistoryNode;
import io.cutcheck.verify.interval.IntervalNode;
import io.cutcheck.verify.interval.KeyRead;
import io.cutcheck.verify.interval.LeafNodes;
import io.cutcheck.verify.interval.LogicNodes.ComparisonNode;
import io.cutcheck.verify.interval.MapRead;
import io.cutcheck.verify.interval.QuantifiedName;
import io.cutcheck.verify.interval.QuantifiedName.NameKind;
import io.cutcheck.verify.interval.StateLocator;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Gives an aggregate's clauses their names. Each name ranges over a set that is the same at every
 * cut. Where its domain depends on another name, as {@code history(p)} does, conjuncts say so.
 */
final class DomainBinder {
  private final CaseContext context;
  private final Map<Glob, int[]> matching = new HashMap<>();
  private final Map<String, QuantifiedName> namedProcesses = new HashMap<>();

  record ScopedFilter(Expr condition, NameScope scope) {}

  /** The names with what their domains require, the filters, and the scope of the body. */
  record BoundClauses(ExistentialBlock block, List<ScopedFilter> filters, NameScope scope) {}

  DomainBinder(CaseContext context) {
    this.context = context;
  }

  BoundClauses bind(Expr.Aggregate aggregate, NameScope outer) {
    ExistentialBlock block = ExistentialBlock.TRUE;
    List<ScopedFilter> filters = new ArrayList<>();
    NameScope scope = outer;
    for (Expr.Clause clause : aggregate.clauses()) {
      ExistentialBlock own = bind(clause.domain(), scope);
      for (int i = 0; i < own.declared().size(); i++) {
        scope = scope.with(clause.domain().names().get(i), own.names().get(i));
      }
      if (clause.filter().isPresent()) {
        filters.add(new ScopedFilter(clause.filter().get(), scope));
      }
      block = block.and(own);
    }
    return new BoundClauses(block, filters, scope);
  }

  private ExistentialBlock bind(Domain domain, NameScope scope) {
    QuantifiedName name = newName(domain, scope);
    ExistentialBlock block = ExistentialBlock.of(name, domain.span());
    return switch (domain) {
      case Domain.ProcessPairs _ -> {
        QuantifiedName other = newName(domain, scope);
        yield block
            .and(ExistentialBlock.of(other, domain.span()))
            .and(
                ExistentialBlock.of(
                    () -> compareProcesses(Relation.NOT_EQUAL, state(name), state(other))));
      }
      case Domain.StateHistory it ->
          block
              .and(
                  ExistentialBlock.of(
                      () ->
                          compareProcesses(Relation.EQUAL, state(name), locate(it.state(), scope))))
              .and(
                  ExistentialBlock.of(
                      () -> new InHistoryNode(state(name), locate(it.state(), scope))));
      case Domain.PresentKeys it when name.map != null ->
          block.and(
              ExistentialBlock.of(
                  () ->
                      MapRead.value(
                              locate(it.map().state(), scope),
                              name.map,
                              new KeyRead(name, true),
                              true)
                          .presence()));
      default -> block;
    };
  }

  /** A name for the domain's members, or for each side of its pairs. */
  QuantifiedName newName(Domain domain, NameScope scope) {
    return switch (domain) {
      case Domain.Processes it -> states(NameKind.CURRENT_STATE, processes(it.glob()), 0);
      case Domain.ProcessPairs it -> states(NameKind.CURRENT_STATE, processes(it.glob()), 0);
      case Domain.EventStates it -> states(NameKind.FIXED_STATE, processes(it.glob()), 1);
      case Domain.StateHistory it -> {
        QuantifiedName source = locate(it.state(), scope).name;
        yield states(
            NameKind.FIXED_STATE, source.isState() ? source.processes : processes(Glob.ALL), 0);
      }
      case Domain.MessageSet it -> {
        QuantifiedName name = context.newName(NameKind.MESSAGE);
        name.stage = it.stage();
        yield name;
      }
      case Domain.PresentKeys it -> keys(it.map().map());
      case Domain.AllKeys it -> keys(it.map());
    };
  }

  private QuantifiedName states(NameKind kind, int[] processes, int firstState) {
    QuantifiedName name = context.newName(kind);
    name.processes = processes;
    name.firstState = firstState;
    return name;
  }

  private QuantifiedName keys(String map) {
    QuantifiedName name = context.newName(NameKind.KEY);
    name.map = context.columns.map(map).orElse(null);
    return name;
  }

  private int[] processes(Glob glob) {
    return matching.computeIfAbsent(glob, context.run::matching);
  }

  StateLocator state(QuantifiedName name) {
    return StateLocator.of(context, name);
  }

  StateLocator locate(StateRef reference, NameScope scope) {
    return switch (reference) {
      case StateRef.Bound it -> state(scope.get(it.name()));
      case StateRef.Named it -> state(namedProcesses.computeIfAbsent(it.process(), this::named));
      case StateRef.Previous it -> locate(it.state(), scope).previous();
      case StateRef.Sender it ->
          new StateLocator(context, scope.get(it.message()), StateLocator.StateSource.SENDER, 0);
      case StateRef.Receiver it ->
          new StateLocator(context, scope.get(it.message()), StateLocator.StateSource.RECEIVER, 0);
    };
  }

  /** {@code proc("n1")} is a name that is always bound to that process. */
  private QuantifiedName named(String process) {
    QuantifiedName name = states(NameKind.CURRENT_STATE, new int[] {context.run.named(process)}, 0);
    name.member = name.processes[0];
    return name;
  }

  static IntervalNode compareProcesses(Relation relation, StateLocator left, StateLocator right) {
    return new ComparisonNode(
        relation, LeafNodes.ofProcess(left, null), LeafNodes.ofProcess(right, null));
  }
}
