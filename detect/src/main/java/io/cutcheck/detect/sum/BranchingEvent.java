package io.cutcheck.detect.sum;

import io.cutcheck.detect.order.Edges;
import io.cutcheck.detect.order.EventOrder;
import io.cutcheck.trace.Events;
import it.unimi.dsi.fastutil.ints.Int2DoubleOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.List;
import java.util.function.IntToDoubleFunction;
import java.util.stream.IntStream;

/**
 * Chooses the event on which to split a box whose cuts surround a target. Those cuts disagree on
 * many events, but most of them trade nothing. The best one is held by about half of the blend, and
 * lies in the middle of a chain of disputed events that change the sums much: deciding it either
 * way then decides many of them.
 */
final class BranchingEvent {
  private final EventOrder order;
  private final IntArrayList disputed = new IntArrayList();
  private final Int2DoubleOpenHashMap shareOf = new Int2DoubleOpenHashMap();

  /** The blend has each of these cuts with its share. */
  BranchingEvent(EventOrder order, List<int[]> cuts, double[] shares) {
    this.order = order;
    int[] blend = IntStream.range(0, shares.length).filter(cut -> shares[cut] > 0).toArray();
    for (int process = 0; process < order.events().processCount(); process++) {
      int low = Integer.MAX_VALUE;
      int high = 0;
      for (int cut : blend) {
        low = Math.min(low, cuts.get(cut)[process]);
        high = Math.max(high, cuts.get(cut)[process]);
      }
      for (int state = low + 1; state <= high; state++) {
        double share = 0;
        for (int cut : blend) {
          share += cuts.get(cut)[process] >= state ? shares[cut] : 0;
        }
        disputed.add(order.events().event(process, state));
        shareOf.put(disputed.topInt(), share);
      }
    }
    int[] ranks = order.ranks();
    disputed.sort((a, b) -> Integer.compare(ranks[a], ranks[b]));
  }

  int disputedCount() {
    return disputed.size();
  }

  /** The function says how much an event changes the sums. Returns -1 if none is disputed. */
  int choose(IntToDoubleFunction effect) {
    Int2DoubleOpenHashMap below = heaviestChains(effect, order.needs(), -1);
    Int2DoubleOpenHashMap above = heaviestChains(effect, order.neededBy(), 1);
    int best = -1;
    double most = -1;
    for (int event : disputed) {
      double share = shareOf.get(event);
      double score = share * (1 - share) * below.get(event) * above.get(event);
      if (score > most) {
        most = score;
        best = event;
      }
    }
    return best;
  }

  /** For each disputed event, the effect of the heaviest chain of them that leads away from it. */
  private Int2DoubleOpenHashMap heaviestChains(IntToDoubleFunction effect, Edges edges, int step) {
    Int2DoubleOpenHashMap chains = new Int2DoubleOpenHashMap(disputed.size());
    Events events = order.events();
    for (int i = 0; i < disputed.size(); i++) {
      int event = disputed.getInt(step < 0 ? i : disputed.size() - 1 - i);
      boolean hasNeighbour =
          chains.containsKey(event + step)
              && events.processOf(event + step) == events.processOf(event);
      double heaviest = hasNeighbour ? chains.get(event + step) : 0;
      for (int edge = edges.first(event); edge < edges.first(event + 1); edge++) {
        heaviest = Math.max(heaviest, chains.get(edges.target(edge)));
      }
      chains.put(event, heaviest + effect.applyAsDouble(event));
    }
    return chains;
  }
}
