package io.cutcheck.cluster.jobs;

import io.cutcheck.check.Certification;
import io.cutcheck.cluster.catalog.CheckRecord;
import io.cutcheck.query.Json;
import io.cutcheck.query.Outcome;
import io.cutcheck.query.Question;
import io.cutcheck.query.Report;
import io.cutcheck.query.Span;
import io.cutcheck.query.Status;
import io.cutcheck.query.Verdict;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/**
 * What the catalog knows of a check's final verdicts, which is all that is left of them once their
 * report is lost. A new report must have the same statuses, though another engine may decide more
 * or less than the one that gave them.
 */
record RecordedVerdicts(CheckRecord record) {
  private static final String LOST = "the report of an earlier engine was lost";

  /** Whether this engine gave all of them, so that it must give the very same again. */
  boolean areOwn() {
    return Report.ENGINE.equals(record.engine()) || !StatusLetters.anyFinal(record.statuses());
  }

  Status status(int at) {
    return StatusLetters.status(record.statuses(), at);
  }

  /** The question as it is to be asked. Only a new witness can bring another engine's back. */
  Question toAsk(int at, Question question) {
    boolean hadWitness = status(at) == Status.HELD || status(at) == Status.MEASURED;
    return hadWitness && !areOwn() ? AmpleBudget.appliedTo(question) : question;
  }

  /** Whether the verdict is final, and shows a bug or bad hardware. */
  boolean areContradictedBy(int at, Verdict second) {
    Status first = status(at);
    if (first == second.status()) {
      return second.outcome() instanceof Outcome.Measured peak
          && peak.value() != record.peaks().getOrDefault(at, peak.value());
    }
    return areOwn()
        ? first.isFinal() && second.status().isFinal()
        : first.isDecided() && second.status().isDecided();
  }

  /** The report in place of a lost one, unless it has yet to answer some of their questions. */
  Optional<Report> restoredFrom(Report computed) {
    var verdicts = new ArrayList<Verdict>();
    for (Verdict second : computed.verdicts()) {
      int at = verdicts.size();
      if (!status(at).isFinal() || status(at) == second.status()) {
        verdicts.add(stillWarning(at, second));
      } else if (areOwn() || second.status() == Status.RUNNING) {
        return Optional.empty();
      } else {
        verdicts.add(stillWarning(at, inPlaceOf(at, second)));
      }
    }
    return Optional.of(computed.withVerdicts(verdicts));
  }

  /** The values of the peaks, also of those that the report can't show. */
  Map<Integer, Long> peaksWith(Report report) {
    Map<Integer, Long> peaks = new TreeMap<>(report.peaks());
    peaks.putAll(record.peaks());
    return peaks;
  }

  private Verdict inPlaceOf(int at, Verdict second) {
    String word = status(at).word();
    String note =
        "%s, in which it was %s; engine %s says %s"
            .formatted(LOST, word, Report.ENGINE, second.status().word());
    Outcome outcome =
        switch (status(at)) {
          case NEVER_HELD -> new Outcome.NeverHeld("recorded", note);
          case AVOIDABLE -> new Outcome.Avoidable("recorded", Optional.empty());
          case INCOMPLETE -> new Outcome.Incomplete("recorded", note, 0);
          case INVALID -> new Outcome.Invalid(note, new Span(0, 0));
          // No cut is ever shown that the checker has not confirmed.
          default ->
              new Outcome.Failed(
                  note + ", so it has no witness to show; ask it ad hoc with a larger budget");
        };
    Map<String, Json> details = new TreeMap<>(second.details());
    details.keySet().retainAll(List.of("description", "expanded", "owner"));
    details.put("restored", Json.string(note));
    var verdict =
        new Verdict(
            second.name(),
            second.query(),
            second.expect(),
            second.skew(),
            outcome,
            second.warnings(),
            details,
            Map.of());
    return outcome.status().isDecided() ? Certification.onTrust(verdict, LOST) : verdict;
  }

  /** What failed under {@code --strict} must not come to pass. */
  private Verdict stillWarning(int at, Verdict verdict) {
    if (!status(at).isFinal()
        || !StatusLetters.warned(record.statuses(), at)
        || !verdict.warnings().isEmpty()) {
      return verdict;
    }
    return new Verdict(
        verdict.name(),
        verdict.query(),
        verdict.expect(),
        verdict.skew(),
        verdict.outcome(),
        List.of("it had a warning, but " + LOST),
        verdict.details(),
        verdict.stats());
  }
}
