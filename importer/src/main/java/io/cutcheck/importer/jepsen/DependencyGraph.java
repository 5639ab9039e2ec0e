package io.cutcheck.importer.jepsen;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.stream.IntStream;

/**
 * The graph that the suite searches for cycles, as far as it is inferred, and which of its nodes
 * lead to which. Under snapshot isolation a transaction is two nodes, its snapshot and its commit.
 *
 * <p>The nodes are sorted topologically, and each has a bit for those before it. A path stays
 * between the places of its ends, so a large graph keeps only a window of bits, and sees every path
 * between two nodes that are near enough.
 */
final class DependencyGraph {
  /** 128 MB. */
  private static final int MOST_WORDS = 1 << 24;

  private static final int LEAST_WINDOW_WORDS = 4;
  private static final int NONE = -1;

  /** A node is a place in the history, times this, plus one of the next three. */
  private static final int NODES_A_PLACE = 3;

  private static final int SNAPSHOT = 0;
  private static final int COMMIT = 1;
  private static final int MOMENT = 2;

  private final int commit;
  private final int[] firstEdge;
  private final int[] place;
  private final List<Integer> nodes = new ArrayList<>();
  private int[] targets = new int[64];
  private int[] nextEdge = new int[64];
  private int edges;
  private int window;
  private boolean hasNewPaths;
  private long[] bits = new long[0];

  /** Of the transactions that took effect. */
  DependencyGraph(List<Transaction> transactions, IsolationLevel level) {
    commit = level.strength() == IsolationLevel.Strength.SNAPSHOT_ISOLATION ? COMMIT : SNAPSHOT;
    int size =
        NODES_A_PLACE * (1 + transactions.stream().mapToInt(it -> it.call.ended()).max().orElse(0));
    firstEdge = new int[size];
    place = new int[size];
    Arrays.fill(firstEdge, NONE);
    for (Transaction it : transactions) {
      nodes.add(snapshotOf(it));
      if (commit != SNAPSHOT) {
        nodes.add(commitOf(it));
        add(snapshotOf(it), commitOf(it));
      }
    }
    if (level.order().equals("realtime")) {
      addRealTime(transactions);
    }
  }

  /** Each completion is a moment, which follows the one before it. */
  private void addRealTime(List<Transaction> transactions) {
    List<Transaction> byEnd =
        transactions.stream()
            .filter(it -> it.call.isOk())
            .sorted(Comparator.comparingInt(it -> it.call.ended()))
            .toList();
    int ended = 0;
    for (Transaction next : transactions) {
      for (; ended < byEnd.size() && byEnd.get(ended).call.ended() <= next.call.began(); ended++) {
        nodes.add(momentOf(byEnd.get(ended)));
        add(commitOf(byEnd.get(ended)), nodes.getLast());
        if (ended > 0) {
          add(momentOf(byEnd.get(ended - 1)), nodes.getLast());
        }
      }
      if (ended > 0) {
        add(momentOf(byEnd.get(ended - 1)), snapshotOf(next));
      }
    }
  }

  static int snapshotOf(Transaction it) {
    return NODES_A_PLACE * it.call.ended() + SNAPSHOT;
  }

  int commitOf(Transaction it) {
    return NODES_A_PLACE * it.call.ended() + commit;
  }

  private static int momentOf(Transaction it) {
    return NODES_A_PLACE * it.call.ended() + MOMENT;
  }

  void add(String kind, Transaction from, Transaction to) {
    if (kind.equals("rw")) {
      add(snapshotOf(from), commitOf(to));
    } else {
      add(commitOf(from), snapshotOf(to));
    }
  }

  private void add(int from, int to) {
    if (edges == targets.length) {
      targets = Arrays.copyOf(targets, 2 * edges);
      nextEdge = Arrays.copyOf(nextEdge, 2 * edges);
    }
    hasNewPaths |= !leads(from, to);
    targets[edges] = to;
    nextEdge[edges] = firstEdge[from];
    firstEdge[from] = edges++;
  }

  /** Whether an edge has come that the paths which were last found don't imply. */
  boolean hasNewPaths() {
    return hasNewPaths;
  }

  /** Finds the paths along the edges so far. False if there is a cycle. */
  boolean findPaths() {
    int[] unsorted = new int[place.length];
    IntStream.range(0, edges).forEach(edge -> unsorted[targets[edge]]++);
    PriorityQueue<Integer> ready = new PriorityQueue<>();
    nodes.stream().filter(node -> unsorted[node] == 0).forEach(ready::add);
    int[] sorted = new int[nodes.size()];
    int count = 0;
    for (; !ready.isEmpty(); count++) {
      sorted[count] = ready.remove();
      place[sorted[count]] = count;
      for (int edge = firstEdge[sorted[count]]; edge != NONE; edge = nextEdge[edge]) {
        if (--unsorted[targets[edge]] == 0) {
          ready.add(targets[edge]);
        }
      }
    }
    if (count < sorted.length) {
      return false;
    }
    window = Math.min(Math.max(MOST_WORDS / count, LEAST_WINDOW_WORDS), count / Long.SIZE + 1);
    hasNewPaths = false;
    // The nodes stay, and so does the size.
    bits = bits.length == 0 ? new long[count * window] : bits;
    Arrays.fill(bits, 0);
    for (int node : sorted) {
      for (int edge = firstEdge[node]; edge != NONE; edge = nextEdge[edge]) {
        passOn(place[node], place[targets[edge]]);
      }
    }
    return true;
  }

  /** A row's first word has the node's own place, and each further one the 64 places before. */
  private void passOn(int from, int to) {
    int apart = to / Long.SIZE - from / Long.SIZE;
    if (apart < window) {
      bits[to * window + apart] |= 1L << from;
      for (int word = 0; word + apart < window; word++) {
        bits[to * window + apart + word] |= bits[from * window + word];
      }
    }
  }

  int placeOf(int node) {
    return place[node];
  }

  boolean leads(int from, int to) {
    int apart = place[to] / Long.SIZE - place[from] / Long.SIZE;
    return apart >= 0
        && apart < window
        && (bits[place[to] * window + apart] >>> place[from] & 1) != 0;
  }
}
