package io.cutcheck.detect.closure;

import io.cutcheck.detect.order.Edges;
import io.cutcheck.detect.order.EventOrder;
import io.cutcheck.detect.order.RankedBitSet;
import io.cutcheck.query.proof.Flow;
import io.cutcheck.trace.Events;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.stream.IntStream;

/**
 * A {@link FlowNetwork} with a node for each change of a sum, rather than for each message. It
 * suits one counter that follows another, where each rise is paid for by a fall that is one or two
 * messages back.
 *
 * <p>The nodes are the events that weigh anything, and the <em>relays</em>: events that pass news
 * of a fall on to a process where the sum rises. A message is an arc from the first node at or
 * after its receipt to the last node at or before its send. Longer paths may be missing, so the
 * network may allow more cuts than the order does: its flow bounds the sum, but its heaviest cut
 * need not be a witness. Cost: three passes over the messages within two steps of a rise.
 */
final class SparseNetwork {
  final FlowNetwork network;

  private final EventBox box;
  private final Events events;
  private final Edges needs;
  private final boolean[] rises;
  private final boolean[] falls;

  // For each arc between two processes: the event of its tail, its edge, and its number.
  private final IntArrayList tails = new IntArrayList();
  private final IntArrayList edges = new IntArrayList();
  private int[] arcs;

  /** The order must have no groups. */
  SparseNetwork(EventOrder order, long[] weightOfEvent) {
    box = EventBox.of(order);
    events = order.events();
    needs = order.needs();
    rises = new boolean[box.processCount()];
    falls = new boolean[box.processCount()];
    RankedBitSet nodes = new RankedBitSet(events.count());
    RankedBitSet falling = new RankedBitSet(events.count());
    for (int process = 0; process < rises.length; process++) {
      markChanges(process, weightOfEvent, nodes, falling);
    }
    int[] listeners = IntStream.range(0, rises.length).filter(p -> rises[p] || !falls[p]).toArray();
    RankedBitSet sendsToRises = sendsToRises();
    RankedBitSet.Numbering fallOf = falling.numbering();
    for (int process : listeners) {
      markRelays(process, sendsToRises, fallOf, nodes);
    }
    RankedBitSet.Numbering nodeOf = nodes.numbering();
    for (int process : listeners) {
      addMessages(process, nodes, nodeOf);
    }
    network = link(nodes, nodeOf, weightOfEvent);
  }

  /** The network's flow, on the messages that its arcs stand for. */
  Flow flow() {
    int[] used = IntStream.range(0, arcs.length).filter(i -> network.flow[arcs[i]] > 0).toArray();
    Flow flow = new Flow(new int[used.length], new int[used.length], new long[used.length]);
    for (int i = 0; i < used.length; i++) {
      flow.from()[i] = needs.source(edges.getInt(used[i]), tails.getInt(used[i]));
      flow.to()[i] = needs.target(edges.getInt(used[i]));
      flow.amounts()[i] = network.flow[arcs[used[i]]];
    }
    return flow;
  }

  private void markChanges(int process, long[] weights, RankedBitSet all, RankedBitSet falling) {
    for (int event = box.from(process), end = box.to(process); event < end; event++) {
      if (weights[event] > 0) {
        rises[process] = true;
        all.add(event);
      } else if (weights[event] < 0) {
        falls[process] = true;
        all.add(event);
        falling.add(event);
      }
    }
  }

  private RankedBitSet sendsToRises() {
    RankedBitSet sends = new RankedBitSet(events.count());
    for (int process = 0; process < rises.length; process++) {
      int end = rises[process] ? needs.first(box.to(process)) : 0;
      for (int edge = needs.first(box.from(process)); edge < end; edge++) {
        sends.add(needs.target(edge));
      }
    }
    return sends;
  }

  private void markRelays(
      int process, RankedBitSet sends, RankedBitSet.Numbering fallOf, RankedBitSet nodes) {
    int[] heard = lastBeforeEachProcess(fallOf);
    int edge = needs.first(box.from(process));
    int end = box.to(process);
    for (int send = sends.next(box.from(process)); send < end; send = sends.next(send + 1)) {
      for (; edge < needs.first(send + 1); edge++) {
        int sender = events.processOf(needs.target(edge));
        int fall = fallOf.floor(needs.target(edge));
        if (fall > heard[sender]) {
          heard[sender] = fall;
          nodes.add(send);
        }
      }
    }
  }

  /** Of each sender's messages between two nodes, only the one with the latest news is an arc. */
  private void addMessages(int process, RankedBitSet nodes, RankedBitSet.Numbering nodeOf) {
    int[] heard = lastBeforeEachProcess(nodeOf);
    int[] latestArc = new int[heard.length];
    Arrays.fill(latestArc, -1);
    int edge = needs.first(box.from(process));
    int end = box.to(process);
    for (int event = nodes.next(box.from(process)); event < end; event = nodes.next(event + 1)) {
      for (int firstArc = edges.size(); edge < needs.first(event + 1); edge++) {
        int sender = events.processOf(needs.target(edge));
        int head = nodeOf.floor(needs.target(edge));
        if (head <= heard[sender] || sender == process) {
          continue;
        }
        heard[sender] = head;
        if (latestArc[sender] >= firstArc) {
          edges.set(latestArc[sender], edge);
        } else {
          latestArc[sender] = edges.size();
          edges.add(edge);
          tails.add(event);
        }
      }
    }
  }

  private int[] lastBeforeEachProcess(RankedBitSet.Numbering members) {
    int[] places = new int[box.processCount()];
    for (int process = 0; process < places.length; process++) {
      places[process] = box.from(process) == 0 ? -1 : members.floor(box.from(process) - 1);
    }
    return places;
  }

  /** Numbers the nodes by rank, and gives each an arc to the one before it on its process. */
  private FlowNetwork link(RankedBitSet nodes, RankedBitSet.Numbering nodeOf, long[] weights) {
    int[] eventOf = new int[nodeOf.count()];
    int[] rankOf = box.order().ranks();
    RankedBitSet ranks = new RankedBitSet(box.order().openCount());
    for (int node = 0; node < eventOf.length; node++) {
      eventOf[node] = nodes.next(node == 0 ? 0 : eventOf[node - 1] + 1);
      ranks.add(rankOf[eventOf[node]]);
    }
    RankedBitSet.Numbering byRank = ranks.numbering();
    int[] number = new int[eventOf.length];
    long[] weight = new long[eventOf.length];
    int[] firstOut = new int[eventOf.length + 1];
    for (int node = 0; node < eventOf.length; node++) {
      number[node] = byRank.floor(rankOf[eventOf[node]]);
      weight[number[node]] = weights[eventOf[node]];
      firstOut[number[node]] = followsAnother(node, eventOf) ? 1 : 0;
    }
    tails.forEach(tail -> firstOut[number[nodeOf.floor(tail)]]++);
    for (int node = 0; node < eventOf.length; node++) {
      firstOut[node + 1] += firstOut[node];
    }
    int[] head = new int[firstOut[eventOf.length]];
    for (int node = 0; node < eventOf.length; node++) {
      if (followsAnother(node, eventOf)) {
        head[--firstOut[number[node]]] = number[node - 1];
      }
    }
    arcs = new int[edges.size()];
    for (int i = 0; i < arcs.length; i++) {
      arcs[i] = --firstOut[number[nodeOf.floor(tails.getInt(i))]];
      head[arcs[i]] = number[nodeOf.floor(needs.target(edges.getInt(i)))];
    }
    return new FlowNetwork(eventOf.length, weight, firstOut, head);
  }

  private boolean followsAnother(int node, int[] eventOf) {
    return node > 0 && events.processOf(eventOf[node - 1]) == events.processOf(eventOf[node]);
  }
}
