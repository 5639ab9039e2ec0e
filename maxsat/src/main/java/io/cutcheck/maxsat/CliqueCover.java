package io.cutcheck.maxsat;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Random;

/**
 * Covers the members' weights by cliques of members that exclude each other. A clique of n lowers
 * the bound as n - 1 cores would, with no search (Ignatiev et al. 2019). It colours greedily, and
 * then again clique by clique, which for equal weights never needs more (Culberson 1992).
 */
final class CliqueCover {
  private static final int MOST_IDLE_PASSES = 30;
  private static final int VISITS_PER_STEP = 16;

  /** Members by their places in the objective, each of which gives up the weight. */
  static final class Group {
    final IntArrayList places;
    long weight;

    /** The members that exclude all of these. */
    private final long[] fitting;

    private Group(IntArrayList places, long weight, long[] fitting) {
      this.places = places;
      this.weight = weight;
      this.fitting = fitting;
    }
  }

  private final long[][] excluded;
  private final long[] weights;
  private long visits;

  /** Changes the exclusions, to make them symmetric. */
  CliqueCover(Exclusions exclusions, long[] weights) {
    this.excluded = exclusions.excluded();
    this.weights = weights;
    int words = exclusions.impossible().length;
    long[] block = new long[Long.SIZE];
    for (int row = 0; row < words; row++) {
      for (int column = 0; column < words; column++) {
        mirror(row, column, block);
      }
    }
    visits = 12L * words * excluded.length;
  }

  long steps() {
    return visits / VISITS_PER_STEP;
  }

  /** Adds the transpose of one square of bits to the square opposite (Warren 2012, 7-3). */
  private void mirror(int row, int column, long[] block) {
    for (int at = 0; at < Long.SIZE; at++) {
      block[at] =
          row * Long.SIZE + at < excluded.length ? excluded[row * Long.SIZE + at][column] : 0;
    }
    long mask = 0xFFFFFFFFL;
    for (int half = Long.SIZE / 2; half > 0; half >>= 1, mask ^= mask << half) {
      for (int at = 0; at < Long.SIZE; at = (at + half + 1) & ~half) {
        long swapped = (block[at] >>> half ^ block[at + half]) & mask;
        block[at] ^= swapped << half;
        block[at + half] ^= swapped;
      }
    }
    for (int at = 0; at < Math.min(Long.SIZE, excluded.length - column * Long.SIZE); at++) {
      excluded[column * Long.SIZE + at][row] |= block[at];
    }
  }

  /** Stops once the groups weigh less than is wanted, or get no lighter. */
  List<Group> of(int[] places, long wanted, long steps) {
    int[] degree = new int[excluded.length];
    for (int place : places) {
      for (long word : excluded[place]) {
        degree[place] += Long.bitCount(word);
      }
    }
    IntArrays.mergeSort(places, (a, b) -> Integer.compare(degree[a], degree[b]));
    List<Group> best = firstFit(places);
    List<Group> latest = new ArrayList<>(best);
    var random = new Random(0);
    for (int idle = 0; idle < MOST_IDLE_PASSES && weightOf(best) >= wanted && steps() < steps; ) {
      switch (idle % 3) {
        case 0 -> Collections.reverse(latest);
        case 1 -> latest.sort(Comparator.comparingInt(it -> -it.places.size()));
        default -> Collections.shuffle(latest, random);
      }
      latest = firstFit(membersOf(latest));
      idle = weightOf(latest) < weightOf(best) ? 0 : idle + 1;
      best = idle == 0 ? List.copyOf(latest) : best;
    }
    return best;
  }

  private static long weightOf(List<Group> groups) {
    long weight = 0;
    for (Group group : groups) {
      weight += group.weight;
    }
    return weight;
  }

  private int[] membersOf(List<Group> groups) {
    boolean[] isListed = new boolean[excluded.length];
    int[] all = new int[excluded.length];
    int size = 0;
    for (Group group : groups) {
      for (int at = 0; at < group.places.size(); at++) {
        int place = group.places.getInt(at);
        if (!isListed[place]) {
          isListed[place] = true;
          all[size++] = place;
        }
      }
    }
    return Arrays.copyOf(all, size);
  }

  private List<Group> firstFit(int[] places) {
    List<Group> groups = new ArrayList<>();
    for (int place : places) {
      long left = weights[place];
      int at = 0;
      for (int count = groups.size(); at < count && left > 0; at++) {
        Group group = groups.get(at);
        if ((group.fitting[place / Long.SIZE] >>> place & 1) != 0) {
          if (group.weight > left) {
            groups.add(new Group(group.places.clone(), group.weight - left, group.fitting.clone()));
            group.weight = left;
          }
          left -= group.weight;
          join(group, place);
        }
      }
      if (left > 0) {
        groups.add(new Group(IntArrayList.of(place), left, excluded[place].clone()));
      }
      visits += 16 + at + excluded[place].length;
    }
    return groups;
  }

  private void join(Group group, int place) {
    group.places.add(place);
    for (int word = 0; word < group.fitting.length; word++) {
      group.fitting[word] &= excluded[place][word];
    }
    visits += group.fitting.length;
  }
}
