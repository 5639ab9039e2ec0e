package io.cutcheck.view.digest;

import io.cutcheck.check.Certification;
import io.cutcheck.check.Reason;
import io.cutcheck.query.Outcome;
import io.cutcheck.query.Question;
import io.cutcheck.query.Report;
import io.cutcheck.query.Status;
import io.cutcheck.query.Suite;
import io.cutcheck.query.Verdict;
import io.cutcheck.view.digest.BatchDigest.Kind;
import io.cutcheck.view.text.Truncation;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/** Counts runs into a {@link BatchDigest}, keeping only a bounded number of names. */
public final class DigestAccumulator {
  private static final int LONGEST_KEY = 200;
  private static final int LONGEST_QUERY = 2000;

  /**
   * What a digest needs of a verdict.
   *
   * @param key what a verdict that needs attention is grouped by; null if it is not yet read
   */
  public record VerdictSummary(Status status, boolean warned, boolean partlyConfirmed, String key) {
    public static VerdictSummary of(Verdict verdict) {
      String warning = verdict.warnings().isEmpty() ? "" : verdict.warnings().getFirst();
      String key =
          switch (verdict.outcome()) {
            case Outcome.Invalid invalid -> invalid.message();
            case Outcome.Incomplete _ -> "the budget ran out";
            case Outcome.Cancelled _ -> "cancelled";
            case Outcome _ when !verdict.isUnexpected() -> warning;
            case Outcome.Avoidable _ -> "some schedule avoids it";
            case Outcome.NeverHeld _ -> "false at every consistent cut";
            default -> Reason.in(verdict).map(Reason::key).orElse("held");
          };
      return new VerdictSummary(
          verdict.status(),
          !warning.isEmpty(),
          Certification.isPartial(verdict),
          Truncation.truncate(key, LONGEST_KEY));
    }

    /** Null if the verdict needs no attention, or is still running. */
    public Kind problemKind(Status expect) {
      return switch (status) {
        case RUNNING -> null;
        case INVALID -> Kind.INVALID;
        case INCOMPLETE, CANCELLED -> Kind.INCOMPLETE;
        default -> status != expect ? Kind.FAILED : warned ? Kind.WARNED : null;
      };
    }
  }

  private final List<Question> questions;
  private final int mostNames;
  private final List<Map<Status, Integer>> counts = new ArrayList<>();
  private final List<RunGroups> groups = new ArrayList<>();
  private final int[] partlyConfirmed;
  private final RunGroups notices;
  private final List<String> some = new ArrayList<>();
  private int runs;
  private int running;
  private int failed;
  private int doubtful;
  private int passed;
  private int ungrouped;

  /** Names at most {@code mostNames} runs in each group. */
  public DigestAccumulator(Suite suite, int mostNames) {
    this.questions = suite.questions();
    this.mostNames = mostNames;
    this.partlyConfirmed = new int[questions.size()];
    this.notices = new RunGroups(mostNames);
    for (Question _ : questions) {
      counts.add(new EnumMap<>(Status.class));
      groups.add(new RunGroups(mostNames));
    }
  }

  public void add(Report report) {
    String warning = report.warnings().isEmpty() ? null : report.warnings().getFirst();
    add(report.run(), report.verdicts().stream().map(VerdictSummary::of).toList(), warning);
  }

  /** A run with a note for each query. {@code warning} is the run's own, or null. */
  public void add(String run, List<VerdictSummary> notes, String warning) {
    boolean fails = false;
    boolean troubled = warning != null;
    for (int index = 0; index < notes.size(); index++) {
      VerdictSummary note = notes.get(index);
      counts.get(index).merge(note.status(), 1, Integer::sum);
      partlyConfirmed[index] += note.partlyConfirmed() ? 1 : 0;
      Kind kind = note.problemKind(questions.get(index).expect());
      if (kind != null) {
        groups.get(index).add(kind, note.key() == null ? "" : note.key(), run);
        ungrouped += note.key() == null ? 1 : 0;
        fails |= kind == Kind.FAILED;
        troubled = true;
      }
    }
    if (warning != null) {
      notice(Kind.WARNED, warning, run);
    }
    if (some.size() < mostNames) {
      some.add(run);
    }
    boolean runsOn = notes.stream().anyMatch(note -> note.status() == Status.RUNNING);
    runs++;
    running += runsOn ? 1 : 0;
    failed += fails ? 1 : 0;
    doubtful += troubled && !fails ? 1 : 0;
    passed += troubled || runsOn ? 0 : 1;
  }

  /** A run that has no verdicts, and why. */
  public void addWithout(Kind kind, String key, String run) {
    runs++;
    doubtful++;
    notice(kind, key, run);
  }

  /** Says something about a run that is counted already. */
  public void notice(Kind kind, String key, String run) {
    notices.add(kind, Truncation.truncate(key, LONGEST_KEY), run);
  }

  public BatchDigest digest(String batch, String suite) {
    List<BatchDigest.Row> rows =
        IntStream.range(0, questions.size())
            .boxed()
            .sorted(Comparator.comparing(groups::get, RunGroups.MOST_SEVERE_FIRST))
            .map(this::row)
            .toList();
    return new BatchDigest(
        batch,
        suite,
        runs,
        running,
        failed,
        doubtful,
        passed,
        ungrouped,
        notices.list(),
        rows,
        some);
  }

  private BatchDigest.Row row(int index) {
    Question question = questions.get(index);
    Map<String, Integer> byWord = new LinkedHashMap<>();
    counts.get(index).forEach((status, count) -> byWord.put(status.word(), count));
    return new BatchDigest.Row(
        question.name(),
        Truncation.truncate(question.query().text(), LONGEST_QUERY),
        question.expect().word(),
        byWord,
        partlyConfirmed[index],
        groups.get(index).list());
  }
}
