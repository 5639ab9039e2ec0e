package io.cutcheck.cluster.gate.issues;

import java.util.List;

/**
 * Where an issue's latest spell began, as places among some nights.
 *
 * @param lastGood negative if there is none
 */
record Onset(int lastGood, int firstBad) {
  private static final double CHANCE = 0.01;

  /**
   * @param telling whether it was whole, and decided the issue's questions in every run
   */
  record Sample(int failed, int runs, boolean telling) {
    double share() {
      return (double) failed / runs;
    }
  }

  /**
   * The oldest night comes first, and the last has the issue. A gap that chance explains does not
   * end the spell, or a rare bug would be blamed on whatever commit preceded its last showing.
   */
  static Onset of(List<Sample> nights) {
    int firstBad = nights.size() - 1;
    int lastGood = -1;
    long cleanRuns = 0;
    for (int at = firstBad - 1; at >= 0; at--) {
      Sample night = nights.get(at);
      if (night.failed > 0) {
        double share = Math.min(night.share(), nights.get(firstBad).share());
        if (Math.pow(1 - share, cleanRuns) < CHANCE) {
          break;
        }
        firstBad = at;
        lastGood = -1;
        cleanRuns = 0;
      } else if (night.telling) {
        lastGood = Math.max(lastGood, at);
        cleanRuns += night.runs;
      }
    }
    return new Onset(lastGood, firstBad);
  }
}
