package io.cutcheck.query;

import io.cutcheck.query.Expr.Clause;
import io.cutcheck.query.Expr.Domain;
import io.cutcheck.query.Expr.MapRef;
import io.cutcheck.query.Expr.StateRef;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;

/** Copies a syntax tree with other names or spans. It may have no {@link Tabular} form. */
public final class Renaming {
  /** No name that a query can spell has this. */
  private static final char MARK = '#';

  private static final Span NOWHERE = new Span(0, 0);

  /** Gives the new name of each that is bound inside. */
  private final UnaryOperator<String> fresh;

  private final boolean keepsSpans;
  private Map<String, StateRef> scope;

  private Renaming(UnaryOperator<String> fresh, boolean keepsSpans, Map<String, StateRef> scope) {
    this.fresh = fresh;
    this.keepsSpans = keepsSpans;
    this.scope = scope;
  }

  /** The expression with no name bound twice, so that its parts can move without capturing any. */
  public static Expr distinct(Expr expr) {
    int[] count = {0};
    return new Renaming(name -> asWritten(name) + MARK + count[0]++, true, Map.of()).copy(expr);
  }

  /** How the query's text spells a name. */
  public static String asWritten(String name) {
    return name.indexOf(MARK) < 0 ? name : name.substring(0, name.indexOf(MARK));
  }

  /** Equal for two expressions that differ only in their spans, and in the names that they bind. */
  public static Expr shape(Expr expr) {
    int[] count = {0};
    return new Renaming(_ -> Character.toString(MARK) + count[0]++, false, Map.of()).copy(expr);
  }

  /**
   * Replaces free names: a state's by any reference, and a key's or a message's by a {@link
   * StateRef.Bound}. The expression must not bind the new names.
   */
  public static Expr substituted(Expr expr, Map<String, StateRef> replacements) {
    return new Renaming(name -> name, true, replacements).copy(expr);
  }

  private Expr copy(Expr expr) {
    Span span = place(expr.span());
    return switch (expr) {
      case Expr.IntegerLiteral it -> new Expr.IntegerLiteral(it.value(), span);
      case Expr.BooleanLiteral it -> new Expr.BooleanLiteral(it.value(), span);
      case Expr.StringLiteral it -> new Expr.StringLiteral(it.value(), span);
      case Expr.VariableOf it -> new Expr.VariableOf(copy(it.state()), it.variable(), span);
      case Expr.NameOf it -> new Expr.NameOf(copy(it.state()), span);
      case Expr.StateProperty it -> new Expr.StateProperty(copy(it.state()), it.property(), span);
      case Expr.FieldOf it -> new Expr.FieldOf(use(it.message()), it.field(), span);
      case Expr.EnvelopeOf it -> new Expr.EnvelopeOf(use(it.message()), it.part(), span);
      case Expr.MapEntry it -> new Expr.MapEntry(copy(it.map()), copy(it.key()), span);
      case Expr.HasKey it -> new Expr.HasKey(copy(it.map()), copy(it.key()), it.negated(), span);
      case Expr.MapSize it -> new Expr.MapSize(copy(it.map()), span);
      case Expr.KeyName it -> new Expr.KeyName(use(it.name()), span);
      case Expr.Before it -> new Expr.Before(copy(it.earlier()), copy(it.later()), span);
      case Expr.SameState it ->
          new Expr.SameState(copy(it.left()), copy(it.right()), it.negated(), span);
      case Expr.SameMessage it ->
          new Expr.SameMessage(use(it.left()), use(it.right()), it.negated(), span);
      case Expr.Ended _ -> new Expr.Ended(span);
      case Expr.Not it -> new Expr.Not(copy(it.operand()), span);
      case Expr.And it -> new Expr.And(copy(it.operands()), span);
      case Expr.Or it -> new Expr.Or(copy(it.operands()), span);
      case Expr.Conditional it ->
          new Expr.Conditional(copy(it.condition()), copy(it.then()), copy(it.otherwise()), span);
      case Expr.Comparison it ->
          new Expr.Comparison(it.relation(), copy(it.left()), copy(it.right()), span);
      case Expr.InList it ->
          new Expr.InList(copy(it.value()), copy(it.literals()), it.negated(), span);
      case Expr.Arithmetic it ->
          new Expr.Arithmetic(it.operator(), copy(it.left()), copy(it.right()), span);
      case Expr.Negate it -> new Expr.Negate(copy(it.operand()), span);
      case Expr.Abs it -> new Expr.Abs(copy(it.operand()), span);
      case Expr.Extreme it -> new Expr.Extreme(it.greatest(), copy(it.operands()), span);
      case Expr.Aggregate it -> aggregate(it, span);
      case Tabular it -> throw it.misplaced();
    };
  }

  private List<Expr> copy(List<Expr> operands) {
    return operands.stream().map(this::copy).toList();
  }

  private MapRef copy(MapRef map) {
    return new MapRef(copy(map.state()), map.map(), place(map.span()));
  }

  private StateRef copy(StateRef state) {
    return switch (state) {
      case StateRef.Bound it -> scope.getOrDefault(it.name(), it);
      case StateRef.Named it -> new StateRef.Named(it.process(), place(it.span()));
      case StateRef.Previous it -> new StateRef.Previous(copy(it.state()));
      case StateRef.Sender it -> new StateRef.Sender(use(it.message()));
      case StateRef.Receiver it -> new StateRef.Receiver(use(it.message()), place(it.span()));
    };
  }

  private Expr aggregate(Expr.Aggregate aggregate, Span span) {
    Map<String, StateRef> outer = scope;
    scope = new HashMap<>(outer);
    List<Clause> clauses = new ArrayList<>();
    for (Clause clause : aggregate.clauses()) {
      clauses.add(new Clause(bind(clause.domain()), clause.filter().map(this::copy)));
    }
    Expr body = copy(aggregate.body());
    scope = outer;
    return new Expr.Aggregate(aggregate.fold(), body, clauses, span);
  }

  private Domain bind(Domain domain) {
    Span span = place(domain.span());
    StateRef source = domain.source().map(this::copy).orElse(null);
    domain.names().forEach(it -> scope.put(it, new StateRef.Bound(fresh.apply(it))));
    String name = use(domain.names().getFirst());
    return switch (domain) {
      case Domain.Processes it -> new Domain.Processes(name, it.glob(), span);
      case Domain.ProcessPairs it ->
          new Domain.ProcessPairs(name, use(it.second()), it.glob(), span);
      case Domain.MessageSet it -> new Domain.MessageSet(name, it.stage(), span);
      case Domain.StateHistory _ -> new Domain.StateHistory(name, source, span);
      case Domain.EventStates it -> new Domain.EventStates(name, it.glob(), span);
      case Domain.PresentKeys(_, MapRef map, _) ->
          new Domain.PresentKeys(name, new MapRef(source, map.map(), place(map.span())), span);
      case Domain.AllKeys it -> new Domain.AllKeys(name, it.map(), span);
    };
  }

  private String use(String name) {
    return scope.containsKey(name) ? ((StateRef.Bound) scope.get(name)).name() : name;
  }

  private Span place(Span span) {
    return keepsSpans ? span : NOWHERE;
  }
}
