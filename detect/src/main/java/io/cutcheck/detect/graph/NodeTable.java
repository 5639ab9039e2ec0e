package io.cutcheck.detect.graph;

import io.cutcheck.detect.join.algebra.StringCodes;
import io.cutcheck.detect.join.scan.RowCursor;
import io.cutcheck.detect.loops.EventScan;
import io.cutcheck.query.Expr;
import io.cutcheck.query.GraphNode;
import io.cutcheck.query.Tabular;
import io.cutcheck.trace.HybridTable;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.math.BigInteger;
import java.util.List;
import java.util.function.IntFunction;
import java.util.function.IntUnaryOperator;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Numbers nodes, or registers' keys, from 0. An integer and its decimal text are one node. */
final class NodeTable {
  private static final int NONE = HybridTable.ABSENT;
  private static final Pattern DECIMAL = Pattern.compile("0|-?[1-9][0-9]{0,18}");

  private final StringCodes codes;
  private final HybridTable byCode = new HybridTable();
  private final HybridTable byInteger = new HybridTable();
  private final HybridTable tuples = new HybridTable();

  /**
   * By node, its key in one of the maps. A tuple's is two nodes: all but its last value, or {@link
   * #NONE}; and that value.
   */
  private final LongArrayList contents = new LongArrayList();

  NodeTable(StringCodes codes) {
    this.codes = codes;
  }

  StringCodes codes() {
    return codes;
  }

  int size() {
    return contents.size();
  }

  /** The first of so many nodes that no value names. */
  int fresh(int count) {
    contents.addElements(size(), new long[count]);
    return size() - count;
  }

  /** The node in a row's columns, from this one on. */
  int of(Tabular.NodeExpr shape, RowCursor row, int first) {
    return shape.isTuple() ? combine(shape, at -> single(row, first + at)) : single(row, first);
  }

  /** The node of each of these rows. */
  void of(Tabular.NodeExpr shape, EventScan.Rows rows, int first, int[] into) {
    for (int part = first; part < first + shape.values().size(); part++) {
      long[] values = rows.values[part];
      boolean isText = rows.areText[part];
      boolean extending = part > first || shape.isTuple() && shape.values().size() == 1;
      for (int row = 0; row < rows.count; row++) {
        int node = single(values[row], isText);
        into[row] = extending ? extended(part > first ? into[row] : NONE, node) : node;
      }
    }
  }

  private int single(RowCursor row, int column) {
    return single(row.value(column), row.isText(column));
  }

  private int single(long value, boolean isText) {
    return isText ? text(value) : intern(byInteger, value);
  }

  /** The node with these values, each a {@code Long} or a {@code String}. */
  int of(Tabular.NodeExpr shape, IntFunction<Object> values) {
    return combine(
        shape,
        at -> {
          Object value = values.apply(at);
          return value instanceof Long integer
              ? intern(byInteger, integer)
              : text(codes.codeOf((String) value));
        });
  }

  int ofLiterals(Tabular.NodeExpr literals) {
    return of(
        literals,
        at ->
            literals.values().get(at) instanceof Expr.StringLiteral text
                ? text.value()
                : (Object) ((Expr.IntegerLiteral) literals.values().get(at)).value());
  }

  private int combine(Tabular.NodeExpr shape, IntUnaryOperator singles) {
    int node = singles.applyAsInt(0);
    int length = shape.values().size();
    for (int at = 1; at < length; at++) {
      node = extended(node, singles.applyAsInt(at));
    }
    return shape.isTuple() && length == 1 ? extended(NONE, node) : node;
  }

  private int extended(int prefix, int last) {
    return intern(tuples, (long) prefix << Integer.SIZE | last);
  }

  private int intern(HybridTable known, long content) {
    int node = known.intern(content, size());
    if (node == size()) {
      contents.add(content);
    }
    return node;
  }

  private int text(long code) {
    int node = byCode.get(code);
    if (node == NONE) {
      String text = codes.textOf(code);
      boolean isInteger =
          DECIMAL.matcher(text).matches() && new BigInteger(text).bitLength() < Long.SIZE;
      node = isInteger ? intern(byInteger, Long.parseLong(text)) : intern(byCode, code);
      byCode.intern(code, node);
    }
    return node;
  }

  GraphNode describe(int node) {
    long content = contents.getLong(node);
    if (tuples.get(content) != node) {
      return new GraphNode(
          List.of(byInteger.get(content) == node ? Long.toString(content) : codes.textOf(content)),
          false);
    }
    return new GraphNode(
        Stream.of((int) (content >> Integer.SIZE), (int) content)
            .filter(part -> part != NONE)
            .flatMap(part -> describe(part).texts().stream())
            .toList(),
        true);
  }
}
