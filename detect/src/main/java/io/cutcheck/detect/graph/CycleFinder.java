package io.cutcheck.detect.graph;

import io.cutcheck.detect.limits.EngineLimits;
import io.cutcheck.detect.order.Reachability;
import io.cutcheck.query.meter.Meter;
import io.cutcheck.query.meter.OutOfSteps;
import io.cutcheck.trace.Events;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Optional;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/**
 * Finds edges that make a cycle at one consistent cut, which is NP-complete. Around a cycle all
 * nodes are in one strongly connected component of all the edges that ever exist, and all edges are
 * in one of their {@link EdgeLinks}. Those two tests take nearly linear time. A protocol that
 * avoids deadlock by a rule about neighbours, such as an order of keys or of ages, leaves no edge
 * after them.
 *
 * <p>What is left is searched depth first, from each edge over older ones, testing each pair: edges
 * share a cut if each two of them do. A failure that does not depend on the path is remembered.
 */
final class CycleFinder {
  /** Says that any cycle will do. */
  static final int ANY = -1;

  private static final int STEPS_PER_ITEM = 8;

  /** The blame of a failure that depends on the path's first edge alone. */
  private static final int FOR_GOOD = Integer.MAX_VALUE;

  private final EdgeList edges;
  private final Events events;
  private final Digraph links;
  private final int[] component;
  private final Reachability order;
  private final Meter meter;
  private final BitSet usable = new BitSet();
  private final int[] deadFrom;

  /** By node, one more than the place in the path of the edge that leaves it; or 0. */
  private final int[] placeOfNode;

  // By place in the path: the edge, its next link, and the first place that its failures depend on.
  private final IntArrayList path = new IntArrayList();
  private final IntArrayList nextLinks = new IntArrayList();
  private final IntArrayList blames = new IntArrayList();

  private CycleFinder(
      EdgeList edges, Digraph links, int[] component, GraphContext context, Meter meter) {
    this.edges = edges;
    this.links = links;
    this.component = component;
    this.meter = meter;
    this.events = context.order().events();
    this.order = context.reachability(meter);
    this.deadFrom = new int[edges.size()];
    this.placeOfNode = new int[edges.nodes.size()];
    Arrays.fill(deadFrom, -1);
  }

  /**
   * @param through the edge that the cycle must have, or {@link #ANY}
   */
  static Optional<IntList> find(EdgeList edges, int through, GraphContext context, Meter meter) {
    meter.charge((long) STEPS_PER_ITEM * (edges.size() + edges.nodes.size()));
    int[] ofNode = edges.where(_ -> true).components();
    IntPredicate isOpen =
        edge -> {
          int tail = edges.tails.getInt(edge);
          return ofNode[tail] == ofNode[edges.heads.getInt(edge)]
              && (through == ANY || ofNode[tail] == ofNode[edges.tails.getInt(through)]);
        };
    int[] open = IntStream.range(0, edges.size()).filter(isOpen).toArray();
    if (open.length == 0) {
      return Optional.empty();
    }
    // Edges that never go share the full cut, and would all be linked to each other.
    Digraph lasting =
        edges.where(edge -> isOpen.test(edge) && edges.offs.getInt(edge) == EdgeList.NO_EVENT);
    Optional<IntList> atTheEnd =
        through == ANY
            ? lasting.cycle()
            : lasting.path(edges.heads.getInt(through), edges.tails.getInt(through));
    return atTheEnd.or(
        () ->
            amongLinked(
                edges,
                new EdgeLinks(edges, open, context.order(), meter),
                through,
                context,
                meter));
  }

  private static Optional<IntList> amongLinked(
      EdgeList edges, EdgeLinks linked, int through, GraphContext context, Meter meter) {
    Digraph links = linked.graph();
    meter.charge(STEPS_PER_ITEM * links.size());
    int[] component = links.components();
    int[] sizes = new int[edges.size()];
    linked.born.forEach(edge -> sizes[component[edge]]++);
    int[] tied =
        linked
            .born
            .intStream()
            .filter(
                edge ->
                    sizes[component[edge]] > 1
                        || edges.tails.getInt(edge) == edges.heads.getInt(edge))
            .toArray();
    if (tied.length == 0) {
      return Optional.empty();
    }
    // A short search is part of the fast method, and needs no budget.
    try {
      return new CycleFinder(
              edges,
              links,
              component,
              context,
              meter.share(EngineLimits.stepsForEarlierMatch(context.order().events().count())))
          .search(tied, through);
    } catch (OutOfSteps _) {
      return context.search(
          paid -> new CycleFinder(edges, links, component, context, paid).search(tied, through));
    }
  }

  private Optional<IntList> search(int[] tied, int through) {
    for (int edge : tied) {
      usable.set(edge);
      if (through == ANY && closes(edge)) {
        return Optional.of(path);
      }
    }
    return through != ANY && closes(through) ? Optional.of(path) : Optional.empty();
  }

  private boolean closes(int root) {
    push(root);
    while (!path.isEmpty() && edges.heads.getInt(path.topInt()) != edges.tails.getInt(root)) {
      int top = path.size() - 1;
      int place = nextLinks.getInt(top);
      meter.charge(2);
      if (place == links.leaving().end(path.topInt())) {
        pop();
        continue;
      }
      nextLinks.set(top, place + 1);
      int edge = links.head(links.leaving().member(place));
      if (component[edge] == component[root] && usable.get(edge) && deadFrom[edge] != root) {
        int clash = firstClash(edge);
        if (clash < 0) {
          push(edge);
        } else if (clash > 0) {
          blames.set(top, Math.min(blames.getInt(top), clash));
        }
      }
    }
    return !path.isEmpty();
  }

  /** The first place in the path whose edge rules this one out, or -1. */
  private int firstClash(int edge) {
    for (int place = 0; place < path.size(); place++) {
      meter.charge(4);
      if (endsBefore(edge, path.getInt(place)) || endsBefore(path.getInt(place), edge)) {
        return place;
      }
    }
    int head = edges.heads.getInt(edge);
    if (head == edges.tails.getInt(edge)) {
      return 0;
    }
    return placeOfNode[head] > 1 ? placeOfNode[head] - 1 : -1;
  }

  private boolean endsBefore(int edge, int other) {
    int off = edges.offs.getInt(edge);
    int on = edges.ons.getInt(other);
    return off != EdgeList.NO_EVENT
        && on != EdgeList.NO_EVENT
        && GraphContext.isNoLater(order, events, off, on);
  }

  private void push(int edge) {
    path.push(edge);
    nextLinks.push(links.leaving().start(edge));
    blames.push(FOR_GOOD);
    placeOfNode[edges.tails.getInt(edge)] = path.size();
  }

  private void pop() {
    int root = path.getInt(0);
    int edge = path.popInt();
    int blame = blames.popInt();
    nextLinks.popInt();
    placeOfNode[edges.tails.getInt(edge)] = 0;
    if (blame >= path.size()) {
      deadFrom[edge] = root;
    } else {
      blames.push(Math.min(blames.popInt(), blame));
    }
  }
}
