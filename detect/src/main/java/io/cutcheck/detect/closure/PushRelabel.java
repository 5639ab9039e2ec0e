package io.cutcheck.detect.closure;

import java.util.Arrays;

/**
 * First-in first-out push-relabel with global relabelling (Goldberg and Tarjan 1988; Cherkassky and
 * Goldberg 1997). A node's label never exceeds its distance to a deficit, and surplus moves down
 * the labels.
 */
final class PushRelabel {
  private static final int FAR = 1 << 30;
  private final Network network;
  private final int[] label;
  private final int[] queue;

  PushRelabel(Network network) {
    this.network = network;
    label = new int[network.nodes];
    queue = new int[network.nodes + 1];
  }

  void solve() {
    int active;
    while ((active = relabelAll()) > 0) {
      discharge(active, network.nodes / 2 + 1);
    }
  }

  private int relabelAll() {
    Network n = network;
    Arrays.fill(label, FAR);
    int size = 0;
    for (int node = 0; node < n.nodes; node++) {
      if (n.excess[node] < 0) {
        label[node] = 0;
        queue[size++] = node;
      }
    }
    for (int next = 0; next < size; next++) {
      int node = queue[next];
      for (int slot = n.firstIn[node]; slot < n.firstIn[node + 1]; slot++) {
        if (label[n.inTail[slot]] == FAR) {
          label[n.inTail[slot]] = label[node] + 1;
          queue[size++] = n.inTail[slot];
        }
      }
      for (int arc = n.firstOut[node]; arc < n.firstOut[node + 1]; arc++) {
        if (n.flow[arc] > 0 && label[n.head[arc]] == FAR) {
          label[n.head[arc]] = label[node] + 1;
          queue[size++] = n.head[arc];
        }
      }
    }
    int active = 0;
    for (int node = n.nodes - 1; node >= 0; node--) {
      if (n.excess[node] > 0 && label[node] < FAR) {
        queue[active++] = node;
      }
    }
    return active;
  }

  private void discharge(int back, int relabels) {
    Network n = network;
    int front = 0;
    while (front != back && relabels > 0) {
      int node = queue[front];
      front = front + 1 == queue.length ? 0 : front + 1;
      while (n.excess[node] > 0) {
        int lowest = FAR;
        int via = 0;
        for (int arc = n.firstOut[node]; arc < n.firstOut[node + 1]; arc++) {
          if (label[n.head[arc]] < lowest) {
            lowest = label[n.head[arc]];
            via = arc;
          }
        }
        for (int slot = n.firstIn[node]; slot < n.firstIn[node + 1]; slot++) {
          if (label[n.inTail[slot]] < lowest && n.flow[n.inArc[slot]] > 0) {
            lowest = label[n.inTail[slot]];
            via = ~slot;
          }
        }
        if (lowest >= n.nodes) {
          label[node] = FAR;
          break;
        }
        relabels -= label[node] <= lowest ? 1 : 0;
        label[node] = lowest + 1;
        long amount = n.excess[node];
        int other;
        if (via >= 0) {
          other = n.head[via];
          n.flow[via] += amount;
        } else {
          other = n.inTail[~via];
          amount = Math.min(amount, n.flow[n.inArc[~via]]);
          n.flow[n.inArc[~via]] -= amount;
        }
        n.excess[node] -= amount;
        n.excess[other] += amount;
        if (n.excess[other] > 0 && n.excess[other] <= amount) {
          queue[back] = other;
          back = back + 1 == queue.length ? 0 : back + 1;
        }
      }
    }
  }
}
