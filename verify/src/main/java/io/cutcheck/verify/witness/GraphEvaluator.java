package io.cutcheck.verify.witness;

import io.cutcheck.query.Expr;
import io.cutcheck.query.Tabular;
import io.cutcheck.query.proof.Binding;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * Evaluates a {@code cycle} or a {@code reaches} at one cut, by listing its edges there. More edges
 * can only make it true, so it first tries just those that the witness hints at.
 */
final class GraphEvaluator {
  private static final int STEPS_PER_GENERATOR = 200;
  private static final int MOST_EDGES = 16_000_000;

  /** Finding a hinted member in its domain passes so many others for a step. */
  private static final int EVENTS_PER_STEP = 32;

  private final Tabular.Graph graph;
  private final ExprCompiler compiler;
  private final NodeNumbers nodes;
  private final boolean hasOwnEdges;
  private final List<CompiledExpr> ends;
  private EdgeSet hinted;
  private EdgeSet all;
  private int edgeCount;

  private interface EdgeVisitor {
    void visit(int tail, int head, Expr.Aggregate generator, List<LoopName> names);
  }

  GraphEvaluator(Tabular.Graph graph, ExprCompiler compiler) {
    this.graph = graph;
    this.compiler = compiler;
    this.nodes = new NodeNumbers(compiler.run());
    this.hasOwnEdges = graph.hasOwnEdges();
    this.ends =
        graph.ends().stream().flatMap(it -> it.parts().stream()).map(compiler::compile).toList();
  }

  CompiledExpr compile() {
    List<CompiledExpr> parts = new ArrayList<>(ends);
    graph
        .generators()
        .forEach(generator -> parts.add(loops(generator, List.of(), (_, _, _, _) -> {})));
    return CompiledExpr.of(() -> path().isPresent() ? 1 : 0, parts);
  }

  /** The edges of the path that makes it true, or none. */
  List<CutEvaluator.PathEdge> explain() {
    IntList path = path().orElse(IntList.of(0));
    Map<IntList, CutEvaluator.PathEdge> edges = new LinkedHashMap<>();
    IntStream.range(1, path.size()).forEach(at -> edges.put(path.subList(at - 1, at + 1), null));
    EdgeVisitor note =
        (tail, head, generator, names) -> {
          if (edges.containsKey(IntList.of(tail, head))) {
            edges.putIfAbsent(
                IntList.of(tail, head),
                new CutEvaluator.PathEdge(
                    nodes.node(tail),
                    nodes.node(head),
                    generator,
                    names.stream().map(CutEvaluator::describe).toList()));
          }
        };
    visitHinted(note);
    if (edges.containsValue(null)) {
      visitAll(note);
    }
    return List.copyOf(edges.values());
  }

  private Optional<IntList> path() {
    if (hinted == null || !hasOwnEdges) {
      hinted = collect(this::visitHinted);
      all = null;
    }
    return pathIn(hinted)
        .or(
            () -> {
              all = all == null ? collect(this::visitAll) : all;
              return pathIn(all);
            });
  }

  private EdgeSet collect(Consumer<EdgeVisitor> source) {
    EdgeSet edges = new EdgeSet(compiler.meter());
    edgeCount = 0;
    source.accept(
        (tail, head, _, _) -> {
          // This package knows of no limit but the meter's.
          if (++edgeCount > MOST_EDGES) {
            compiler.meter().allowOnly(0);
          }
          edges.add(tail, head);
        });
    return edges;
  }

  private Optional<IntList> pathIn(EdgeSet edges) {
    return graph
        .ends()
        .map(row -> nodesOf(row, ends))
        .map(it -> edges.path(it[0], it[1]))
        .orElseGet(edges::cycle);
  }

  private int[] nodesOf(Tabular.Row row, List<CompiledExpr> columns) {
    long[] values = new long[columns.size()];
    boolean[] areText = new boolean[values.length];
    for (int at = 0; at < values.length; at++) {
      values[at] = columns.get(at).value();
      areText[at] = columns.get(at).isText();
    }
    Tabular.NodeExpr tail = row.nodes().getFirst();
    return new int[] {
      nodes.of(tail, values, areText, 0),
      nodes.of(row.nodes().getLast(), values, areText, tail.values().size())
    };
  }

  private void visitAll(EdgeVisitor visitor) {
    graph.generators().forEach(generator -> loops(generator, List.of(), visitor).value());
  }

  /** The hints for one edge are neighbours, in the order in which its generator binds the names. */
  private void visitHinted(EdgeVisitor visitor) {
    List<Binding> hints = hasOwnEdges ? compiler.hints() : List.of();
    for (Expr.Aggregate generator : graph.generators()) {
      Expr.Domain first = generator.clauses().getFirst().domain();
      int width = generator.clauses().stream().mapToInt(it -> it.domain().names().size()).sum();
      for (int at = 0; at + width <= hints.size(); at++) {
        if (hints.get(at).domain().equals(first.span())
            && hints.get(at).name().equals(first.names().getFirst())) {
          compiler.meter().charge(compiler.run().events() / EVENTS_PER_STEP);
          loops(generator, hints.subList(at, at + width), visitor).value();
        }
      }
    }
  }

  /**
   * With hints, it stops at the first edge. Loops remember what they have done, so each evaluation
   * needs its own.
   */
  private CompiledExpr loops(Expr.Aggregate generator, List<Binding> hints, EdgeVisitor visitor) {
    compiler.meter().charge(STEPS_PER_GENERATOR);
    var loops = new AggregateCompiler(compiler.trying(hints), generator.clauses());
    Tabular.Row row = (Tabular.Row) generator.body();
    List<CompiledExpr> columns = row.parts().stream().map(loops::compile).toList();
    return loops.loops(
        Expr.Fold.ANY,
        CompiledExpr.of(
            () -> {
              int[] edge = nodesOf(row, columns);
              visitor.visit(edge[0], edge[1], generator, loops.names);
              return hints.isEmpty() ? 0 : 1;
            },
            columns));
  }
}
