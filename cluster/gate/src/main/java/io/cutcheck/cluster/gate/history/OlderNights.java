package io.cutcheck.cluster.gate.history;

import io.cutcheck.cluster.catalog.gate.Bug;
import io.cutcheck.cluster.catalog.gate.BugRecord;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.stream.Collectors;

/**
 * Supplies the facts that nights of 3.0 and 3.1 lack, so that a line does not count what they had
 * ended among its open bugs. {@code OlderRule} bounds what they excuse.
 */
public final class OlderNights {
  /** At this chance those releases took an absence for a fix. */
  private static final double CHANCE_OF_ABSENCE = 0.01;

  /** And at this one a rise for a surge. */
  public static final FisherTest SURGE = new FisherTest(0.001);

  private OlderNights() {}

  /** 3.0 also reported what only a mute had excused, and the variants and surges that it missed. */
  static void withholdDoubtful(NightRates rates, LineBugs before, KnownIssues known) {
    if (rates.isDoubtful()) {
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
   * Those releases held an absence against a bug's rate since it was last news, not since it came.
   */
  static List<Bug> reopened(NightRates rates, LineBugs before) {
    return rates.isOlder() ? before.open().filter(rates::reportsAsNews).toList() : List.of();
  }

  /**
   * Where a question no longer fails at all, a bug that has ended takes along those that came with
   * or after it, as its rarer ways.
   *
   * @param line with the night counted
   */
  static List<Bug> closedBy(NightRates night, LineBugs line) {
    List<BugRecord> open = line.open().filter(night::wouldShow).map(line::record).toList();
    var ended = new HashSet<BugRecord>();
    open.stream().filter(it -> haveEnded(List.of(it))).forEach(ended::add);
    // Those that came on one night may be the ways of one bug, each too rare to tell.
    open.stream()
        .filter(it -> !ended.contains(it))
        .collect(Collectors.groupingBy(it -> List.of(it.bug().question(), it.since())))
        .values()
        .stream()
        .filter(OlderNights::haveEnded)
        .forEach(ended::addAll);
    var endedSince = new HashMap<String, Long>();
    ended.forEach(it -> endedSince.merge(it.bug().question(), it.since(), Math::min));
    var failing = new HashSet<String>();
    night.bugs().forEach(bug -> failing.add(bug.question()));
    endedSince.keySet().removeAll(failing);
    return open.stream()
        .filter(
            it ->
                ended.contains(it)
                    || it.since() >= endedSince.getOrDefault(it.bug().question(), Long.MAX_VALUE))
        .map(BugRecord::bug)
        .toList();
  }

  private static boolean haveEnded(List<BugRecord> bugs) {
    double share = bugs.stream().mapToDouble(it -> it.untilLastSeen().share()).sum();
    int absent = bugs.stream().mapToInt(BugRecord::absentRuns).min().orElseThrow();
    return Math.pow(1 - Math.min(1, share), absent) < CHANCE_OF_ABSENCE;
  }
}
