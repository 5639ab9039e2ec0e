package io.cutcheck.cluster.gate;

import static io.cutcheck.cluster.gate.FailureSeries.CHANCE_OF_SURGE;

import io.cutcheck.view.issues.Fingerprint;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Function;

/**
 * Finds those of a question's fingerprints that have risen together, though each too little to
 * tell. Unlike a sum, it takes nothing off for one that has fallen, so no bug that fades hides
 * them. More failures only add risers and make each surer.
 */
final class ThinSurge {
  private record Rise(Fingerprint print, double chance, double evidence) {}

  private ThinSurge() {}

  /**
   * Among many, some always rise. So there must be more that are so high than chance gives at the
   * earlier rates, as in the test of Berk and Jones. Those rates may rest on few runs, so the
   * risers' counts must also be far likelier if their rates have changed.
   */
  static List<Fingerprint> among(
      List<Fingerprint> prints, Function<Fingerprint, Rate> earlier, BatchFailures tonight) {
    var rises = new ArrayList<Rise>();
    for (Fingerprint print : prints) {
      Rate before = tonight.runs().count(print) > 0 ? earlier.apply(print) : Rate.NONE;
      Rate now = tonight.rate(List.of(print));
      if (now.isFarAbove(before)) {
        rises.add(new Rise(print, now.chanceAt(before.share()), now.evidenceAgainst(before)));
      }
    }
    rises.sort(Comparator.comparingDouble(Rise::chance));
    int surging = 0;
    double evidence = 0;
    for (int count = 1; count <= rises.size(); count++) {
      Rise least = rises.get(count - 1);
      evidence += least.evidence;
      if (evidence > -Math.log(CHANCE_OF_SURGE)
          && new Rate(count, prints.size()).chanceAt(least.chance) < CHANCE_OF_SURGE) {
        surging = count;
      }
    }
    return rises.stream().limit(surging).map(Rise::print).toList();
  }
}
