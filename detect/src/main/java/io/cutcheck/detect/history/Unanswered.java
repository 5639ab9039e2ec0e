package io.cutcheck.detect.history;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * A key's operations that have no answer and change something, in <em>groups</em> that do the same.
 * A group's members are used in the order of their calls, so only their number matters. Each use is
 * a node of a tree, whose path from the root is all that an order has used.
 */
final class Unanswered {
  static final int ROOT = 0;

  /** In the order in which their first members are called. */
  private final int[][] groups;

  private final int[] used;
  private final int[] from;
  private final BitSet unspent = new BitSet();

  // By node.
  private final IntArrayList parents = IntArrayList.of(ROOT);
  private final IntArrayList groupOfNode = IntArrayList.of(0);
  private final IntArrayList countOfNode = IntArrayList.of(0);
  private final IntArrayList depths = IntArrayList.of(0);

  private final IntArrayList path = IntArrayList.of(ROOT);

  Unanswered(KeyHistory history, Machine machine) {
    Map<Object, IntArrayList> alike = new LinkedHashMap<>();
    IntStream.range(history.answered(), history.rows().length)
        .filter(it -> !machine.onlyLooks(it))
        .boxed()
        .sorted(Comparator.comparingInt(it -> history.from()[it]))
        .forEach(
            it -> {
              // Only then does an earlier call require no more than a later one.
              boolean isPlain = history.from()[it] == history.to()[it];
              alike
                  .computeIfAbsent(isPlain ? machine.effectOf(it) : it, _ -> new IntArrayList())
                  .add((int) it);
            });
    this.groups = alike.values().stream().map(IntArrayList::toIntArray).toArray(int[][]::new);
    this.used = new int[groups.length];
    this.from = history.from();
    unspent.set(0, groups.length);
  }

  /**
   * The first group from this one on that is not used up, unless it is called after the due
   * operation; or -1.
   */
  int groupFrom(int start, int due) {
    int group = unspent.nextSetBit(start);
    return group >= 0 && from[groups[group][0]] <= due ? group : -1;
  }

  /** The first member of such a group that is not used. */
  int next(int group) {
    return groups[group][used[group]];
  }

  void use(int group) {
    if (parents.size() == OrderSearch.MOST_KEPT) {
      throw new SearchTooLarge();
    }
    parents.add(present());
    groupOfNode.add(group);
    countOfNode.add(++used[group]);
    unspent.set(group, used[group] < groups[group].length);
    depths.add(path.size());
    path.add(parents.size() - 1);
  }

  void giveBack() {
    int group = groupOfNode.getInt(path.popInt());
    used[group]--;
    unspent.set(group);
  }

  int present() {
    return path.topInt();
  }

  /** Positive if all that a node has used is used now, and else negative. Its size is the work. */
  int covers(int node) {
    int steps = 1;
    for (int at = node; !isOnPath(at); at = parents.getInt(at), steps++) {
      if (countOfNode.getInt(at) > used[groupOfNode.getInt(at)]) {
        return -steps;
      }
    }
    return steps;
  }

  private boolean isOnPath(int node) {
    return depths.getInt(node) < path.size() && path.getInt(depths.getInt(node)) == node;
  }
}
