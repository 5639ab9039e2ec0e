package io.cutcheck.cluster.gate.decision;

import io.cutcheck.cluster.catalog.gate.Bug;
import io.cutcheck.cluster.catalog.gate.Night;
import io.cutcheck.cluster.gate.batch.BatchFailures;
import io.cutcheck.cluster.gate.history.KnownIssues;
import io.cutcheck.cluster.gate.history.LineBugs;
import io.cutcheck.cluster.gate.history.LineMutes;
import io.cutcheck.cluster.gate.history.NightRates;
import io.cutcheck.cluster.gate.history.RecordedLine;
import io.cutcheck.view.issues.Fingerprint;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;

/**
 * The gate's rule: only a record excuses a failure. It is a function of the batch, the line's
 * nights, the one batch that {@code --since} names, and the mutes.
 *
 * @param answer what the exit code follows from
 * @param byLine the same without {@code --since}
 * @param toldOfReturn whether an earlier gate of the batch has failed on a resolved bug
 */
public record Gate(
    BatchFailures tonight,
    NightComparison answer,
    NightComparison byLine,
    Predicate<Bug> toldOfReturn) {
  /**
   * @param line the batch's line or base, with the nights that precede the batch
   */
  public static Gate of(
      BatchFailures tonight, RecordedLine line, Optional<Night> since, KnownIssues known) {
    var bugs = new LineBugs(line, known);
    var mutes = new LineMutes(known, line, bugs);
    var rates = new NightRates(tonight.reportedWhole(Fingerprint::question));
    Predicate<Bug> resolved = bug -> bugs.forbids(bug, rates);
    var byLine = new NightComparison(tonight, line, bugs, mutes, resolved, known);
    if (since.isEmpty()) {
      return new Gate(tonight, byLine, byLine, bugs::hasToldOfReturn);
    }
    RecordedLine other = RecordedLine.of(List.of(vouchedFor(since.get())));
    return new Gate(
        tonight,
        new NightComparison(tonight, other, new LineBugs(other, known), mutes, resolved, known),
        byLine,
        bugs::hasToldOfReturn);
  }

  /** Whoever names a batch accepts all its failures, whichever version has remembered that gate. */
  private static Night vouchedFor(Night it) {
    return new Night(
        it.batchId(),
        it.batch(),
        it.runs(),
        it.whole(),
        it.questions(),
        it.failures(),
        List.of(),
        it.issueRuns(),
        List.of(),
        null);
  }

  public boolean hasUnexcused() {
    return answer.prints().stream().anyMatch(answer::isAlarming);
  }

  /**
   * What a line records. It withholds the news that the gate has not failed on, but takes back no
   * report of a return.
   */
  public Night night() {
    return tonight.night(
        answer::issueOf,
        byLine::isNews,
        it -> byLine.isNews(it) && !answer.isAlarming(it) && !toldOfReturn.test(tonight.bugOf(it)));
  }
}
