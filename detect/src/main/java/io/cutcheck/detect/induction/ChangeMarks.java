package io.cutcheck.detect.induction;

import io.cutcheck.detect.search.program.NodeOperator;
import io.cutcheck.detect.search.program.ProgramNodes;
import io.cutcheck.query.meter.Meter;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.longs.LongArrayList;

/**
 * Marks the nodes that one event can change, from its cells upwards, whatever the other processes
 * have done. A cell that moves from u to v can move a maximum, a minimum or a conditional only
 * between those two values, so of a {@link Watermark}'s comparisons only those are marked.
 *
 * <p>The marked addends of a sum form a list of <em>links</em>, so its change is found without a
 * look at the others.
 */
final class ChangeMarks {
  /** Ends a list of links. */
  static final int END = -1;

  private static final int WORK_PER_MARK = 8;
  private static final int LEAST_USES_SORTED = 4;

  private final CellGraph graph;
  private final ProgramNodes nodes;
  private final Meter meter;
  private final Int2ObjectMap<Watermark> watermarks = new Int2ObjectOpenHashMap<>();
  private final NodeSet marked;
  private final IntArrayList roots = new IntArrayList();

  // By a marked node's place. If its value changes, it lies between these before and after.
  private final LongArrayList lows = new LongArrayList();
  private final LongArrayList highs = new LongArrayList();
  private final IntArrayList firstLinks = new IntArrayList();

  // By link.
  private final IntArrayList addends = new IntArrayList();
  private final IntArrayList uses = new IntArrayList();
  private final IntArrayList nextLinks = new IntArrayList();

  ChangeMarks(CellGraph graph, Meter meter) {
    this.graph = graph;
    this.nodes = graph.nodes;
    this.meter = meter;
    this.marked = new NodeSet(nodes.count());
  }

  void clear() {
    marked.clear();
    roots.clear();
    lows.clear();
    highs.clear();
    firstLinks.clear();
    addends.clear();
    uses.clear();
    nextLinks.clear();
  }

  /** Marks a cell that has just made a step, and all that depends on that. */
  void markCell(int cell) {
    long from = graph.cell(cell).value(graph.step(cell) - 1);
    long to = graph.cell(cell).value(graph.step(cell));
    mark(cell, Math.min(from, to), Math.max(from, to));
  }

  boolean isMarked(int node) {
    return marked.placeOf(node) != NodeSet.ABSENT;
  }

  /** The marked nodes that have no users. */
  IntList roots() {
    return roots;
  }

  /** For a marked sum. */
  int firstLink(int sum) {
    return firstLinks.getInt(marked.placeOf(sum));
  }

  int nextLink(int link) {
    return nextLinks.getInt(link);
  }

  int addend(int link) {
    return addends.getInt(link);
  }

  long factor(int link) {
    return nodes.useFactor(uses.getInt(link));
  }

  private void mark(int node, long low, long high) {
    meter.charge(WORK_PER_MARK);
    int place = marked.placeOf(node);
    boolean isNew = place == NodeSet.ABSENT;
    if (isNew) {
      place = marked.add(node);
      lows.add(low);
      highs.add(high);
      firstLinks.add(END);
    } else if (low >= lows.getLong(place) && high <= highs.getLong(place)) {
      return;
    } else {
      lows.set(place, Math.min(low, lows.getLong(place)));
      highs.set(place, Math.max(high, highs.getLong(place)));
    }
    markUsers(node, isNew, lows.getLong(place), highs.getLong(place));
  }

  private void markUsers(int node, boolean isNew, long low, long high) {
    int first = nodes.firstUse(node);
    int end = nodes.firstUse(node + 1);
    if (first == end && isNew) {
      roots.add(node);
    } else if (end - first < LEAST_USES_SORTED) {
      for (int use = first; use < end; use++) {
        markUser(node, use, isNew, low, high);
      }
    } else {
      Watermark watermark = watermarks.computeIfAbsent(node, _ -> new Watermark(graph, node));
      watermark.otherUses.forEach(use -> markUser(node, use, isNew, low, high));
      watermark.forEachComparison(low, high, comparison -> mark(comparison, 0, 1));
    }
  }

  private void markUser(int node, int use, boolean isNew, long low, long high) {
    int user = nodes.user(use);
    boolean picks =
        switch (nodes.op(user)) {
          case GREATEST, LEAST -> true;
          case CHOICE -> nodes.operand(user, 0) != node;
          default -> false;
        };
    mark(user, picks ? low : Long.MIN_VALUE, picks ? high : Long.MAX_VALUE);
    if (isNew && nodes.op(user) == NodeOperator.SUM) {
      addends.add(node);
      uses.add(use);
      nextLinks.add(firstLinks.set(marked.placeOf(user), addends.size() - 1));
    }
  }
}
