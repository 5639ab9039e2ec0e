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

  /** Whether they ascend, and each event has the rank of its own timestamp, or else 0. */
  boolean agreeWith(Run run, TimestampRanks ranks) {
    boolean agree = true;
    for (int rank = 2; rank < floors.length; rank++) {
      agree &=
          floors[rank - 1] < floors[rank]
              || floors[rank - 1] == floors[rank] && fractions[rank - 1] < fractions[rank];
    }
    long differences = 0;
    for (int event = 0, end = run.events(); event < end; event++) {
      int rank = ranks.of(event);
      if (run.hasTimestamp(event)) {
        differences |=
            rank - 1 >> 31
                | floors[rank] ^ run.timestampFloor(event)
                | fractions[rank] ^ run.timestampFraction(event);
      } else {
        differences |= rank;
      }
    }
    return agree && differences == 0;
  }
}
