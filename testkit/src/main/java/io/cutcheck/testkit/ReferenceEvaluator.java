package io.cutcheck.testkit;

import io.cutcheck.query.Expr;
import io.cutcheck.query.Expr.Domain;
import io.cutcheck.query.Expr.MapRef;
import io.cutcheck.query.Expr.StateRef;
import io.cutcheck.query.Glob;
import io.cutcheck.query.GraphNode;
import io.cutcheck.query.Tabular;
import io.cutcheck.query.UnsetType;
import io.cutcheck.trace.Events;
import io.cutcheck.trace.Field;
import io.cutcheck.trace.MapVariable;
import io.cutcheck.trace.Messages;
import io.cutcheck.trace.Trace;
import io.cutcheck.trace.ValueType;
import io.cutcheck.trace.Variable;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * Evaluates an expression at one cut, straight from its syntax tree. A value is a {@link Long} or a
 * {@link String}. A name that the run lacks reads as the zero of its declared type, or else as
 * {@code 0L}, which also equals {@code ""}.
 */
final class ReferenceEvaluator {
  record State(int process, int number) {}

  /** The state, message number or key that each name in reach stands for, innermost first. */
  record Scope(String name, Object subject, Scope outer) {
    Object find(String wanted) {
      return name.equals(wanted) ? subject : outer.find(wanted);
    }

    int message(String wanted) {
      return (Integer) find(wanted);
    }
  }

  private final Trace trace;
  private final Map<String, UnsetType> unset;
  private final Events events;
  private final Messages messages;
  private final int[] cut;
  private final IntFunction<int[]> pastOfEvent;

  ReferenceEvaluator(
      Trace trace, Map<String, UnsetType> unset, int[] cut, IntFunction<int[]> pastOfEvent) {
    this.unset = unset;
    this.trace = trace;
    this.events = trace.events();
    this.messages = trace.messages();
    this.cut = cut;
    this.pastOfEvent = pastOfEvent;
  }

  boolean isTrue(Expr predicate) {
    return truth(predicate, null);
  }

  long value(Expr integer) {
    return number(integer, null);
  }

  /** The bindings of some clauses at this cut. */
  List<Scope> bindings(List<Expr.Clause> clauses, Scope outer) {
    List<Scope> scopes = new ArrayList<>();
    collect(clauses, outer, scopes);
    return scopes;
  }

  /** A binding from another cut, with each name from {@code procs} or {@code pairs} at this one. */
  Scope moved(Scope binding, List<Expr.Clause> clauses) {
    if (binding == null) {
      return null;
    }
    boolean moves =
        clauses.stream()
            .map(Expr.Clause::domain)
            .anyMatch(
                it ->
                    it.binds(binding.name)
                        && (it instanceof Domain.Processes || it instanceof Domain.ProcessPairs));
    return new Scope(
        binding.name,
        moves && binding.subject instanceof State it
            ? new State(it.process, cut[it.process])
            : binding.subject,
        moved(binding.outer, clauses));
  }

  GraphNode node(Tabular.NodeExpr node, Scope scope) {
    return new GraphNode(
        node.values().stream().map(it -> value(it, scope).toString()).toList(), node.isTuple());
  }

  /** By the transitive closure of its edges. */
  private boolean hasPath(Tabular.Graph graph, Scope scope) {
    Set<List<GraphNode>> paths = new HashSet<>();
    for (Expr.Aggregate generator : graph.generators()) {
      bindings(generator.clauses(), scope)
          .forEach(inner -> paths.add(ends((Tabular.Row) generator.body(), inner)));
    }
    for (int known = -1; known < paths.size(); ) {
      known = paths.size();
      paths.addAll(
          paths.stream()
              .flatMap(
                  one ->
                      paths.stream()
                          .filter(other -> one.getLast().equals(other.getFirst()))
                          .map(other -> List.of(one.getFirst(), other.getLast())))
              .toList());
    }
    return graph
        .ends()
        .map(it -> paths.contains(ends(it, scope)))
        .orElseGet(() -> paths.stream().anyMatch(it -> it.getFirst().equals(it.getLast())));
  }

  private List<GraphNode> ends(Tabular.Row edge, Scope scope) {
    return edge.nodes().stream().map(it -> node(it, scope)).toList();
  }

  boolean truth(Expr expr, Scope scope) {
    return number(expr, scope) != 0;
  }

  private long number(Expr expr, Scope scope) {
    return (Long) value(expr, scope);
  }

  Object value(Expr expr, Scope scope) {
    return switch (expr) {
      case Expr.IntegerLiteral e -> e.value();
      case Expr.BooleanLiteral e -> flag(e.value());
      case Expr.StringLiteral e -> e.value();
      case Expr.VariableOf e -> variable(e.variable(), state(e.state(), scope));
      case Expr.NameOf e -> trace.processNames().get(state(e.state(), scope).process);
      case Expr.StateProperty e -> property(e.property(), state(e.state(), scope));
      case Expr.FieldOf e -> field(e.field(), scope.message(e.message()));
      case Expr.EnvelopeOf e -> envelope(e.part(), scope.message(e.message()));
      case Expr.KeyName e -> scope.find(e.name());
      case Expr.MapEntry e -> {
        MapVariable map = trace.maps().get(e.map().map());
        Object zero = map == null ? absent(e.map().map()) : stored(map.type(), 0);
        yield entries(e.map(), scope).getOrDefault(value(e.key(), scope).toString(), zero);
      }
      case Expr.HasKey e ->
          flag(
              e.negated() != entries(e.map(), scope).containsKey(value(e.key(), scope).toString()));
      case Expr.MapSize e -> (long) entries(e.map(), scope).size();
      case Expr.Before e -> flag(before(state(e.earlier(), scope), state(e.later(), scope)));
      case Expr.SameState e ->
          flag(e.negated() != state(e.left(), scope).equals(state(e.right(), scope)));
      case Expr.SameMessage e ->
          flag(e.negated() != (scope.message(e.left()) == scope.message(e.right())));
      case Expr.Ended _ -> flag(Arrays.equals(cut, events.fullCut()));
      case Expr.Not e -> flag(!truth(e.operand(), scope));
      case Expr.And e -> flag(e.operands().stream().allMatch(operand -> truth(operand, scope)));
      case Expr.Or e -> flag(e.operands().stream().anyMatch(operand -> truth(operand, scope)));
      case Expr.Conditional e ->
          value(truth(e.condition(), scope) ? e.then() : e.otherwise(), scope);
      case Expr.Comparison e -> flag(compare(e, scope));
      case Expr.InList e ->
          flag(e.negated() != e.literals().stream().anyMatch(it -> equal(e.value(), it, scope)));
      case Expr.Arithmetic e ->
          calculate(e.operator(), number(e.left(), scope), number(e.right(), scope));
      case Expr.Negate e -> Math.negateExact(number(e.operand(), scope));
      case Expr.Abs e -> Math.absExact(number(e.operand(), scope));
      case Expr.Extreme e ->
          fold(
              e.greatest() ? Expr.Fold.MAX : Expr.Fold.MIN,
              e.operands().stream().mapToLong(operand -> number(operand, scope)));
      case Expr.Aggregate e -> {
        List<Scope> scopes = new ArrayList<>();
        collect(e.clauses(), scope, scopes);
        yield fold(e.fold(), scopes.stream().mapToLong(inner -> number(e.body(), inner)));
      }
      case Tabular.Graph e -> flag(hasPath(e, scope));
      case Tabular.Distinct e ->
          bindings(e.generator().clauses(), scope).stream()
              .map(inner -> ends((Tabular.Row) e.generator().body(), inner))
              .distinct()
              .count();
      case Tabular.Percentile e -> {
        long[] sorted =
            bindings(e.generator().clauses(), scope).stream()
                .mapToLong(inner -> number(e.generator().body(), inner))
                .sorted()
                .toArray();
        yield sorted.length == 0 ? 0L : sorted[Math.ceilDiv(e.percent() * sorted.length, 100) - 1];
      }
      case Tabular e -> throw e.misplaced();
    };
  }

  private boolean compare(Expr.Comparison e, Scope scope) {
    return switch (e.relation()) {
      case EQUAL -> equal(e.left(), e.right(), scope);
      case NOT_EQUAL -> !equal(e.left(), e.right(), scope);
      case LESS -> number(e.left(), scope) < number(e.right(), scope);
      case AT_MOST -> number(e.left(), scope) <= number(e.right(), scope);
      case GREATER -> number(e.left(), scope) > number(e.right(), scope);
      case AT_LEAST -> number(e.left(), scope) >= number(e.right(), scope);
    };
  }

  private boolean equal(Expr one, Expr other, Scope scope) {
    Object left = value(one, scope);
    Object right = value(other, scope);
    return one instanceof Expr.KeyName || other instanceof Expr.KeyName
        ? left.toString().equals(right.toString())
        : (left.equals("") ? 0L : left).equals(right.equals("") ? 0L : right);
  }

  private static long calculate(Expr.Operator operator, long left, long right) {
    return switch (operator) {
      case ADD -> Math.addExact(left, right);
      case SUBTRACT -> Math.subtractExact(left, right);
      case MULTIPLY -> Math.multiplyExact(left, right);
      case DIVIDE -> Math.floorDiv(left, right);
      case REMAINDER -> Math.floorMod(left, right);
    };
  }

  private static long fold(Expr.Fold fold, LongStream values) {
    return switch (fold) {
      case ALL -> flag(values.allMatch(value -> value != 0));
      case ANY -> flag(values.anyMatch(value -> value != 0));
      case COUNT, SUM -> values.reduce(0, Math::addExact);
      case MIN -> values.min().orElse(0);
      case MAX -> values.max().orElse(0);
    };
  }

  private void collect(List<Expr.Clause> clauses, Scope outer, List<Scope> found) {
    if (clauses.isEmpty()) {
      found.add(outer);
      return;
    }
    Expr.Clause clause = clauses.getFirst();
    for (Scope inner : members(clause.domain(), outer)) {
      if (clause.filter().map(filter -> truth(filter, inner)).orElse(true)) {
        collect(clauses.subList(1, clauses.size()), inner, found);
      }
    }
  }

  private List<Scope> members(Domain domain, Scope outer) {
    Stream<?> subjects =
        switch (domain) {
          case Domain.Processes d -> current(d.glob());
          case Domain.ProcessPairs d -> current(d.glob());
          case Domain.EventStates d -> current(d.glob()).flatMap(now -> history(now).skip(1));
          case Domain.StateHistory d -> history(state(d.state(), outer));
          case Domain.MessageSet d ->
              IntStream.range(0, messages.count()).filter(m -> isIn(d.stage(), m)).boxed();
          case Domain.PresentKeys d ->
              keys(d.map().map(), entries(d.map(), outer).keySet().stream());
          case Domain.AllKeys d ->
              Stream.ofNullable(trace.maps().get(d.map()))
                  .flatMap(
                      map ->
                          keys(d.map(), IntStream.range(0, map.keyCount()).mapToObj(map::keyText)));
        };
    Stream<Scope> scopes = subjects.map(it -> new Scope(domain.names().getFirst(), it, outer));
    if (domain instanceof Domain.ProcessPairs d) {
      scopes =
          scopes.flatMap(
              p ->
                  current(d.glob())
                      .filter(q -> !q.equals(p.subject))
                      .map(q -> new Scope(d.second(), q, p)));
    }
    return scopes.toList();
  }

  private Stream<State> current(Glob glob) {
    return IntStream.range(0, cut.length)
        .filter(p -> glob.matches(trace.processNames().get(p)))
        .mapToObj(p -> new State(p, cut[p]));
  }

  private static Stream<State> history(State last) {
    return IntStream.rangeClosed(0, last.number)
        .mapToObj(number -> new State(last.process, number));
  }

  private Stream<Object> keys(String map, Stream<String> texts) {
    return texts.map(text -> trace.maps().get(map).hasIntegerKeys() ? Long.valueOf(text) : text);
  }

  private boolean isIn(Expr.MessageStage stage, int message) {
    int receive = messages.receiveEvent(message);
    boolean sent = events.isIn(messages.sendEvent(message), cut);
    boolean received = receive != Messages.LOST && events.isIn(receive, cut);
    return switch (stage) {
      case SENT -> sent;
      case RECEIVED -> received;
      case IN_FLIGHT -> sent && !received;
    };
  }

  State state(StateRef reference, Scope scope) {
    return switch (reference) {
      case StateRef.Bound bound -> (State) scope.find(bound.name());
      case StateRef.Named named -> {
        int process = trace.processNamed(named.process());
        yield new State(process, cut[process]);
      }
      case StateRef.Previous previous -> {
        State later = state(previous.state(), scope);
        yield new State(later.process, Math.max(0, later.number - 1));
      }
      case StateRef.Sender it -> after(messages.sendEvent(scope.message(it.message())));
      case StateRef.Receiver it -> after(messages.receiveEvent(scope.message(it.message())));
    };
  }

  private State after(int event) {
    return new State(events.processOf(event), events.numberOf(event));
  }

  boolean before(State earlier, State later) {
    return !earlier.equals(later)
        && later.number > 0
        && earlier.number
            <= pastOfEvent.apply(events.event(later.process, later.number))[earlier.process];
  }

  /** The map in a state, by replaying its process's changes. */
  private Map<String, Object> entries(MapRef reference, Scope scope) {
    MapVariable map = trace.maps().get(reference.map());
    State state = state(reference.state(), scope);
    Map<String, Object> entries = new LinkedHashMap<>();
    int end = map == null ? 0 : map.first(state.process + 1);
    for (int at = map == null ? 0 : map.first(state.process);
        at < end && map.state(at) <= state.number;
        at++) {
      entries.put(map.keyText(map.key(at)), stored(map.type(), map.value(at)));
      if (map.isRemoval(at)) {
        entries.remove(map.keyText(map.key(at)));
      }
    }
    return entries;
  }

  private Object variable(String name, State state) {
    Variable variable = trace.variables().get(name);
    return variable == null
        ? absent(name)
        : stored(variable.type(), variable.valueAt(state.process, state.number));
  }

  private Object property(Expr.Property property, State state) {
    return switch (property) {
      case SEQ -> (long) state.number;
      case STAMPED -> trace.timestamps().stampedAt(state.process, state.number);
      case TS -> trace.timestamps().floorAt(state.process, state.number);
      case LABEL -> trace.strings().get(trace.labels().codeAt(state.process, state.number));
    };
  }

  private Object field(String name, int message) {
    Field field = trace.fields().get(name);
    return field == null ? absent(name) : stored(field.type(), field.valueOf(message));
  }

  private Object envelope(Expr.Envelope part, int message) {
    return switch (part) {
      case SRC -> trace.processNames().get(events.processOf(messages.sendEvent(message)));
      case DST -> trace.processNames().get(messages.destination(message));
      case LOST -> flag(messages.receiveEvent(message) == Messages.LOST);
      case DELIVERIES -> (long) messages.deliveries(message);
    };
  }

  private Object absent(String name) {
    return unset.containsKey(name) ? stored(unset.get(name).value(), 0) : 0L;
  }

  private Object stored(ValueType type, long value) {
    return type == ValueType.STRING ? trace.strings().get(value) : value;
  }

  private static long flag(boolean truth) {
    return truth ? 1 : 0;
  }
}
