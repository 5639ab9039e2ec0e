package io.cutcheck.verify.witness;

import io.cutcheck.query.ClockSkew;
import io.cutcheck.query.Expr;
import io.cutcheck.query.Expr.Domain;
import io.cutcheck.query.Expr.Fold;
import io.cutcheck.query.GraphNode;
import io.cutcheck.query.Tabular;
import io.cutcheck.query.meter.Meter;
import io.cutcheck.query.proof.Binding;
import io.cutcheck.verify.run.Run;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/**
 * Evaluates expressions at one cut, exactly. It can also evaluate a part of a query, given what the
 * names around that part stand for, outermost first. The query must fit the run. Each method may
 * throw {@link io.cutcheck.query.meter.OutOfSteps}. For one thread.
 */
public final class CutEvaluator {
  /**
   * What a name stands for.
   *
   * @param member the process, the message, or the key's number in its map
   * @param state for a name that stands for a state, its number
   */
  public record BoundMember(String name, Domain domain, int member, int state) {}

  /** An edge, with a binding of the generator that yields it. */
  public record PathEdge(
      GraphNode tail, GraphNode head, Expr.Aggregate generator, List<BoundMember> names) {}

  /** Is shown the members of an aggregate. */
  public interface MemberVisitor {
    /**
     * @param bound gives the aggregate's own names, during this call only
     * @return whether to go on
     */
    boolean visit(Supplier<List<BoundMember>> bound, long value);
  }

  private final Run run;
  private final ClockSkew skew;
  private final CausalOrder order;
  private final Meter meter;
  private final int[] cut;
  private final List<Binding> hints;

  public CutEvaluator(Run run, int[] cut, ClockSkew skew, Meter meter) {
    this(run, skew, new CausalOrder(run, skew, meter), meter, cut, List.of());
  }

  private CutEvaluator(
      Run run, ClockSkew skew, CausalOrder order, Meter meter, int[] cut, List<Binding> hints) {
    this.run = run;
    this.skew = skew;
    this.order = order;
    this.meter = meter;
    this.cut = cut.clone();
    this.hints = hints;
  }

  /** An evaluator for another cut, which shares this one's meter and what it knows of the order. */
  public CutEvaluator at(int[] otherCut) {
    return new CutEvaluator(run, skew, order, meter, otherCut, hints);
  }

  /** An evaluator that tries these members first. That changes its speed, and never a value. */
  public CutEvaluator trying(List<Binding> members) {
    return new CutEvaluator(run, skew, order, meter, cut, members);
  }

  /** Why this is no consistent cut at which the predicate is true, if it is none. */
  public Optional<String> witnessFault(Expr predicate) {
    return CutConsistency.fault(run, skew, cut, meter)
        .or(
            () ->
                isTrue(predicate)
                    ? Optional.empty()
                    : Optional.of("the predicate is false at the witness"));
  }

  /** This method and those below take it that the cut is consistent. */
  public boolean isTrue(Expr predicate) {
    return value(predicate, List.of()) != 0;
  }

  /** A boolean is 0 or 1, and a string is its code. */
  public long value(Expr expr, List<BoundMember> around) {
    CompiledExpr compiled = compiler(around).compile(expr);
    meter.charge(compiled.stepsForLength());
    return compiled.value();
  }

  /** The value of an expression that is used as a map's key, as that key's text. */
  public String keyText(Expr key, List<BoundMember> around) {
    CompiledExpr compiled = compiler(around).compile(key);
    return compiled.isText() ? run.text(compiled.value()) : Long.toString(compiled.value());
  }

  /**
   * Visits the columns of each row that a generator yields, with whether each is a string. A row
   * may come more than once.
   */
  public void forEachRow(Expr.Aggregate generator, BiConsumer<long[], boolean[]> visitor) {
    var loops = new AggregateCompiler(trying(List.of()).compiler(List.of()), generator.clauses());
    List<CompiledExpr> columns =
        ((Tabular.Row) generator.body()).columns().stream().map(loops::compile).toList();
    boolean[] areText = new boolean[columns.size()];
    IntStream.range(0, areText.length).forEach(at -> areText[at] = columns.get(at).isText());
    loops
        .loops(
            Fold.ANY,
            CompiledExpr.of(
                () -> {
                  visitor.accept(
                      columns.stream().mapToLong(CompiledExpr::value).toArray(), areText);
                  return 0;
                },
                columns))
        .value();
  }

  /** The edges of a path that makes the graph true, or none if it is false. */
  public List<PathEdge> pathOf(Tabular.Graph graph, List<BoundMember> around) {
    return new GraphEvaluator(graph, compiler(around)).explain();
  }

  /** Visits each selected member of the aggregate, with its body's value. */
  public void forEachMember(
      Expr.Aggregate aggregate, List<BoundMember> around, MemberVisitor visitor) {
    var loops = new AggregateCompiler(trying(List.of()).compiler(around), aggregate.clauses());
    visit(loops, loops.compile(aggregate.body()), loops.names, visitor);
  }

  /**
   * Visits only those whose boolean body has this value, which may be far quicker. Of an {@code
   * any} or {@code all}, it visits only the first that it finds.
   */
  public void forEachMemberWith(
      boolean body, Expr.Aggregate aggregate, List<BoundMember> around, MemberVisitor visitor) {
    boolean onlyFirst = aggregate.fold() == Fold.ANY || aggregate.fold() == Fold.ALL;
    ExprCompiler compiler = (onlyFirst ? this : trying(List.of())).compiler(around);
    var loops = new AggregateCompiler(compiler, aggregate.clauses());
    loops.require(aggregate.body(), body);
    visit(
        loops,
        CompiledExpr.constant(body ? 1 : 0),
        onlyFirst ? List.of() : loops.names,
        (bound, value) -> visitor.visit(bound, value) && !onlyFirst);
  }

  /** No member of the {@code distinct} names is skipped for reading like another. */
  private static void visit(
      AggregateCompiler loops, CompiledExpr value, List<LoopName> distinct, MemberVisitor visitor) {
    Supplier<List<BoundMember>> bound =
        () -> loops.names.stream().map(CutEvaluator::describe).toList();
    CompiledExpr stops =
        CompiledExpr.of(
            () -> visitor.visit(bound, value.value()) ? 0 : 1,
            distinct.stream().map(CompiledExpr::memberOf).toList());
    loops.loops(Fold.ANY, stops).value();
  }

  static BoundMember describe(LoopName name) {
    return name.isState()
        ? new BoundMember(
            name.text,
            name.domain,
            PackedState.process(name.member),
            PackedState.number(name.member))
        : new BoundMember(name.text, name.domain, (int) name.member, 0);
  }

  private ExprCompiler compiler(List<BoundMember> around) {
    var compiler = new ExprCompiler(run, order, meter, cut, hints, Map.of());
    for (BoundMember bound : around) {
      var name = new LoopName(bound.name(), bound.domain());
      name.member = name.memberFor(bound.member(), bound.state(), cut);
      compiler = compiler.with(name);
    }
    return compiler;
  }
}
