package io.cutcheck.cluster.gate;

import io.cutcheck.cluster.catalog.gate.Bug;
import io.cutcheck.cluster.catalog.gate.BugRecord;
import io.cutcheck.cluster.catalog.gate.Night;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;

/**
 * Supplies the facts that nights of 3.0 and 3.1 lack, so that they excuse no more than they did.
 */
final class OlderNights {
  /** At this chance those releases took an absence for a fix. */
  private static final double CHANCE_OF_ABSENCE = 0.01;

  private static final Chance SURGE = new Chance(0.001);

  private OlderNights() {}

  /** 3.0 also reported what only a mute had excused, and the variants and surges that it missed. */
  static void withholdDoubtful(Night night, NightRates rates, LineBugs before, KnownIssues known) {
    if (night.withheld() == null) {
      rates.withhold(
          it ->
              known.wasEverMuted(LineBugs.fingerprint(it.bug()))
                  || !it.news() && !wasOld(it.bug(), rates, before));
    }
  }

  private static boolean wasOld(Bug bug, NightRates night, LineBugs before) {
    return before.state(bug) == BugRecord.State.OPEN
        && !SURGE.exceeds(night.rate(bug), before.allowance(List.of(bug)));
  }

  /**
   * Where a question no longer fails at all, a bug that has ended takes along those that came with
   * or after it, as its rarer ways.
   *
   * @param line with the night counted
   */
  static List<Bug> closedBy(NightRates night, LineBugs line) {
    List<BugRecord> open = line.open().filter(night::wouldShow).map(line::record).toList();
    var endedSince = new HashMap<String, Long>();
    open.stream()
        .filter(OlderNights::hasEnded)
        .forEach(it -> endedSince.merge(it.bug().question(), it.since(), Math::min));
    var failing = new HashSet<String>();
    night.bugs().forEach(bug -> failing.add(bug.question()));
    endedSince.keySet().removeAll(failing);
    return open.stream()
        .filter(
            it ->
                hasEnded(it)
                    || it.since() >= endedSince.getOrDefault(it.bug().question(), Long.MAX_VALUE))
        .map(BugRecord::bug)
        .toList();
  }

  private static boolean hasEnded(BugRecord bug) {
    return Math.pow(1 - bug.untilLastSeen().share(), bug.absentRuns()) < CHANCE_OF_ABSENCE;
  }
}
