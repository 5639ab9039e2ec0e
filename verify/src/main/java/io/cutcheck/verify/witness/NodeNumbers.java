package io.cutcheck.verify.witness;

import io.cutcheck.query.GraphNode;
import io.cutcheck.query.Tabular;
import io.cutcheck.trace.HybridTable;
import io.cutcheck.verify.run.Run;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.List;

/**
 * Numbers nodes from 0. Equal nodes, and only they, have one number; an integer is its decimal
 * text.
 */
public final class NodeNumbers {
  private static final int ABSENT = HybridTable.ABSENT;
  private static final int MOST_DIGITS = 20;

  private final Run run;
  private final HybridTable ofCode = new HybridTable();
  private final HybridTable ofInteger = new HybridTable();

  /**
   * A tuple is a pair of numbers: that of the shorter tuple, or {@link #ABSENT}, and of a value.
   */
  private final HybridTable ofPair = new HybridTable();

  /** By number, what one of the maps has it under. */
  private final LongArrayList keys = new LongArrayList();

  public NodeNumbers(Run run) {
    this.run = run;
  }

  /** The node whose values start at this place of a row. */
  public int of(Tabular.NodeExpr shape, long[] values, boolean[] areText, int start) {
    if (!shape.isTuple()) {
      return single(values[start], areText[start]);
    }
    // From the back, where a tuple tends to have a tag that many share.
    int rest = ABSENT;
    for (int at = start + shape.values().size() - 1; at >= start; at--) {
      rest = prepend(single(values[at], areText[at]), rest);
    }
    return rest;
  }

  public int of(GraphNode node) {
    int rest = ABSENT;
    for (String text : node.texts().reversed()) {
      int value = single(run.code(text), true);
      rest = node.isTuple() ? prepend(value, rest) : value;
    }
    return rest;
  }

  private int prepend(int value, int rest) {
    return numberIn(ofPair, (long) rest << Integer.SIZE | value);
  }

  private int single(long value, boolean isText) {
    int number = isText ? ofCode.get(value) : numberIn(ofInteger, value);
    if (number == ABSENT) {
      String text = run.text(value);
      number =
          isDecimal(text) ? numberIn(ofInteger, Long.parseLong(text)) : numberIn(ofCode, value);
      ofCode.intern(value, number);
    }
    return number;
  }

  private static boolean isDecimal(String text) {
    int sign = text.startsWith("-") ? 1 : 0;
    return text.length() > sign
        && text.length() <= MOST_DIGITS
        && text.chars().skip(sign).allMatch(it -> it >= '0' && it <= '9')
        && Long.toString(new BigInteger(text).longValue()).equals(text);
  }

  private int numberIn(HybridTable numbers, long key) {
    int number = numbers.intern(key, count());
    if (number == count()) {
      keys.add(key);
    }
    return number;
  }

  /** A number that no node has. It is the next after all so far. */
  public int spare() {
    keys.add(0);
    return count() - 1;
  }

  public GraphNode node(int number) {
    long key = keys.getLong(number);
    if (ofPair.get(key) != number) {
      return new GraphNode(
          List.of(ofInteger.get(key) == number ? Long.toString(key) : run.text(key)), false);
    }
    List<String> texts = new ArrayList<>();
    for (int rest = number; rest != ABSENT; rest = (int) (keys.getLong(rest) >> Integer.SIZE)) {
      texts.addAll(node((int) keys.getLong(rest)).texts());
    }
    return new GraphNode(texts, true);
  }

  public int count() {
    return keys.size();
  }
}
