package io.cutcheck.query;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/**
 * The syntax tree of a predicate, as it was written, but for long sums: those are regrouped. Every
 * expression has an integer, a boolean or a string as its value. States, messages and maps are not
 * values: expressions refer to them by a {@link StateRef}, a bound name and a {@link MapRef}.
 */
public sealed interface Expr
    permits Tabular,
        Expr.IntegerLiteral,
        Expr.BooleanLiteral,
        Expr.StringLiteral,
        Expr.VariableOf,
        Expr.NameOf,
        Expr.StateProperty,
        Expr.FieldOf,
        Expr.EnvelopeOf,
        Expr.MapEntry,
        Expr.HasKey,
        Expr.MapSize,
        Expr.KeyName,
        Expr.Before,
        Expr.SameState,
        Expr.SameMessage,
        Expr.Ended,
        Expr.Not,
        Expr.And,
        Expr.Or,
        Expr.Conditional,
        Expr.Comparison,
        Expr.InList,
        Expr.Arithmetic,
        Expr.Negate,
        Expr.Abs,
        Expr.Extreme,
        Expr.Aggregate {
  Span span();

  /** The expressions directly inside this one. Of an aggregate: its body, then its filters. */
  default List<Expr> children() {
    return switch (this) {
      case IntegerLiteral _, BooleanLiteral _, StringLiteral _, Ended _ -> List.of();
      case VariableOf _, NameOf _, StateProperty _, FieldOf _, EnvelopeOf _ -> List.of();
      case KeyName _, MapSize _, Before _, SameState _, SameMessage _ -> List.of();
      case MapEntry entry -> List.of(entry.key());
      case HasKey has -> List.of(has.key());
      case Not not -> List.of(not.operand());
      case And and -> and.operands();
      case Or or -> or.operands();
      case Conditional choice -> List.of(choice.condition(), choice.then(), choice.otherwise());
      case Comparison comparison -> List.of(comparison.left(), comparison.right());
      case InList membership -> List.of(membership.value());
      case Arithmetic arithmetic -> List.of(arithmetic.left(), arithmetic.right());
      case Negate negate -> List.of(negate.operand());
      case Abs abs -> List.of(abs.operand());
      case Extreme extreme -> extreme.operands();
      case Tabular form -> form.parts();
      case Aggregate aggregate -> {
        List<Expr> children = new ArrayList<>(List.of(aggregate.body()));
        aggregate.clauses().forEach(clause -> clause.filter().ifPresent(children::add));
        yield children;
      }
    };
  }

  /** This expression with each of its children replaced. */
  default Expr mapChildren(UnaryOperator<Expr> change) {
    return switch (this) {
      case MapEntry it -> new MapEntry(it.map(), change.apply(it.key()), it.span());
      case HasKey it -> new HasKey(it.map(), change.apply(it.key()), it.negated(), it.span());
      case Not it -> new Not(change.apply(it.operand()), it.span());
      case And it -> new And(Lists.map(it.operands(), change), it.span());
      case Or it -> new Or(Lists.map(it.operands(), change), it.span());
      case Conditional(Expr condition, Expr then, Expr otherwise, Span span) ->
          new Conditional(
              change.apply(condition), change.apply(then), change.apply(otherwise), span);
      case Comparison(Relation relation, Expr left, Expr right, Span span) ->
          new Comparison(relation, change.apply(left), change.apply(right), span);
      case InList it ->
          new InList(change.apply(it.value()), it.literals(), it.negated(), it.span());
      case Arithmetic(Operator operator, Expr left, Expr right, Span span) ->
          new Arithmetic(operator, change.apply(left), change.apply(right), span);
      case Negate it -> new Negate(change.apply(it.operand()), it.span());
      case Abs it -> new Abs(change.apply(it.operand()), it.span());
      case Extreme it -> new Extreme(it.greatest(), Lists.map(it.operands(), change), it.span());
      case Aggregate(Fold fold, Expr body, List<Clause> clauses, Span span) ->
          new Aggregate(
              fold,
              change.apply(body),
              Lists.map(clauses, it -> new Clause(it.domain(), it.filter().map(change))),
              span);
      case Tabular form -> form.mapParts(change);
      default -> this;
    };
  }

  /** The states that this expression itself reads, without those of its children and domains. */
  default List<StateRef> states() {
    return switch (this) {
      case VariableOf read -> List.of(read.state());
      case NameOf read -> List.of(read.state());
      case StateProperty read -> List.of(read.state());
      case MapEntry read -> List.of(read.map().state());
      case HasKey read -> List.of(read.map().state());
      case MapSize read -> List.of(read.map().state());
      case Before before -> List.of(before.earlier(), before.later());
      case Tabular.Row row -> row.times();
      case SameState same -> List.of(same.left(), same.right());
      default -> List.of();
    };
  }

  /** The variable, map or field that this expression itself reads. */
  default Optional<String> column() {
    return switch (this) {
      case VariableOf read -> Optional.of(read.variable());
      case FieldOf read -> Optional.of(read.field());
      case MapEntry read -> Optional.of(read.map().map());
      case HasKey read -> Optional.of(read.map().map());
      case MapSize read -> Optional.of(read.map().map());
      default -> Optional.empty();
    };
  }

  /** This expression and all those inside it, each before its children. */
  default Stream<Expr> descendants() {
    List<Expr> all = new ArrayList<>();
    addDescendants(all);
    return all.stream();
  }

  private void addDescendants(List<Expr> all) {
    all.add(this);
    for (Expr child : children()) {
      child.addDescendants(all);
    }
  }

  /** Whether this expression is a {@link Tabular} form, or has one inside. */
  default boolean hasTabularForm() {
    return contains(Tabular.class::isInstance);
  }

  /** Whether this expression, or one inside it, passes the test. */
  default boolean contains(Predicate<Expr> test) {
    if (test.test(this)) {
      return true;
    }
    for (Expr child : children()) {
      if (child.contains(test)) {
        return true;
      }
    }
    return false;
  }

  /** A decimal integer. A minus sign directly before one is part of it. */
  record IntegerLiteral(long value, Span span) implements Expr {}

  record BooleanLiteral(boolean value, Span span) implements Expr {}

  record StringLiteral(String value, Span span) implements Expr {}

  /** {@code s.x}: a plain variable in a state. */
  record VariableOf(StateRef state, String variable, Span span) implements Expr {}

  /** {@code name(s)}: the name of a state's process. */
  record NameOf(StateRef state, Span span) implements Expr {}

  /** {@code seq(s)}, {@code label(s)} or {@code ts(s)}. */
  record StateProperty(StateRef state, Property property, Span span) implements Expr {}

  /** {@code m.x}: a field of the message that an aggregate binds to that name. */
  record FieldOf(String message, String field, Span span) implements Expr {}

  /** {@code src(m)}, {@code dst(m)}, {@code lost(m)} or {@code deliveries(m)}. */
  record EnvelopeOf(String message, Envelope part, Span span) implements Expr {}

  /** {@code s.txn[key]}. An integer key stands for its decimal text. */
  record MapEntry(MapRef map, Expr key, Span span) implements Expr {}

  /** {@code key in s.txn}, or {@code not in}. */
  record HasKey(MapRef map, Expr key, boolean negated, Span span) implements Expr {}

  /** {@code len(s.txn)}. */
  record MapSize(MapRef map, Span span) implements Expr {}

  /**
   * The key that an aggregate binds to this name. It is an integer if all keys of its map are, but
   * one that is compared with a string is compared as its text.
   */
  record KeyName(String name, Span span) implements Expr {}

  /** {@code before(earlier, later)}. */
  record Before(StateRef earlier, StateRef later, Span span) implements Expr {}

  /** {@code a == b} for two states, or {@code !=}. */
  record SameState(StateRef left, StateRef right, boolean negated, Span span) implements Expr {}

  /** {@code m == n} for the messages that are bound to two names, or {@code !=}. */
  record SameMessage(String left, String right, boolean negated, Span span) implements Expr {}

  /** {@code ended}: true at the full cut only. */
  record Ended(Span span) implements Expr {}

  record Not(Expr operand, Span span) implements Expr {}

  record And(List<Expr> operands, Span span) implements Expr {}

  record Or(List<Expr> operands, Span span) implements Expr {}

  /** {@code then if condition else otherwise}. */
  record Conditional(Expr condition, Expr then, Expr otherwise, Span span) implements Expr {}

  record Comparison(Relation relation, Expr left, Expr right, Span span) implements Expr {}

  /** {@code value in [literals]}, or {@code not in}. */
  record InList(Expr value, List<Expr> literals, boolean negated, Span span) implements Expr {}

  /** The right side of a division or remainder is a positive {@link IntegerLiteral}. */
  record Arithmetic(Operator operator, Expr left, Expr right, Span span) implements Expr {}

  record Negate(Expr operand, Span span) implements Expr {}

  record Abs(Expr operand, Span span) implements Expr {}

  /** {@code max(a, b, ...)} or {@code min(a, b, ...)}. */
  record Extreme(boolean greatest, List<Expr> operands, Span span) implements Expr {}

  /**
   * {@code fold(body for ... if ... for ...)}. The clauses are nested loops, outermost first: each
   * sees the names of those before it, and no two bind the same name.
   */
  record Aggregate(Fold fold, Expr body, List<Clause> clauses, Span span) implements Expr {
    /** An aggregate with one clause. */
    public Aggregate(Fold fold, Expr body, Domain domain, Optional<Expr> filter, Span span) {
      this(fold, body, List.of(new Clause(domain, filter)), span);
    }

    /** The domain of an aggregate that has only one clause. */
    public Domain domain() {
      return onlyClause().domain();
    }

    /** The filter of an aggregate that has only one clause. */
    public Optional<Expr> filter() {
      return onlyClause().filter();
    }

    private Clause onlyClause() {
      if (clauses.size() != 1) {
        throw new IllegalStateException("this aggregate has " + clauses.size() + " clauses");
      }
      return clauses.getFirst();
    }
  }

  /** {@code for ... in domain if filter}. Several {@code if}s are one {@link And}. */
  record Clause(Domain domain, Optional<Expr> filter) {}

  /** A process after some number of its events. */
  sealed interface StateRef {
    /** The bound name that the state is reached through; none if it starts from {@link Named}. */
    default Optional<String> boundName() {
      return switch (this) {
        case Bound bound -> Optional.of(bound.name());
        case Named _ -> Optional.empty();
        case Previous previous -> previous.state().boundName();
        case Sender sender -> Optional.of(sender.message());
        case Receiver receiver -> Optional.of(receiver.message());
      };
    }

    /** The state that an aggregate binds to this name. */
    record Bound(String name) implements StateRef {}

    /** {@code proc("n1")}: that process's state at the cut. */
    record Named(String process, Span span) implements StateRef {}

    /** {@code prev(s)}. State 0 is its own. */
    record Previous(StateRef state) implements StateRef {}

    /** {@code sender(m)}: the state after the event that sends the message. */
    record Sender(String message) implements StateRef {}

    /** {@code receiver(m)}. A query fits no run unless it draws m from {@code received}. */
    record Receiver(String message, Span span) implements StateRef {}
  }

  /** {@code s.txn}: a map in a state. */
  record MapRef(StateRef state, String map, Span span) {}

  /** What a clause ranges over, with the names that it binds. Plain procs is the glob "*". */
  sealed interface Domain {
    Span span();

    /** The names that it binds: two for pairs, else one. */
    default List<String> names() {
      return switch (this) {
        case Processes domain -> List.of(domain.name());
        case ProcessPairs domain -> List.of(domain.first(), domain.second());
        case MessageSet domain -> List.of(domain.name());
        case StateHistory domain -> List.of(domain.name());
        case EventStates domain -> List.of(domain.name());
        case PresentKeys domain -> List.of(domain.name());
        case AllKeys domain -> List.of(domain.name());
      };
    }

    default boolean binds(String name) {
      return names().contains(name);
    }

    /** The state that the members depend on, if any. */
    default Optional<StateRef> source() {
      return switch (this) {
        case StateHistory history -> Optional.of(history.state());
        case PresentKeys keys -> Optional.of(keys.map().state());
        default -> Optional.empty();
      };
    }

    /** {@code procs("glob")}: the state at the cut of each process. */
    record Processes(String name, Glob glob, Span span) implements Domain {}

    /** {@code pairs(procs("glob"))}: every ordered pair of two different processes. */
    record ProcessPairs(String first, String second, Glob glob, Span span) implements Domain {}

    /** {@code inflight}, {@code sent} or {@code received}. */
    record MessageSet(String name, MessageStage stage, Span span) implements Domain {}

    /** {@code history(s)}: the states of its process from 0 up to and including s. */
    record StateHistory(String name, StateRef state, Span span) implements Domain {}

    /** {@code events("glob")}: the state after each event in the cut. */
    record EventStates(String name, Glob glob, Span span) implements Domain {}

    /** {@code s.txn}: the keys that are present in that state. */
    record PresentKeys(String name, MapRef map, Span span) implements Domain {}

    /** {@code keys("txn")}: every key that the map ever has, on any process. */
    record AllKeys(String name, String map, Span span) implements Domain {}
  }

  /** Which messages of a cut a domain takes. */
  enum MessageStage {
    IN_FLIGHT,
    SENT,
    RECEIVED
  }

  enum Property {
    SEQ,
    LABEL,
    TS,
    /** 1 if the state's event has a {@code ts} of its own, and else 0. */
    STAMPED
  }

  enum Envelope {
    SRC,
    DST,
    LOST,
    DELIVERIES
  }

  enum Operator {
    ADD,
    SUBTRACT,
    MULTIPLY,
    DIVIDE,
    REMAINDER
  }

  enum Fold {
    ALL,
    ANY,
    COUNT,
    SUM,
    MIN,
    MAX
  }
}
