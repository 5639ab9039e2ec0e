package io.cutcheck.detect.closure;

import java.util.Arrays;

/** Rooted trees over the nodes of a {@link FlowNetwork}, linked and cut in constant time. */
final class PseudoflowForest {
  static final int NONE = -1;

  final int[] parent;

  /** The arc to the parent, or {@code ~arc} where it points from the parent. */
  final int[] arcUp;

  final int[] firstChild;
  final int[] nextSibling;
  private final int[] previousSibling;

  PseudoflowForest(int nodes) {
    parent = new int[nodes];
    arcUp = new int[nodes];
    firstChild = new int[nodes];
    nextSibling = new int[nodes];
    previousSibling = new int[nodes];
  }

  /** Makes each of these nodes a tree of its own. */
  void clear(int from, int to) {
    Arrays.fill(parent, from, to, NONE);
    Arrays.fill(firstChild, from, to, NONE);
  }

  void cut(int node) {
    int previous = previousSibling[node];
    int next = nextSibling[node];
    if (previous == NONE) {
      firstChild[parent[node]] = next;
    } else {
      nextSibling[previous] = next;
    }
    if (next != NONE) {
      previousSibling[next] = previous;
    }
    parent[node] = NONE;
  }

  /** Hangs the node's whole tree, by that node, from a node of another tree. */
  void hang(int node, int newParent, int arc) {
    while (node != NONE) {
      int oldParent = parent[node];
      int oldArc = arcUp[node];
      if (oldParent != NONE) {
        cut(node);
      }
      link(node, newParent, arc);
      newParent = node;
      arc = ~oldArc;
      node = oldParent;
    }
  }

  private void link(int root, int newParent, int arc) {
    int sibling = firstChild[newParent];
    parent[root] = newParent;
    arcUp[root] = arc;
    nextSibling[root] = sibling;
    previousSibling[root] = NONE;
    if (sibling != NONE) {
      previousSibling[sibling] = root;
    }
    firstChild[newParent] = root;
  }
}
