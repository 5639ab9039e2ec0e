package io.cutcheck.detect.graph;

import io.cutcheck.detect.join.algebra.StringCodes;
import io.cutcheck.detect.limits.EngineLimits;
import io.cutcheck.detect.limits.TooManyRows;
import io.cutcheck.detect.loops.LoopEvaluator;
import io.cutcheck.query.Lists;
import io.cutcheck.query.Tabular;
import io.cutcheck.query.meter.Meter;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.function.ToIntFunction;

/**
 * Gives graphs their value at one cut, by listing their edges there. It is slow, and is for what no
 * faster method takes: a graph that reads outer names, or one among other conditions.
 *
 * @param listed the edges of some graphs that have their own
 */
record GraphsAtCut(StringCodes codes, Map<Tabular.Graph, EdgeList> listed, Meter meter) {
  private static final int STEPS_PER_CALL = 200;

  private record Listing(NodeTable nodes, int nodeCount, Digraph graph) {}

  /** One that takes any expression. */
  static LoopEvaluator evaluator(
      GraphContext context, Map<Tabular.Graph, EdgeList> listed, Meter meter) {
    var evaluator = new LoopEvaluator(context.order(), context.indexes(), Map.of(), meter);
    evaluator.compileGraphsBy(
        new GraphsAtCut(new StringCodes(context.trace()), listed, meter)::compile);
    return evaluator;
  }

  private LongSupplier compile(Tabular.Graph graph, LoopEvaluator outer) {
    Supplier<Listing> listing =
        listed.get(graph) instanceof EdgeList all
            ? () -> among(all, outer.cut())
            : listing(graph, outer);
    Supplier<Listing> edges = graph.hasOwnEdges() ? outer.onceAtEachCut(listing) : listing;
    List<ToIntFunction<NodeTable>> ends =
        graph.ends().map(it -> nodesOf(it, outer)).orElse(List.of());
    return () -> {
      Listing at = edges.get();
      meter.charge(STEPS_PER_CALL + 2L * at.graph.size());
      if (ends.isEmpty()) {
        return at.graph.cycle().isPresent() ? 1 : 0;
      }
      int from = ends.getFirst().applyAsInt(at.nodes);
      int to = ends.getLast().applyAsInt(at.nodes);
      return Math.max(from, to) < at.nodeCount && at.graph.path(from, to).isPresent() ? 1 : 0;
    };
  }

  private Listing among(EdgeList all, int[] cut) {
    meter.charge(2L * all.size());
    return new Listing(all.nodes, all.nodes.size(), all.where(edge -> all.isIn(edge, cut)));
  }

  private Supplier<Listing> listing(Tabular.Graph graph, LoopEvaluator outer) {
    NodeTable[] nodes = new NodeTable[1];
    var tails = new IntArrayList();
    var heads = new IntArrayList();
    List<Runnable> loops =
        Lists.map(
            graph.generators(),
            generator ->
                outer.loop(
                    generator.clauses(),
                    List.of(generator.body()),
                    inner -> {
                      var ends = nodesOf((Tabular.Row) generator.body(), inner);
                      return () -> {
                        if (tails.size() == EngineLimits.GENERATED_ROWS) {
                          throw new TooManyRows("its graph has too many edges");
                        }
                        tails.add(ends.getFirst().applyAsInt(nodes[0]));
                        heads.add(ends.getLast().applyAsInt(nodes[0]));
                      };
                    }));
    return () -> {
      nodes[0] = new NodeTable(codes);
      tails.clear();
      heads.clear();
      loops.forEach(Runnable::run);
      int count = nodes[0].size();
      return new Listing(
          nodes[0],
          count,
          new Digraph(count, tails.size(), tails.elements(), heads.elements(), _ -> true));
    };
  }

  /** Each gives the number that one of the row's nodes has in a table. */
  static List<ToIntFunction<NodeTable>> nodesOf(Tabular.Row row, LoopEvaluator scope) {
    return Lists.map(
        row.nodes(),
        node -> {
          List<Supplier<Object>> values = Lists.map(node.values(), scope::compile);
          return table -> table.of(node, at -> values.get(at).get());
        });
  }
}
