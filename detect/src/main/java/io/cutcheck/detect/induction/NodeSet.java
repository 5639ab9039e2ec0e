package io.cutcheck.detect.induction;

import java.util.Arrays;

/**
 * A set of nodes that numbers its members from 0 and is emptied in one step: the sparse set of
 * Briggs and Torczon (1993). What is known of the members then fits short arrays that stay cached.
 */
final class NodeSet {
  static final int ABSENT = -1;

  private final int[] places;
  private int[] members = new int[64];
  private int size;

  NodeSet(int nodes) {
    this.places = new int[nodes];
  }

  int placeOf(int node) {
    int place = places[node];
    return place < size && members[place] == node ? place : ABSENT;
  }

  /** The node must be absent. Returns its place. */
  int add(int node) {
    if (size == members.length) {
      members = Arrays.copyOf(members, 2 * size);
    }
    members[size] = node;
    places[node] = size;
    return size++;
  }

  void clear() {
    size = 0;
  }
}
