package io.cutcheck.verify.run;

import io.cutcheck.trace.TimestampRanks;

/**
 * The timestamp of each rank's example, in fixed point. Gathered at once, their cache misses
 * overlap.
 */
final class RankedTimes {
  final long[] floors;
  final long[] fractions;

  RankedTimes(Run run, TimestampRanks ranks) {
    floors = new long[ranks.count() + 1];
    fractions = new long[floors.length];
    for (int rank = 1; rank < floors.length; rank++) {
      floors[rank] = run.timestampFloor(ranks.example(rank));
      fractions[rank] = run.timestampFraction(ranks.example(rank));
    }
  }
}
