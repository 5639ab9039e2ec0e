package io.cutcheck.detect.window;

import io.cutcheck.query.meter.Meter;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.objects.ObjectArrays;
import java.util.SplittableRandom;

/**
 * Keeps the {@link LiveCases} in a limited number of cliques, in each of which all exclude each
 * other. Those that fit in none wait, so no more than {@link #bound} can be true together.
 *
 * <p>A waiting case joins the clique in which those that it must evict have the lowest price, and
 * its own price rises (the conflict optimiser of Crombez et al. 2022).
 */
final class MovingCover {
  private static final int WAITING = -1;
  private static final int STEPS_PER_VISIT = 2;

  private final LiveCases live;
  private final Meter meter;
  private final SplittableRandom random = new SplittableRandom(0);

  // By clique, none of which is empty.
  private int[][] members = {};
  private int[] sizes = {};
  private int cliques;

  // By slot.
  private final int[] cliqueOf;
  private final int[] priceOf;
  private final boolean[] isNew;

  private final IntArrayList waiting = new IntArrayList();
  private long limit;

  MovingCover(LiveCases live, Meter meter) {
    this.live = live;
    this.meter = meter;
    cliqueOf = new int[live.slots()];
    isNew = new boolean[live.slots()];
    priceOf = new int[live.slots()];
  }

  int bound() {
    return cliques + waiting.size();
  }

  /** Negative for a case that waits. */
  int cliqueOf(int slot) {
    return cliqueOf[slot];
  }

  /** High for the cases that were hard to cover, which are likely to be true at a best cut. */
  int priceOf(int slot) {
    return priceOf[slot];
  }

  int[] slots() {
    IntArrayList all = waiting.clone();
    for (int clique = 0; clique < cliques; clique++) {
      all.addElements(all.size(), members[clique], 0, sizes[clique]);
    }
    return all.toIntArray();
  }

  /** The number of cliques to aim at from now on. */
  void aimAt(long most) {
    limit = most;
  }

  void add(int slot) {
    priceOf[slot] = 1;
    int clique = cheapest(slot, 0, 1, 0);
    if (clique >= 0 || cliques < limit) {
      join(clique >= 0 ? clique : open(), slot);
    } else {
      await(slot);
      isNew[slot] = true;
    }
  }

  void remove(int slot) {
    int clique = cliqueOf[slot];
    if (clique == WAITING) {
      meter.charge(1 + waiting.size() / 8);
      waiting.rem(slot);
      return;
    }
    int[] own = members[clique];
    int at = 0;
    while (own[at] != slot) {
      at++;
    }
    System.arraycopy(own, at + 1, own, at, --sizes[clique] - at);
    meter.charge(4 + sizes[clique] / 4);
    if (sizes[clique] == 0) {
      close(clique);
    }
  }

  /** Until the bound is within the limit, or the meter has counted this far. */
  void tighten(long lastStep) {
    while (bound() > limit && limit > 0 && meter.used() < lastStep) {
      if (cliques > limit) {
        dissolveCheapest();
      } else {
        place(waiting.removeInt(0));
      }
    }
  }

  private void await(int slot) {
    cliqueOf[slot] = WAITING;
    isNew[slot] = false;
    waiting.add(slot);
  }

  private void place(int slot) {
    int clique =
        cheapest(
            slot,
            isNew[slot] && cliques == limit ? 1 : 0,
            cliques < limit ? 1 : Long.MAX_VALUE,
            random.nextInt(Math.max(1, cliques)));
    if (clique < 0) {
      join(open(), slot);
      return;
    }
    int[] own = members[clique];
    int kept = 0;
    for (int at = 0; at < sizes[clique]; at++) {
      if (live.exclude(slot, own[at])) {
        own[kept++] = own[at];
      } else {
        await(own[at]);
      }
    }
    sizes[clique] = kept;
    priceOf[slot]++;
    join(clique, slot);
  }

  /** The first from a start at which the evictions cost least, and less than a price; or -1. */
  private int cheapest(int slot, long cheap, long tooDear, int start) {
    long least = tooDear;
    int cheapest = -1;
    int visits = 0;
    for (int tried = 0, clique = start; tried < cliques && least > cheap; tried++) {
      int[] own = members[clique];
      long cost = 0;
      for (int at = sizes[clique] - 1; at >= 0 && cost < least; at--, visits++) {
        cost += live.exclude(slot, own[at]) ? 0 : priceOf[own[at]];
      }
      if (cost < least) {
        least = cost;
        cheapest = clique;
      }
      clique = clique + 1 == cliques ? 0 : clique + 1;
    }
    meter.charge(8 + waiting.size() / 32 + (long) STEPS_PER_VISIT * visits);
    return cheapest;
  }

  private void dissolveCheapest() {
    long least = Long.MAX_VALUE;
    int cheapest = 0;
    for (int clique = 0; clique < cliques; clique++) {
      long price = 0;
      for (int at = 0; at < sizes[clique] && price < least; at++) {
        price += priceOf[members[clique][at]];
      }
      if (price < least) {
        least = price;
        cheapest = clique;
      }
    }
    meter.charge(2L * cliques);
    for (int at = 0; at < sizes[cheapest]; at++) {
      await(members[cheapest][at]);
    }
    sizes[cheapest] = 0;
    close(cheapest);
  }

  private int open() {
    if (cliques == sizes.length) {
      sizes = IntArrays.grow(sizes, cliques + 1);
      members = ObjectArrays.forceCapacity(members, sizes.length, cliques);
    }
    if (members[cliques] == null) {
      members[cliques] = new int[4];
    }
    return cliques++;
  }

  /** The last clique takes the place of an empty one. */
  private void close(int clique) {
    int[] room = members[clique];
    members[clique] = members[--cliques];
    sizes[clique] = sizes[cliques];
    members[cliques] = room;
    sizes[cliques] = 0;
    for (int at = 0; at < sizes[clique]; at++) {
      cliqueOf[members[clique][at]] = clique;
    }
  }

  private void join(int clique, int slot) {
    if (sizes[clique] == members[clique].length) {
      members[clique] = IntArrays.grow(members[clique], sizes[clique] + 1);
    }
    members[clique][sizes[clique]++] = slot;
    cliqueOf[slot] = clique;
  }
}
