package io.cutcheck.cluster.jobs;

import io.cutcheck.check.Certification;
import io.cutcheck.cluster.catalog.check.Failure;
import io.cutcheck.cluster.catalog.check.Findings;
import io.cutcheck.cluster.catalog.check.Results;
import io.cutcheck.cluster.gate.batch.FailureRows;
import io.cutcheck.cluster.gate.batch.ResultLetters;
import io.cutcheck.cluster.gate.batch.Witnesses;
import io.cutcheck.query.Json;
import io.cutcheck.query.Outcome;
import io.cutcheck.query.Question;
import io.cutcheck.query.Report;
import io.cutcheck.query.Span;
import io.cutcheck.query.Status;
import io.cutcheck.query.UnknownStrings;
import io.cutcheck.query.Verdict;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * What the catalog knows of a check's final verdicts, which is all that is left of them once their
 * report is lost. A new report must have the same statuses, though another engine may decide more
 * or less than the one that gave them.
 *
 * @param areOwn whether this engine gave all of them, so that it must give the very same again
 */
record RecordedVerdicts(Findings found, boolean areOwn) {
  private static final String RECORDED = "recorded";
  private static final String LOST = "the report of an earlier engine was lost";
  private static final String NO_WITNESS =
      ". The first status stands, but its witness is not found again; to look further, check the"
          + " run against a new version of the suite";

  RecordedVerdicts(Findings found) {
    this(found, Report.ENGINE.equals(found.engine()) || !found.results().anyFinal());
  }

  Status status(int at) {
    return ResultLetters.status(found.results().statuses(), at);
  }

  /** The question as it is to be asked. A witness that was not kept must be found again. */
  Question toAsk(int at, Question question) {
    boolean mustBeFound = hadWitness(at) && !areOwn() && !found.witnesses().containsKey(at);
    Question asked = !areOwn() && status(at).isDecided() ? question.asDecidedEarlier() : question;
    return mustBeFound ? AmpleBudget.appliedTo(asked) : asked;
  }

  /** The verdict, or the recorded one if this engine leaves that open and its witness was kept. */
  Verdict orWithKeptWitness(int at, Verdict second, List<String> processes) {
    if (areOwn() || !hadWitness(at) || second.status().isDecided()) {
      return second;
    }
    return Optional.ofNullable(found.witnesses().get(at))
        .flatMap(text -> Witnesses.decode(text, processes))
        .<Outcome>map(
            cut ->
                status(at) == Status.HELD
                    ? new Outcome.Held(RECORDED, cut)
                    : new Outcome.Measured(RECORDED, found.results().peaks().get(at), cut))
        .map(outcome -> restored(second, outcome, note(at, second)))
        .orElse(second);
  }

  private boolean hadWitness(int at) {
    return status(at) == Status.HELD || status(at) == Status.MEASURED;
  }

  /** Whether the verdict is final, and shows a bug or bad hardware. */
  boolean areContradictedBy(int at, Verdict second) {
    Status first = status(at);
    if (first == second.status()) {
      return second.outcome() instanceof Outcome.Measured peak
          && peak.value() != found.results().peaks().getOrDefault(at, peak.value());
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
      } else if (areOwn()
          || second.status() == Status.RUNNING
          || hadWitness(at) && !second.status().isFinal()) {
        return Optional.empty();
      } else {
        verdicts.add(stillWarning(at, inPlaceOf(at, second)));
      }
    }
    return Optional.of(computed.withVerdicts(verdicts));
  }

  /**
   * What the row is to keep of this report. What it has of a final verdict stays as it is, since a
   * report that was made again may show less.
   */
  Findings with(Report report) {
    String statuses = ResultLetters.of(report, found.results().statuses());
    List<Integer> partial =
        IntStream.range(0, report.verdicts().size())
            .filter(at -> isOnTrust(at, report.verdicts().get(at)))
            .boxed()
            .toList();
    var peaks = new TreeMap<>(report.peaks());
    peaks.putAll(found.results().peaks());
    var witnesses = new TreeMap<>(Witnesses.of(report));
    witnesses.putAll(found.witnesses());
    var unknown = new TreeMap<Integer, List<Integer>>();
    for (int at = 0; at < report.verdicts().size(); at++) {
      unknown.put(at, UnknownStrings.in(report.verdicts().get(at)));
    }
    unknown.values().removeIf(List::isEmpty);
    return new Findings(
        new Results(statuses, !report.warnings().isEmpty(), partial, peaks, unknown),
        failuresWith(report),
        areOwn() ? Report.ENGINE : null,
        witnesses,
        report.verdicts().stream()
            .allMatch(it -> !it.status().isDecided() || Certification.in(it).isPresent()));
  }

  private boolean isOnTrust(int at, Verdict shown) {
    return Certification.isPartial(shown) || hadWitness(at) && !shown.status().isDecided();
  }

  private List<Failure> failuresWith(Report report) {
    List<Failure> kept =
        found.failures().stream()
            .filter(it -> it.question() != Failure.WHOLE_RUN && status(it.question()).isFinal())
            .toList();
    Set<Integer> places = kept.stream().map(Failure::question).collect(Collectors.toSet());
    return Stream.concat(
            kept.stream(),
            FailureRows.of(report).stream().filter(it -> !places.contains(it.question())))
        .sorted(Comparator.comparingInt(Failure::question))
        .toList();
  }

  private String note(int at, Verdict second) {
    return "%s, in which it was %s; engine %s says %s"
        .formatted(LOST, status(at).word(), Report.ENGINE, second.status().word());
  }

  private Verdict inPlaceOf(int at, Verdict second) {
    String note = note(at, second);
    Outcome outcome =
        switch (status(at)) {
          case NEVER_HELD -> new Outcome.NeverHeld(RECORDED, note);
          case AVOIDABLE -> new Outcome.Avoidable(RECORDED, Optional.empty());
          case INCOMPLETE -> new Outcome.Incomplete(RECORDED, note, 0);
          // Neither is ever shown without a witness. The row keeps the status.
          case HELD, MEASURED -> new Outcome.Failed(note + NO_WITNESS);
          default -> new Outcome.Invalid(note, new Span(0, 0));
        };
    return restored(second, outcome, note);
  }

  private static Verdict restored(Verdict second, Outcome outcome, String note) {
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
        || !ResultLetters.warned(found.results().statuses(), at)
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
