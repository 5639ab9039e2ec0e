package io.cutcheck.detect.loops;

import io.cutcheck.detect.join.column.RunIndexes;
import io.cutcheck.detect.limits.TooManyRows;
import io.cutcheck.detect.order.EventOrder;
import io.cutcheck.detect.order.Reachability;
import io.cutcheck.query.Expr;
import io.cutcheck.query.Expr.Domain;
import io.cutcheck.query.Lists;
import io.cutcheck.query.Tabular;
import io.cutcheck.query.UnsetType;
import io.cutcheck.query.fit.RunSchema;
import io.cutcheck.query.meter.Meter;
import io.cutcheck.query.meter.OutOfSteps;
import io.cutcheck.trace.Trace;
import io.cutcheck.trace.ValueType;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;

/**
 * Compiles what fits a run, under some bound names. It is evaluated at the full cut, until a test
 * {@linkplain #atAnyCut moves} to another. Evaluating may throw {@link OutOfSteps} and {@link
 * TooManyRows}.
 */
public final class LoopEvaluator {
  private static final int STEPS_PER_PART = 8;

  private final ValueCompiler compiler;
  private final Slot scope;

  /**
   * @param unset the types of what the run may lack
   */
  public LoopEvaluator(
      EventOrder order, RunIndexes indexes, Map<String, UnsetType> unset, Meter meter) {
    Trace trace = order.trace();
    Reachability[] made = new Reachability[1];
    ValueCompiler.Order before =
        (process, state, laterProcess, laterState) -> {
          if (made[0] == null) {
            made[0] = new Reachability(order, indexes.clusters(), meter);
          }
          return made[0].isBefore(process, state, laterProcess, laterState);
        };
    compiler =
        new ValueCompiler(
            trace, new RunSchema(trace, unset), trace.strings().extensible(), before, meter);
    scope = null;
  }

  private LoopEvaluator(ValueCompiler compiler, Slot scope) {
    this.compiler = compiler;
    this.scope = scope;
  }

  /** Lets expressions have graphs, which this function compiles. */
  public void compileGraphsBy(BiFunction<Tabular.Graph, LoopEvaluator, LongSupplier> graphs) {
    compiler.graphs = (graph, names) -> graphs.apply(graph, new LoopEvaluator(compiler, names));
  }

  /** A boolean is 0 or 1. */
  public long value(Expr expr) {
    return compiler.compile(expr, scope).getAsLong();
  }

  /** It gives a {@code String}, or else a {@code Long}. */
  public Supplier<Object> compile(Expr expr) {
    LongSupplier value = compiler.compile(expr, scope);
    return compiler.isText(expr, scope)
        ? () -> compiler.strings.get(value.getAsLong())
        : value::getAsLong;
  }

  /** A name that is bound to a process follows the cut. */
  public Predicate<int[]> atAnyCut(Expr condition) {
    LongSupplier truth = compiler.compile(condition, scope);
    long steps = STEPS_PER_PART * condition.descendants().count();
    return cut -> {
      compiler.meter.charge(steps);
      compiler.moveTo(cut);
      for (Slot slot = scope; slot != null; slot = slot.outer) {
        slot.member =
            isProcess(slot.domain) ? compiler.lastStateOf(Slot.process(slot.member)) : slot.member;
      }
      return truth.getAsLong() != 0;
    };
  }

  /** The cut at which it evaluates just now. Only read it. */
  public int[] cut() {
    return compiler.cut;
  }

  /** Keeps the result until the cut moves. */
  public <T> Supplier<T> onceAtEachCut(Supplier<T> work) {
    return compiler.onceAtEachCut(work);
  }

  /**
   * A loop over the bindings that some clauses select.
   *
   * @param work what the body evaluates, for its price
   */
  public Runnable loop(
      List<Expr.Clause> clauses, List<Expr> work, Function<LoopEvaluator, Runnable> body) {
    var loops = new NestedLoops(compiler, clauses, scope);
    Runnable action = body.apply(new LoopEvaluator(compiler, loops.scope()));
    return loops.around(
            () -> {
              action.run();
              return false;
            },
            work)
        ::getAsBoolean;
  }

  /** Passes on the values of each row that a generator yields, as Longs, Booleans and Strings. */
  public void forEachRow(Expr.Aggregate generator, Consumer<List<Object>> action) {
    List<Expr> columns = generator.body().children();
    loop(
            generator.clauses(),
            columns,
            inner -> {
              List<Supplier<Object>> values = Lists.map(columns, inner::typed);
              return () -> action.accept(rowOf(values));
            })
        .run();
  }

  /** Each reading makes a new copy of a string, so a wide row keeps only one of each. */
  private static List<Object> rowOf(List<Supplier<Object>> values) {
    var kept = new HashMap<Object, Object>();
    return Lists.map(values, value -> kept.computeIfAbsent(value.get(), Function.identity()));
  }

  private Supplier<Object> typed(Expr expr) {
    Supplier<Object> value = compile(expr);
    return compiler.typeOf(expr, scope) == ValueType.BOOLEAN ? () -> value.get().equals(1L) : value;
  }

  /**
   * Two numbers for each name, outermost first: the process, the message, or the key's number in
   * its map; and for a name from {@code history} or {@code events}, the number of its state.
   */
  public IntList members() {
    IntList members = new IntArrayList();
    for (Slot slot = scope; slot != null; slot = slot.outer) {
      members.addAll(
          0,
          switch (slot.domain) {
            case Domain.MessageSet _ -> IntList.of((int) slot.member, 0);
            case Domain.AllKeys _, Domain.PresentKeys _ ->
                IntList.of(mapOf(slot.domain).keyOf(slot.member), 0);
            default ->
                IntList.of(
                    Slot.process(slot.member),
                    isProcess(slot.domain) ? 0 : Slot.number(slot.member));
          });
    }
    return members;
  }

  /** With the clauses' names bound to these {@link #members}. */
  public LoopEvaluator binding(List<Expr.Clause> clauses, IntList members) {
    Slot slot = scope;
    int at = 0;
    for (Expr.Clause clause : clauses) {
      for (String name : clause.domain().names()) {
        int member = members.getInt(at++);
        int state = members.getInt(at++);
        slot = new Slot(name, clause.domain(), slot);
        slot.member =
            switch (slot.domain) {
              case Domain.MessageSet _ -> member;
              case Domain.AllKeys _, Domain.PresentKeys _ -> mapOf(slot.domain).memberOf(member);
              default ->
                  isProcess(slot.domain) ? compiler.lastStateOf(member) : Slot.state(member, state);
            };
      }
    }
    return new LoopEvaluator(compiler, slot);
  }

  /** Where the name is bound. */
  public Domain domainOf(String name) {
    return scope.find(name).domain;
  }

  /** Whether its names stand for the states of processes at the cut. */
  public static boolean isProcess(Domain domain) {
    return domain instanceof Domain.Processes || domain instanceof Domain.ProcessPairs;
  }

  private LoggedMap mapOf(Domain keys) {
    return (LoggedMap) compiler.map(RunSchema.mapOf(keys));
  }
}
