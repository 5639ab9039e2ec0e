package io.cutcheck.verify.graph;

import it.unimi.dsi.fastutil.ints.IntList;
import java.util.Arrays;

/**
 * A linked list of numbers for each of some owners, the newest first. A number is in one list at
 * most.
 */
final class Chains {
  static final int END = -1;

  private final int[] newest;
  private final int[] next;

  Chains(int owners, int numbers) {
    newest = new int[owners];
    next = new int[numbers];
    Arrays.fill(newest, END);
  }

  /** Each of the places of a list, under the owner that it has there. */
  static Chains of(int owners, IntList ownerOf) {
    Chains chains = new Chains(owners, ownerOf.size());
    for (int number = ownerOf.size() - 1; number >= 0; number--) {
      chains.add(ownerOf.getInt(number), number);
    }
    return chains;
  }

  void add(int owner, int number) {
    next[number] = newest[owner];
    newest[owner] = number;
  }

  int first(int owner) {
    return newest[owner];
  }

  int after(int number) {
    return next[number];
  }
}
