package io.cutcheck.detect.graph;

import io.cutcheck.detect.limits.EngineLimits;
import io.cutcheck.detect.limits.TooManyRows;
import io.cutcheck.detect.order.ClockSweep;
import io.cutcheck.detect.order.EventOrder;
import io.cutcheck.query.meter.Meter;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;

/**
 * Finds the pairs of edges that meet at a node and share a consistent cut. Two edges share one
 * exactly if neither's {@code off} is in the past of an {@code on}. So one sweep of clocks does it:
 * as an edge is born, it is linked to each older neighbour whose end is not in its past.
 */
final class EdgeLinks {
  private static final int STEPS_PER_LINK = 6;

  /** The edges that some cut has, in the order of their births. */
  final IntArrayList born = new IntArrayList();

  private final EdgeList edges;
  private final ClockSweep sweep;
  private final Meter meter;
  private final IntArrayList firsts = new IntArrayList();
  private final IntArrayList seconds = new IntArrayList();

  /**
   * By side of a node, the edges so far, in a list for each process that ends them: triples of its
   * column, its newest entry, and its latest {@code off}.
   */
  private final IntArrayList[] lists;

  // An edge has the entry 2e among those that leave its tail, and 2e + 1 at its head.
  private final int[] earlier;
  private final int[] earlierAndLonger;

  EdgeLinks(EdgeList edges, int[] open, EventOrder order, Meter meter) {
    this.edges = edges;
    this.meter = meter;
    this.sweep = new ClockSweep(order, IntStream.of(open).map(edges.offs::getInt));
    this.lists = new IntArrayList[2 * edges.nodes.size()];
    this.earlier = new int[2 * edges.size()];
    this.earlierAndLonger = new int[earlier.length];
    Buckets births =
        Buckets.of(open.length, order.events().count() + 1, at -> edges.ons.getInt(open[at]) + 1);
    IntConsumer visitor =
        event -> {
          for (int place = births.start(event + 1); place < births.end(event + 1); place++) {
            add(open[births.member(place)]);
          }
        };
    visitor.accept(EdgeList.NO_EVENT);
    sweep.run(meter, visitor);
  }

  /** Its nodes are the edges, and it has an arc wherever one can follow another. */
  Digraph graph() {
    return new Digraph(
        edges.size(), firsts.size(), firsts.elements(), seconds.elements(), _ -> true);
  }

  private void add(int edge) {
    int off = edges.offs.getInt(edge);
    int column = off == EdgeList.NO_EVENT ? -1 : sweep.columnOf(off);
    if (column >= 0 && sweep.has(column, off)) {
      return;
    }
    born.add(edge);
    int tail = edges.tails.getInt(edge);
    int head = edges.heads.getInt(edge);
    enter(2 * tail, 2 * edge, column);
    forEachAlive(2 * head, other -> link(edge, other));
    forEachAlive(2 * tail + 1, other -> link(other, edge));
    enter(2 * head + 1, 2 * edge + 1, column);
  }

  private void link(int first, int second) {
    if (firsts.size() == EngineLimits.EDGE_LINKS) {
      throw new TooManyRows("too many of its edges can be there together");
    }
    meter.charge(STEPS_PER_LINK);
    firsts.add(first);
    seconds.add(second);
  }

  private int offOf(int entry) {
    return edges.offs.getInt(entry / 2);
  }

  private void enter(int side, int entry, int column) {
    if (lists[side] == null) {
      lists[side] = new IntArrayList(3);
    }
    IntArrayList triples = lists[side];
    int at = 0;
    while (at < triples.size() && triples.getInt(at) != column) {
      at += 3;
    }
    if (at == triples.size()) {
      triples.add(column);
      triples.add(-1);
      triples.add(-1);
    }
    int longer = triples.getInt(at + 1);
    earlier[entry] = longer;
    while (longer >= 0 && offOf(longer) <= offOf(entry)) {
      longer = earlierAndLonger[longer];
    }
    earlierAndLonger[entry] = longer;
    triples.set(at + 1, entry);
    triples.set(at + 2, Math.max(triples.getInt(at + 2), offOf(entry)));
    meter.charge(1 + at / 6);
  }

  private void forEachAlive(int side, IntConsumer action) {
    if (lists[side] == null) {
      return;
    }
    int[] triples = lists[side].elements();
    long steps = 1 + lists[side].size() / 6;
    for (int at = 0, end = lists[side].size(); at < end; at += 3) {
      int column = triples[at];
      int entry = column >= 0 && sweep.has(column, triples[at + 2]) ? -1 : triples[at + 1];
      for (; entry >= 0; steps++) {
        boolean isAlive = column < 0 || !sweep.has(column, offOf(entry));
        if (isAlive) {
          action.accept(entry / 2);
        }
        entry = isAlive ? earlier[entry] : earlierAndLonger[entry];
      }
    }
    meter.charge(steps);
  }
}
