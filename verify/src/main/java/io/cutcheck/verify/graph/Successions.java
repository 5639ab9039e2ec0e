package io.cutcheck.verify.graph;

import io.cutcheck.query.meter.Meter;
import io.cutcheck.verify.limits.CheckerLimitReached;
import io.cutcheck.verify.limits.CheckerLimits;
import io.cutcheck.verify.order.PastSweep;
import io.cutcheck.verify.run.Run;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.BitSet;
import java.util.function.IntConsumer;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/**
 * The pairs of edges of which one leaves the node that the other enters, and which may share a cut.
 * Each pair is met when its younger edge is born, and is left out only if the older one has died in
 * that event's past.
 */
final class Successions {
  final IntArrayList firsts = new IntArrayList();
  final IntArrayList seconds = new IntArrayList();

  private final TimedEdges edges;
  private final Run run;
  private final Meter meter;
  private final PastSweep sweep;

  /**
   * By side of a node, 2n for leaving and 2n + 1 for entering, the edges born so far. There are
   * three numbers for each process on which some die: the process, the last of those deaths, and
   * its entry.
   */
  private final IntArrayList[] sides;

  /**
   * An edge has an entry for each side, 2e and 2e + 1. By entry, the next that dies no later, or
   * -1.
   */
  private final int[] sooner;

  /** Among the edges that pass the test. */
  Successions(TimedEdges edges, IntPredicate counts, CheckScope scope) {
    this.edges = edges;
    this.run = scope.run();
    this.meter = scope.meter();
    BitSet deadly = new BitSet();
    edges.deaths.forEach(death -> deadly.set(processOf(death) + 1));
    this.sweep = new PastSweep(scope.order(), scope.meter(), process -> deadly.get(process + 1));
    this.sides = new IntArrayList[2 * edges.nodes.count()];
    this.sooner = new int[2 * edges.count()];
    Chains bornAt = new Chains(run.events() + 1, edges.count());
    IntStream.range(0, edges.count())
        .filter(counts)
        .forEach(edge -> bornAt.add(edges.births.getInt(edge) + 1, edge));
    IntPredicate bear =
        event -> {
          for (int edge = bornAt.first(event + 1); edge != Chains.END; edge = bornAt.after(edge)) {
            add(edge);
          }
          return false;
        };
    bear.test(TimedEdges.NEVER);
    sweep.anyEvent(bear);
  }

  /** A loop follows itself. */
  private void add(int edge) {
    int tail = edges.tails.getInt(edge);
    int head = edges.heads.getInt(edge);
    insert(side(2 * tail), 2 * edge);
    forEachAlive(side(2 * head), other -> pair(edge, other));
    forEachAlive(side(2 * tail + 1), other -> pair(other, edge));
    insert(side(2 * head + 1), 2 * edge + 1);
  }

  private IntArrayList side(int number) {
    if (sides[number] == null) {
      sides[number] = new IntArrayList(3);
    }
    return sides[number];
  }

  private void insert(IntArrayList side, int entry) {
    int death = deathOf(entry);
    int process = processOf(death);
    int[] groups = side.elements();
    int at = 0;
    while (at < side.size() && groups[at] != process) {
      at += 3;
    }
    long steps = 4 + at / 12;
    if (at == side.size()) {
      side.addElements(at, new int[] {process, death, entry});
      sooner[entry] = -1;
    } else if (death >= groups[at + 1]) {
      sooner[entry] = groups[at + 2];
      groups[at + 1] = death;
      groups[at + 2] = entry;
    } else {
      int later = groups[at + 2];
      for (; sooner[later] >= 0 && deathOf(sooner[later]) > death; steps++) {
        later = sooner[later];
      }
      sooner[entry] = sooner[later];
      sooner[later] = entry;
    }
    meter.charge(steps);
  }

  private void forEachAlive(IntArrayList side, IntConsumer action) {
    meter.charge(side.size() / 6);
    int[] groups = side.elements();
    for (int at = 0, end = side.size(); at < end; at += 3) {
      int entry = isAlive(groups[at], groups[at + 1]) ? groups[at + 2] : -1;
      for (; entry >= 0 && isAlive(groups[at], deathOf(entry)); entry = sooner[entry]) {
        action.accept(entry / 2);
      }
    }
  }

  private int deathOf(int entry) {
    return edges.deaths.getInt(entry / 2);
  }

  private int processOf(int death) {
    return death == TimedEdges.NEVER ? TimedEdges.NEVER : run.processOf(death);
  }

  private boolean isAlive(int process, int death) {
    return death == TimedEdges.NEVER || !sweep.has(process, death);
  }

  private void pair(int first, int second) {
    meter.charge(4);
    if (firsts.size() == CheckerLimits.MOST_SUCCESSIONS) {
      throw new CheckerLimitReached(
          "too many of the graph's edges can be there together for the checker");
    }
    firsts.add(first);
    seconds.add(second);
  }
}
