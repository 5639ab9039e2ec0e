package io.cutcheck.verify.witness;

import io.cutcheck.query.GraphNode;
import io.cutcheck.query.Tabular;
import io.cutcheck.verify.run.Run;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Numbers nodes from 0. Equal nodes, and only they, have one number; an integer is its decimal
 * text.
 */
public final class NodeNumbers {
  private final Run run;
  private final Map<GraphNode, Integer> numbers = new HashMap<>();
  private final List<GraphNode> nodes = new ArrayList<>();
  private final Long2IntOpenHashMap ofCode = new Long2IntOpenHashMap();
  private final Long2IntOpenHashMap ofInteger = new Long2IntOpenHashMap();

  public NodeNumbers(Run run) {
    this.run = run;
  }

  /** The node whose values start at this place of a row. */
  public int of(Tabular.NodeExpr shape, long[] values, boolean[] areText, int start) {
    if (!shape.isTuple()) {
      return single(values[start], areText[start]);
    }
    List<String> texts = new ArrayList<>();
    for (int at = start; at < start + shape.values().size(); at++) {
      texts.add(nodes.get(single(values[at], areText[at])).texts().getFirst());
    }
    return of(new GraphNode(texts, true));
  }

  private int single(long value, boolean isText) {
    return (isText ? ofCode : ofInteger)
        .computeIfAbsent(
            value,
            _ ->
                of(new GraphNode(List.of(isText ? run.text(value) : Long.toString(value)), false)));
  }

  public int of(GraphNode node) {
    return numbers.computeIfAbsent(
        node,
        _ -> {
          nodes.add(node);
          return nodes.size() - 1;
        });
  }

  /** A number that no node has. */
  public int spare() {
    nodes.add(null);
    return nodes.size() - 1;
  }

  public GraphNode node(int number) {
    return nodes.get(number);
  }

  public int count() {
    return nodes.size();
  }
}
