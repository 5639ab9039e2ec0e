package io.cutcheck.detect.graph;

import io.cutcheck.detect.join.algebra.StringCodes;
import io.cutcheck.detect.limits.EngineLimits;
import io.cutcheck.detect.limits.TooManyRows;
import io.cutcheck.detect.order.Reachability;
import io.cutcheck.query.Expr;
import io.cutcheck.query.Lists;
import io.cutcheck.query.Relation;
import io.cutcheck.query.Tabular;
import io.cutcheck.query.fit.RunSchema;
import io.cutcheck.query.meter.Meter;
import io.cutcheck.trace.Events;
import io.cutcheck.trace.Field;
import io.cutcheck.trace.MapVariable;
import io.cutcheck.trace.Messages;
import io.cutcheck.trace.Trace;
import io.cutcheck.trace.ValueType;
import io.cutcheck.trace.Variable;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/**
 * Evaluates an expression at one cut by nested loops. It is slow, and is for what no faster method
 * takes: a graph that reads outer names, or one among other conditions. A value is a {@code Long}
 * or a {@code String}.
 */
final class CutInterpreter {
  private static final int STEPS_PER_NODE = 8;
  private static final int STEPS_PER_CALL = 200;

  private final Trace trace;
  private final Events events;
  private final Meter meter;
  private final CutDomains domains;
  private final Reachability order;
  private final Map<Tabular.Graph, EdgeList> listed;
  private final Map<Tabular.Graph, Boolean> haveOwnEdges = new IdentityHashMap<>();
  private final Map<Tabular.Graph, GraphAtCut> atThisCut = new IdentityHashMap<>();
  private final StringCodes codes;
  private int[] cut;

  private record GraphAtCut(NodeTable nodes, int nodeCount, Digraph edges) {}

  /**
   * @param listed the edges of some graphs that have their own
   */
  CutInterpreter(GraphContext context, Map<Tabular.Graph, EdgeList> listed, Meter meter) {
    this.trace = context.trace();
    this.events = trace.events();
    this.meter = meter;
    this.listed = listed;
    this.domains = new CutDomains(trace, meter);
    this.order = context.reachability(meter);
    this.codes = new StringCodes(trace);
  }

  Object valueAt(int[] newCut, Expr expr, Members scope) {
    cut = newCut;
    atThisCut.clear();
    return value(expr, scope);
  }

  boolean isTrueAt(int[] newCut, Expr predicate, Members scope) {
    return valueAt(newCut, predicate, scope).equals(1L);
  }

  private long number(Expr expr, Members scope) {
    return (Long) value(expr, scope);
  }

  private boolean isTrue(Expr expr, Members scope) {
    return number(expr, scope) != 0;
  }

  private Object value(Expr expr, Members scope) {
    meter.charge(STEPS_PER_NODE);
    return switch (expr) {
      case Expr.IntegerLiteral it -> it.value();
      case Expr.BooleanLiteral it -> flag(it.value());
      case Expr.StringLiteral it -> it.value();
      case Expr.VariableOf it ->
          read(trace.variables().get(it.variable()), state(it.state(), scope));
      case Expr.MapSize it ->
          read(trace.maps().get(it.map().map()).sizes(), state(it.map().state(), scope));
      case Expr.NameOf it -> trace.processNames().get(state(it.state(), scope).process());
      case Expr.StateProperty it -> property(it.property(), state(it.state(), scope));
      case Expr.FieldOf it -> {
        Field field = trace.fields().get(it.field());
        yield typed(field.type(), field.valueOf(Members.find(scope, it.message()).member()));
      }
      case Expr.EnvelopeOf it -> envelope(it.part(), Members.find(scope, it.message()).member());
      case Expr.KeyName it -> key(Members.find(scope, it.name()));
      case Expr.MapEntry it -> {
        MapVariable map = trace.maps().get(it.map().map());
        CutDomains.ProcessState state = state(it.map().state(), scope);
        yield typed(
            map.type(), map.valueAt(state.process(), state.number(), keyIn(map, it.key(), scope)));
      }
      case Expr.HasKey it -> {
        MapVariable map = trace.maps().get(it.map().map());
        CutDomains.ProcessState state = state(it.map().state(), scope);
        yield flag(
            it.negated()
                != map.contains(state.process(), state.number(), keyIn(map, it.key(), scope)));
      }
      case Expr.Before it -> {
        CutDomains.ProcessState earlier = state(it.earlier(), scope);
        CutDomains.ProcessState later = state(it.later(), scope);
        yield flag(
            order.isBefore(earlier.process(), earlier.number(), later.process(), later.number()));
      }
      case Expr.SameState it ->
          flag(it.negated() != state(it.left(), scope).equals(state(it.right(), scope)));
      case Expr.SameMessage it ->
          flag(
              it.negated()
                  != (Members.find(scope, it.left()).member()
                      == Members.find(scope, it.right()).member()));
      case Expr.Ended _ ->
          flag(
              IntStream.range(0, trace.processNames().size())
                  .allMatch(process -> cut[process] == events.countOf(process)));
      case Expr.Not it -> flag(!isTrue(it.operand(), scope));
      case Expr.And it -> flag(it.operands().stream().allMatch(operand -> isTrue(operand, scope)));
      case Expr.Or it -> flag(it.operands().stream().anyMatch(operand -> isTrue(operand, scope)));
      case Expr.Conditional it ->
          value(isTrue(it.condition(), scope) ? it.then() : it.otherwise(), scope);
      case Expr.Comparison it ->
          flag(compare(it.relation(), value(it.left(), scope), value(it.right(), scope)));
      case Expr.InList it -> {
        Object sought = value(it.value(), scope);
        yield flag(
            it.negated()
                != it.literals().stream()
                    .anyMatch(literal -> compare(Relation.EQUAL, sought, value(literal, scope))));
      }
      case Expr.Arithmetic it ->
          calculate(it.operator(), number(it.left(), scope), number(it.right(), scope));
      case Expr.Negate it -> Math.negateExact(number(it.operand(), scope));
      case Expr.Abs it -> Math.absExact(number(it.operand(), scope));
      case Expr.Extreme it ->
          it.operands().stream()
              .mapToLong(operand -> number(operand, scope))
              .reduce(it.greatest() ? Math::max : Math::min)
              .orElseThrow();
      case Expr.Aggregate it -> fold(it, scope);
      case Tabular.Graph it -> flag(hasPath(it, scope));
      case Tabular.Statistic it -> statistic(it, scope);
      case Tabular it -> throw it.misplaced();
    };
  }

  private CutDomains.ProcessState state(Expr.StateRef reference, Members scope) {
    return domains.state(reference, scope, cut);
  }

  private Object read(Variable variable, CutDomains.ProcessState state) {
    return typed(variable.type(), variable.valueAt(state.process(), state.number()));
  }

  private Object typed(ValueType type, long value) {
    return type == ValueType.STRING ? trace.strings().get(value) : (Object) value;
  }

  private Object property(Expr.Property property, CutDomains.ProcessState state) {
    return switch (property) {
      case SEQ -> (long) state.number();
      case STAMPED -> trace.timestamps().stampedAt(state.process(), state.number());
      case TS -> trace.timestamps().floorAt(state.process(), state.number());
      case LABEL -> trace.strings().get(trace.labels().codeAt(state.process(), state.number()));
    };
  }

  private Object envelope(Expr.Envelope part, int message) {
    Messages messages = trace.messages();
    return switch (part) {
      case SRC -> trace.processNames().get(events.processOf(messages.sendEvent(message)));
      case DST -> trace.processNames().get(messages.destination(message));
      case LOST -> flag(messages.receiveEvent(message) == Messages.LOST);
      case DELIVERIES -> (long) messages.deliveries(message);
    };
  }

  private Object key(Members name) {
    MapVariable map = trace.maps().get(RunSchema.mapOf(name.domain()));
    return map.hasIntegerKeys()
        ? (Object) map.keyInteger(name.member())
        : map.keyText(name.member());
  }

  private int keyIn(MapVariable map, Expr key, Members scope) {
    Object value = value(key, scope);
    return value instanceof Long integer
        ? map.keyOfInteger(integer)
        : map.keyOfCode(codes.codeOf((String) value));
  }

  /** Only a key meets a value of the other type, and is then its text. */
  private static boolean compare(Relation relation, Object left, Object right) {
    int sign =
        left instanceof Long one && right instanceof Long other
            ? Long.compare(one, other)
            : left.toString().compareTo(right.toString());
    return switch (relation) {
      case EQUAL -> sign == 0;
      case NOT_EQUAL -> sign != 0;
      case LESS -> sign < 0;
      case AT_MOST -> sign <= 0;
      case GREATER -> sign > 0;
      case AT_LEAST -> sign >= 0;
    };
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

  private long fold(Expr.Aggregate aggregate, Members scope) {
    Expr body = aggregate.body();
    if (aggregate.fold() == Expr.Fold.ANY || aggregate.fold() == Expr.Fold.ALL) {
      boolean isAny = aggregate.fold() == Expr.Fold.ANY;
      return flag(
          isAny == anyBinding(aggregate.clauses(), scope, inner -> isTrue(body, inner) == isAny));
    }
    var values = new LongSummaryStatistics();
    anyBinding(
        aggregate.clauses(),
        scope,
        inner -> {
          values.accept(number(body, inner));
          return false;
        });
    return values.getCount() == 0
        ? 0
        : aggregate.fold() == Expr.Fold.MIN
            ? values.getMin()
            : aggregate.fold() == Expr.Fold.MAX ? values.getMax() : values.getSum();
  }

  private long statistic(Tabular.Statistic statistic, Members scope) {
    Collection<List<Object>> rows =
        statistic instanceof Tabular.Distinct ? new HashSet<>() : new ArrayList<>();
    anyBinding(
        statistic.generator().clauses(),
        scope,
        inner -> {
          if (rows.size() == EngineLimits.GENERATED_ROWS) {
            throw new TooManyRows("its generator yields too many values");
          }
          rows.add(Lists.map(statistic.values(), it -> value(it, inner)));
          return false;
        });
    return statistic instanceof Tabular.Percentile it && !rows.isEmpty()
        ? rows.stream()
            .mapToLong(row -> (Long) row.getFirst())
            .sorted()
            .toArray()[(int) Math.ceilDiv((long) it.percent() * rows.size(), 100) - 1]
        : rows.size();
  }

  /** Shows each selected binding to the test, until it is true of one. */
  boolean anyBindingAt(int[] newCut, List<Expr.Clause> clauses, Predicate<Members> test) {
    cut = newCut;
    atThisCut.clear();
    return anyBinding(clauses, null, test);
  }

  private boolean anyBinding(List<Expr.Clause> clauses, Members scope, Predicate<Members> test) {
    if (clauses.isEmpty()) {
      return test.test(scope);
    }
    Expr filter = clauses.getFirst().filter().orElse(null);
    List<Expr.Clause> rest = clauses.subList(1, clauses.size());
    return domains.anyMember(
        clauses.getFirst().domain(),
        scope,
        cut,
        inner -> (filter == null || isTrue(filter, inner)) && anyBinding(rest, inner, test));
  }

  private boolean hasPath(Tabular.Graph graph, Members scope) {
    GraphAtCut at = atThisCut.get(graph);
    if (at == null) {
      at = edgesOf(graph, scope);
      if (haveOwnEdges.computeIfAbsent(graph, Tabular.Graph::hasOwnEdges)) {
        atThisCut.put(graph, at);
      }
    }
    meter.charge(STEPS_PER_CALL + 2 * at.edges.size());
    if (graph.ends().isEmpty()) {
      return at.edges.cycle().isPresent();
    }
    List<Tabular.NodeExpr> ends = graph.ends().get().nodes();
    int from = at.nodes.of(ends.getFirst(), part -> value(part, scope));
    int to = at.nodes.of(ends.getLast(), part -> value(part, scope));
    return Math.max(from, to) < at.nodeCount && at.edges.path(from, to).isPresent();
  }

  private GraphAtCut edgesOf(Tabular.Graph graph, Members scope) {
    if (listed.get(graph) instanceof EdgeList all) {
      meter.charge(2L * all.size());
      return new GraphAtCut(all.nodes, all.nodes.size(), all.where(edge -> all.isIn(edge, cut)));
    }
    NodeTable nodes = new NodeTable(codes);
    IntArrayList tails = new IntArrayList();
    IntArrayList heads = new IntArrayList();
    for (Expr.Aggregate generator : graph.generators()) {
      List<Tabular.NodeExpr> ends = ((Tabular.Row) generator.body()).nodes();
      anyBinding(
          generator.clauses(),
          scope,
          inner -> {
            if (tails.size() == EngineLimits.GENERATED_ROWS) {
              throw new TooManyRows("its graph has too many edges");
            }
            tails.add(nodes.of(ends.getFirst(), part -> value(part, inner)));
            heads.add(nodes.of(ends.getLast(), part -> value(part, inner)));
            return false;
          });
    }
    return new GraphAtCut(
        nodes,
        nodes.size(),
        new Digraph(nodes.size(), tails.size(), tails.elements(), heads.elements(), _ -> true));
  }

  private static long flag(boolean truth) {
    return truth ? 1 : 0;
  }
}
