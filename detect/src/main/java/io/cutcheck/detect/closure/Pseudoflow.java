package io.cutcheck.detect.closure;

import static io.cutcheck.detect.closure.PseudoflowForest.NONE;

import io.cutcheck.query.meter.Meter;
import java.util.Arrays;

/**
 * Lowest-label pseudoflow (Hochbaum 2008; Chandran and Hochbaum 2009) on a range of nodes, starting
 * from whatever flow the network has.
 *
 * <p>Nodes form trees with all excess at the roots. A tree with a surplus looks for an open arc to
 * a node labelled one less, hangs itself there, and pushes its surplus to the new root, splitting
 * at arcs that fill up. Where it finds none, its lowest labels rise.
 *
 * <p>Invariant: a label falls by at most 1 along an open arc, never falls from parent to child, and
 * is 0 at a deficit. So a tree above a label that no node has can reach no deficit. The lowest
 * trees go first, so the surplus falls early. Now and then all labels are set to the true
 * distances.
 */
final class Pseudoflow {
  /** The label of nodes outside the range. */
  private static final int OUT = Integer.MAX_VALUE;

  private static final int UNSEEN = OUT - 1;

  private static final int STEPS_PER_RELABELLED = 6;
  private static final int STEPS_PER_CHARGE = 1 << 14;

  private final FlowNetwork network;
  private final PseudoflowForest forest;
  private final int[] label;
  private final int[] nodesWithLabel;
  private final int[] arcsTried;
  private final int[] pending;

  // The roots that have a surplus, in a queue for each label.
  private final int[] firstRoot;
  private final int[] lastRoot;
  private final int[] nextRoot;
  private int roots;
  private int lowest;

  private long steps;

  private final Meter meter;

  /** The network's surplus. Work stops once that is below the bound. */
  private long surplus;

  private final long bound;

  Pseudoflow(FlowNetwork network, long bound, Meter meter) {
    this.bound = bound;
    this.surplus = network.surplus();
    this.meter = meter;
    int nodes = network.nodes;
    this.network = network;
    forest = new PseudoflowForest(nodes);
    label = new int[nodes];
    nodesWithLabel = new int[nodes + 2];
    arcsTried = new int[nodes];
    pending = new int[nodes];
    firstRoot = new int[nodes + 2];
    lastRoot = new int[nodes + 2];
    nextRoot = new int[nodes];
    Arrays.fill(label, OUT);
  }

  /** Moves flow among these nodes until no surplus there can reach a deficit there. */
  void solve(int from, int to) {
    surplus = to - from == network.nodes ? network.surplus() : surplus;
    long period = (long) STEPS_PER_RELABELLED * (to - from);
    do {
      start(from, to);
      work(period);
      period += period / 16 + 1;
    } while (isOpen());
    Arrays.fill(label, from, to, OUT);
  }

  private boolean isOpen() {
    return roots > 0 && surplus >= bound;
  }

  private void work(long mostSteps) {
    for (long done = 0; isOpen() && done <= mostSteps; done += steps) {
      steps = 0;
      while (isOpen() && steps <= Math.min(STEPS_PER_CHARGE, mostSteps)) {
        takeNextRoot();
      }
      meter.charge(steps);
    }
  }

  private void start(int from, int to) {
    forest.clear(from, to);
    Arrays.fill(arcsTried, from, to, 0);
    Arrays.fill(nodesWithLabel, 0, to - from + 2, 0);
    Arrays.fill(firstRoot, 0, to - from + 2, NONE);
    labelByDistance(from, to);
    meter.charge(to - from);
    roots = 0;
    lowest = 0;
    for (int node = to - 1; node >= from; node--) {
      if (label[node] != UNSEEN) {
        nodesWithLabel[label[node]]++;
        if (network.excess[node] > 0) {
          enqueue(node);
        }
      }
    }
  }

  private void labelByDistance(int from, int to) {
    int size = 0;
    for (int node = from; node < to; node++) {
      int deficit = (int) (network.excess[node] >>> 63);
      label[node] = UNSEEN & (deficit - 1);
      pending[size] = node;
      size += deficit;
    }
    for (int next = 0; next < size; next++) {
      int node = pending[next];
      int distance = label[node] + 1;
      for (int slot = network.firstIn[node]; slot < network.firstIn[node + 1]; slot++) {
        int other = network.inTail[slot];
        if (label[other] == UNSEEN) {
          label[other] = distance;
          pending[size++] = other;
        }
      }
      for (int arc = network.firstOut[node]; arc < network.firstOut[node + 1]; arc++) {
        int other = network.head[arc];
        if (network.flow[arc] > 0 && label[other] == UNSEEN) {
          label[other] = distance;
          pending[size++] = other;
        }
      }
    }
  }

  private void enqueue(int root) {
    int level = label[root];
    nextRoot[root] = NONE;
    if (firstRoot[level] == NONE) {
      firstRoot[level] = root;
    } else {
      nextRoot[lastRoot[level]] = root;
    }
    lastRoot[level] = root;
    roots++;
    lowest = Math.min(lowest, level);
  }

  private void takeNextRoot() {
    int root = firstRoot[lowest];
    if (root == NONE) {
      lowest++;
    } else if (lowest > 0 && nodesWithLabel[lowest - 1] == 0) {
      roots = 0;
    } else {
      firstRoot[lowest] = nextRoot[root];
      roots--;
      search(root);
    }
  }

  /** Depth first over the nodes that share the root's label; each rises after its children. */
  private void search(int root) {
    int level = label[root];
    int node = root;
    while (!merge(root, node, level - 1)) {
      int child = forest.firstChild[node];
      while ((child = firstWithLabel(child, level)) == NONE) {
        label[node]++;
        nodesWithLabel[level]--;
        nodesWithLabel[level + 1]++;
        arcsTried[node] = 0;
        if (node == root) {
          enqueue(root);
          return;
        }
        child = forest.nextSibling[node];
        node = forest.parent[node];
      }
      node = child;
    }
  }

  private int firstWithLabel(int sibling, int level) {
    while (sibling != NONE && label[sibling] != level) {
      sibling = forest.nextSibling[sibling];
    }
    return sibling;
  }

  /** Hangs the tree from a neighbour of the node with the wanted label, if there is one. */
  private boolean merge(int root, int node, int wanted) {
    steps++;
    int firstArc = network.firstOut[node];
    int outDegree = network.firstOut[node + 1] - firstArc;
    int tried = arcsTried[node];
    while (tried < outDegree && label[network.head[firstArc + tried]] != wanted) {
      tried++;
    }
    int other;
    int arc;
    if (tried < outDegree) {
      arc = firstArc + tried;
      other = network.head[arc];
    } else {
      int slot = network.firstIn[node] + tried - outDegree;
      int end = network.firstIn[node + 1];
      while (slot < end
          && (label[network.inTail[slot]] != wanted || network.flow[network.inArc[slot]] == 0)) {
        slot++;
        tried++;
      }
      if (slot == end) {
        arcsTried[node] = tried;
        return false;
      }
      arc = ~network.inArc[slot];
      other = network.inTail[slot];
    }
    arcsTried[node] = tried;
    forest.hang(node, other, arc);
    pushUp(root);
    return true;
  }

  private void pushUp(int node) {
    long[] excess = network.excess;
    long[] flow = network.flow;
    long amount = excess[node];
    excess[node] = 0;
    for (int parent; amount > 0 && (parent = forest.parent[node]) != NONE; node = parent) {
      steps++;
      int arc = forest.arcUp[node];
      if (arc >= 0) {
        flow[arc] += amount;
      } else if (flow[~arc] >= amount) {
        flow[~arc] -= amount;
      } else {
        excess[node] = amount - flow[~arc];
        amount = flow[~arc];
        flow[~arc] = 0;
        forest.cut(node);
        enqueue(node);
      }
    }
    surplus -= Math.clamp(-excess[node], 0, amount);
    excess[node] += amount;
    if (excess[node] > 0 && excess[node] <= amount) {
      enqueue(node);
    }
  }
}
