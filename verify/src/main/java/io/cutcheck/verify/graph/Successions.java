package io.cutcheck.verify.graph;

import io.cutcheck.query.meter.Meter;
import io.cutcheck.verify.limits.CheckerLimitReached;
import io.cutcheck.verify.limits.CheckerLimits;
import io.cutcheck.verify.run.Run;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.List;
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

  // By node, the edges born so far.
  private final Side[] leaving;
  private final Side[] entering;

  /**
   * The edges on one side of a node, by the process on which they die, in the order of their
   * deaths.
   */
  private final class Side {
    private final IntArrayList processes = new IntArrayList(1);
    private final IntArrayList lastDeaths = new IntArrayList(1);
    private final List<IntArrayList> lists = new ArrayList<>(1);

    void add(int edge) {
      int death = edges.deaths.getInt(edge);
      int process = death == TimedEdges.NEVER ? TimedEdges.NEVER : run.processOf(death);
      int group = processes.indexOf(process);
      if (group < 0) {
        group = processes.size();
        processes.add(process);
        lastDeaths.add(death);
        lists.add(new IntArrayList(2));
      }
      IntArrayList list = lists.get(group);
      int place = list.size();
      while (place > 0 && edges.deaths.getInt(list.getInt(place - 1)) > death) {
        place--;
      }
      meter.charge(4L + group / 4 + list.size() - place);
      list.add(place, edge);
      lastDeaths.set(group, edges.deaths.getInt(list.topInt()));
    }

    void forEachAlive(IntConsumer action) {
      meter.charge(processes.size() / 2);
      for (int group = 0; group < processes.size(); group++) {
        int process = processes.getInt(group);
        if (isAlive(process, lastDeaths.getInt(group))) {
          IntArrayList list = lists.get(group);
          for (int place = list.size() - 1;
              place >= 0 && isAlive(process, edges.deaths.getInt(list.getInt(place)));
              place--) {
            action.accept(list.getInt(place));
          }
        }
      }
    }

    private boolean isAlive(int process, int death) {
      return death == TimedEdges.NEVER || !sweep.has(process, death);
    }
  }

  /** Among the edges that pass the test. */
  Successions(TimedEdges edges, IntPredicate counts, CheckScope scope) {
    this.edges = edges;
    this.run = scope.run();
    this.meter = scope.meter();
    this.sweep = new PastSweep(scope);
    this.leaving = new Side[edges.nodes.count()];
    this.entering = new Side[leaving.length];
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
    side(leaving, edges.tails.getInt(edge)).add(edge);
    side(leaving, edges.heads.getInt(edge)).forEachAlive(other -> pair(edge, other));
    side(entering, edges.tails.getInt(edge)).forEachAlive(other -> pair(other, edge));
    side(entering, edges.heads.getInt(edge)).add(edge);
  }

  private Side side(Side[] sides, int node) {
    if (sides[node] == null) {
      sides[node] = new Side();
    }
    return sides[node];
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
