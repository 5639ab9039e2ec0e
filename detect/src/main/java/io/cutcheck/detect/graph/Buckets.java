package io.cutcheck.detect.graph;

import java.util.Arrays;
import java.util.function.IntUnaryOperator;

/** The numbers from 0, grouped by a counting sort that keeps their order. */
record Buckets(int[] starts, int[] members) {
  /** A number whose group is negative is left out. */
  static Buckets of(int count, int groups, IntUnaryOperator groupOf) {
    int[] group = new int[count];
    for (int i = 0; i < count; i++) {
      group[i] = groupOf.applyAsInt(i);
    }
    return of(group, groups);
  }

  /** The same, with each number's group in an array. */
  static Buckets of(int[] group, int groups) {
    int[] starts = new int[groups + 1];
    for (int one : group) {
      if (one >= 0) {
        starts[one]++;
      }
    }
    for (int at = 0; at < groups; at++) {
      starts[at + 1] += starts[at];
    }
    int[] members = new int[starts[groups]];
    for (int i = group.length - 1; i >= 0; i--) {
      if (group[i] >= 0) {
        members[--starts[group[i]]] = i;
      }
    }
    return new Buckets(starts, members);
  }

  int start(int group) {
    return starts[group];
  }

  int end(int group) {
    return starts[group + 1];
  }

  int member(int place) {
    return members[place];
  }

  int[] of(int group) {
    return Arrays.copyOfRange(members, start(group), end(group));
  }
}
