package io.cutcheck.cluster.gate.older;

import static io.cutcheck.cluster.gate.history.OlderNights.SURGE;

import io.cutcheck.cluster.catalog.gate.Bug;
import io.cutcheck.cluster.catalog.gate.Rate;
import io.cutcheck.cluster.gate.batch.BatchFailures;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Function;
import org.apache.commons.statistics.distribution.BinomialDistribution;

/**
 * For {@link OlderRule}, finds those of a question's fingerprints that have risen together, though
 * each too little to tell. Unlike a sum, it takes nothing off for one that has fallen, so no bug
 * that fades hides them. More failures only add risers and make each surer.
 */
final class OlderThinSurge {
  private record Rise(Bug bug, double chance, double evidence) {}

  private OlderThinSurge() {}

  /**
   * Among many, some always rise. So there must be more that are so high than chance gives at the
   * earlier rates, as in the test of Berk and Jones. Those rates may rest on few runs, so the
   * risers' counts must also be far likelier if their rates have changed.
   */
  static List<Bug> among(List<Bug> bugs, Function<Bug, Rate> earlier, BatchFailures tonight) {
    var rises = new ArrayList<Rise>();
    for (Bug bug : bugs) {
      Rate now = tonight.rate(List.of(bug));
      Rate before = now.failed() > 0 ? earlier.apply(bug) : Rate.NONE;
      if (now.isFarAbove(before)) {
        double evidence =
            logLikelihood(now) + logLikelihood(before) - logLikelihood(now.plus(before));
        rises.add(new Rise(bug, chanceOf(now, before.share()), evidence));
      }
    }
    rises.sort(Comparator.comparingDouble(Rise::chance));
    int surging = 0;
    double evidence = 0;
    for (int count = 1; count <= rises.size(); count++) {
      Rise least = rises.get(count - 1);
      evidence += least.evidence;
      if (evidence > -Math.log(SURGE.level())
          && chanceOf(new Rate(count, bugs.size()), least.chance) < SURGE.level()) {
        surging = count;
      }
    }
    return rises.stream().limit(surging).map(Rise::bug).toList();
  }

  /** That so many of these runs would fail, or more, if each did with that chance. */
  private static double chanceOf(Rate rate, double each) {
    return BinomialDistribution.of(rate.runs(), each).survivalProbability(rate.failed() - 1);
  }

  private static double logLikelihood(Rate rate) {
    int passed = rate.runs() - rate.failed();
    return rate.failed() == 0 || passed == 0
        ? 0
        : rate.failed() * Math.log(rate.share()) + passed * Math.log1p(-rate.share());
  }
}
