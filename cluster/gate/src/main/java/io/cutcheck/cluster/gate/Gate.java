package io.cutcheck.cluster.gate;

import io.cutcheck.cluster.catalog.gate.Night;
import io.cutcheck.view.issues.Fingerprint;
import java.util.List;
import java.util.Optional;

/**
 * The gate's rule: only a record excuses a failure. It is a function of the batch, the line's
 * nights, the one batch that {@code --since} names, and the mutes.
 *
 * @param answer what the exit code follows from
 * @param byLine the same without {@code --since}
 */
record Gate(BatchFailures tonight, NightComparison answer, NightComparison byLine) {
  /**
   * @param nights those of the batch's line or base that precede it, the oldest first
   */
  static Gate of(
      BatchFailures tonight, List<Night> nights, Optional<Night> since, KnownIssues known) {
    NightComparison byLine = NightComparison.of(tonight, nights, known);
    return new Gate(
        tonight,
        since.map(other -> NightComparison.of(tonight, List.of(other), known)).orElse(byLine),
        byLine);
  }

  boolean hasUnexcused() {
    return answer.prints().stream().anyMatch(answer::isAlarming);
  }

  /**
   * What a line records. It lacks what only {@code --since} has excused: nobody was told of that.
   */
  Night night() {
    List<Fingerprint> reported =
        answer.prints().stream()
            .filter(print -> answer.isAlarming(print) || !byLine.isAlarming(print))
            .toList();
    return tonight.night(reported, answer::issueOf, byLine::isNews);
  }
}
