package io.cutcheck.verify.witness;

import io.cutcheck.query.meter.Meter;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.Optional;

/** A directed graph on numbered nodes. A path is given as its nodes, both ends included. */
public final class EdgeSet {
  private static final int STEPS_PER_EDGE = 12;

  private final Int2ObjectMap<IntList> heads = new Int2ObjectLinkedOpenHashMap<>();
  private final Meter meter;

  public EdgeSet(Meter meter) {
    this.meter = meter;
  }

  public void add(int tail, int head) {
    meter.charge(STEPS_PER_EDGE);
    heads.computeIfAbsent(tail, _ -> new IntArrayList(2)).add(head);
  }

  private IntList headsOf(int node) {
    IntList found = heads.getOrDefault(node, IntList.of());
    meter.charge(STEPS_PER_EDGE * (1L + found.size()));
    return found;
  }

  /** A shortest path of one or more edges. */
  Optional<IntList> path(int from, int to) {
    Int2IntOpenHashMap previous = new Int2IntOpenHashMap();
    IntArrayList queue = IntArrayList.of(from);
    for (int at = 0; at < queue.size(); at++) {
      for (int head : headsOf(queue.getInt(at))) {
        if (head == to) {
          IntArrayList path = IntArrayList.of(to, queue.getInt(at));
          while (path.topInt() != from) {
            path.add(previous.get(path.topInt()));
          }
          IntArrays.reverse(path.elements(), 0, path.size());
          return Optional.of(path);
        } else if (!previous.containsKey(head)) {
          previous.put(head, queue.getInt(at));
          queue.add(head);
        }
      }
    }
    return Optional.empty();
  }

  /** Searches depth first, until an edge leads back to a node on the way. */
  public Optional<IntList> cycle() {
    IntSet entered = new IntOpenHashSet();
    IntSet left = new IntOpenHashSet();
    // A complement stands for leaving that node.
    IntArrayList work = new IntArrayList(heads.keySet());
    while (!work.isEmpty()) {
      int node = work.popInt();
      if (node < 0) {
        left.add(~node);
      } else if (entered.add(node)) {
        work.push(~node);
        work.addAll(headsOf(node));
      } else if (!left.contains(node)) {
        return path(node, node);
      }
    }
    return Optional.empty();
  }
}
