package io.cutcheck.cluster.gate;

import io.cutcheck.cluster.catalog.gate.Rate;
import java.util.List;

/** One count of an allowance, with the level at which a batch is held against it. */
record RateTest(Chance chance, Rate allowed) {
  static List<RateTest> of(Chance chance, AllowedRates allowance) {
    return List.of(new RateTest(chance, allowance.one()), new RateTest(chance, allowance.other()));
  }

  static boolean anyFails(List<RateTest> tests, Rate rate) {
    return tests.stream().anyMatch(it -> it.chance.exceeds(rate, it.allowed));
  }

  /** The fewest failures among so many runs that fail one of them; more than the runs if none do. */
  static int leastFailing(List<RateTest> tests, int runs) {
    int within = 0;
    int beyond = runs + 1;
    while (beyond - within > 1) {
      int middle = (within + beyond) >>> 1;
      if (anyFails(tests, new Rate(middle, runs))) {
        beyond = middle;
      } else {
        within = middle;
      }
    }
    return beyond;
  }
}
