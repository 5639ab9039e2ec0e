package io.cutcheck.detect.graph;

import io.cutcheck.detect.join.algebra.StringCodes;
import io.cutcheck.detect.join.scan.RowCursor;
import io.cutcheck.query.Expr;
import io.cutcheck.query.GraphNode;
import io.cutcheck.query.Tabular;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.IntUnaryOperator;

/** Numbers nodes, or registers' keys, from 0. An integer and its decimal text are one node. */
final class NodeTable {
  private static final int NONE = -1;

  /** What the first value of a tuple extends. */
  private static final int EMPTY_TUPLE = -2;

  private final StringCodes codes;
  private final Map<String, Integer> byText = new HashMap<>();
  private final Long2IntOpenHashMap byCode = new Long2IntOpenHashMap();
  private final Long2IntOpenHashMap byInteger = new Long2IntOpenHashMap();
  private final Long2IntOpenHashMap tuples = new Long2IntOpenHashMap();

  // By node: the text of a single value; or the shorter tuple that it extends, and by which value.
  private final List<String> texts = new ArrayList<>();
  private final IntArrayList prefixes = new IntArrayList();
  private final IntArrayList lasts = new IntArrayList();

  NodeTable(StringCodes codes) {
    this.codes = codes;
  }

  StringCodes codes() {
    return codes;
  }

  int size() {
    return texts.size();
  }

  /** A node that no value names. */
  int fresh() {
    return add(null, NONE, NONE);
  }

  private int add(String text, int prefix, int last) {
    texts.add(text);
    prefixes.add(prefix);
    lasts.add(last);
    return texts.size() - 1;
  }

  /** The node in a row's columns, from this one on. */
  int of(Tabular.NodeExpr shape, RowCursor row, int firstColumn) {
    return combine(shape, at -> single(row.value(firstColumn + at), row.isText(firstColumn + at)));
  }

  /** The node with these values, each a {@code Long} or a {@code String}. */
  int of(Tabular.NodeExpr shape, Function<Expr, Object> values) {
    return combine(shape, at -> single(values.apply(shape.values().get(at)).toString()));
  }

  private int combine(Tabular.NodeExpr shape, IntUnaryOperator singles) {
    if (!shape.isTuple()) {
      return singles.applyAsInt(0);
    }
    int node = EMPTY_TUPLE;
    for (int at = 0; at < shape.values().size(); at++) {
      int prefix = node;
      int last = singles.applyAsInt(at);
      node =
          tuples.computeIfAbsent(
              (long) prefix << Integer.SIZE | last, _ -> add(null, prefix, last));
    }
    return node;
  }

  private int single(long value, boolean isText) {
    Long2IntOpenHashMap known = isText ? byCode : byInteger;
    int node = known.getOrDefault(value, NONE);
    if (node == NONE) {
      node = single(isText ? codes.textOf(value) : Long.toString(value));
      known.put(value, node);
    }
    return node;
  }

  private int single(String text) {
    return byText.computeIfAbsent(text, _ -> add(text, NONE, NONE));
  }

  GraphNode describe(int node) {
    if (texts.get(node) != null) {
      return new GraphNode(List.of(texts.get(node)), false);
    }
    List<String> parts = new ArrayList<>();
    for (int at = node; at != EMPTY_TUPLE; at = prefixes.getInt(at)) {
      parts.addFirst(texts.get(lasts.getInt(at)));
    }
    return new GraphNode(parts, true);
  }
}
