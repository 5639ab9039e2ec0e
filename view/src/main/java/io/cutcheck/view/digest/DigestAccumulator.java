package io.cutcheck.view.digest;

import io.cutcheck.query.Consequences;
import io.cutcheck.query.Expectation;
import io.cutcheck.query.Question;
import io.cutcheck.query.Report;
import io.cutcheck.query.Status;
import io.cutcheck.query.Suite;
import io.cutcheck.view.digest.BatchDigest.Kind;
import io.cutcheck.view.issues.Fingerprint;
import io.cutcheck.view.issues.NightFailures;
import io.cutcheck.view.issues.NightFailures.Failure;
import io.cutcheck.view.issues.Subjects;
import io.cutcheck.view.text.Truncation;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/** Counts runs into a {@link BatchDigest}, which names only a bounded number of them. */
public final class DigestAccumulator {
  private static final int LONGEST_QUERY = 2000;

  private final List<Question> questions;

  /** Each run reads these, and a large suite may have to parse a question again. */
  private final List<String> names = new ArrayList<>();

  private final List<Expectation> expectations = new ArrayList<>();
  private final Consequences consequences;
  private final int mostNames;
  private final List<Map<Status, Integer>> counts = new ArrayList<>();
  private final List<RunGroups> groups = new ArrayList<>();
  private final List<PassingRuns> passing = new ArrayList<>();
  private final Map<Integer, List<PeakSpread.RunValue>> peaks = new HashMap<>();
  private final int[] partlyConfirmed;
  private final long[] millis;
  private final RunGroups notices;
  private final List<String> some = new ArrayList<>();
  private final Map<String, List<Failure>> failures = new LinkedHashMap<>();
  private final Map<String, Integer> tags = new HashMap<>();
  private int runs;
  private int running;
  private int failed;
  private int doubtful;
  private int passed;
  private int ungrouped;
  private boolean isBatch = true;

  /** Names at most {@code mostNames} runs in each group. */
  public DigestAccumulator(Suite suite, int mostNames) {
    this.questions = suite.questions();
    this.consequences = Consequences.of(questions);
    this.mostNames = mostNames;
    this.partlyConfirmed = new int[questions.size()];
    this.millis = new long[questions.size()];
    this.notices = new RunGroups(mostNames);
    for (Question question : questions) {
      names.add(question.name());
      expectations.add(question.expect());
      counts.add(new EnumMap<>(Status.class));
      groups.add(new RunGroups(mostNames));
      passing.add(new PassingRuns(tags));
    }
  }

  /** For the runs that one command was given, which are no stored batch. */
  public static DigestAccumulator ofCommand(Suite suite, int mostNames) {
    DigestAccumulator accumulator = new DigestAccumulator(suite, mostNames);
    accumulator.isBatch = false;
    return accumulator;
  }

  public void add(Report report) {
    add(report, List.of());
  }

  /** With the run's tags, each as {@code key=value}. */
  public void add(Report report, List<String> itsTags) {
    String warning = report.warnings().isEmpty() ? null : report.warnings().getFirst();
    add(
        new RunTraits(report.run(), report.events(), itsTags),
        report.verdicts().stream().map(VerdictSummary::of).toList(),
        warning);
    addPeaks(report.run(), report.peaks());
  }

  /** Milliseconds that were spent, by the places of their queries. */
  public void addCosts(List<Long> spent) {
    for (int index = 0; index < spent.size(); index++) {
      millis[index] += spent.get(index);
    }
  }

  /** The values that were measured in a run, by the places of their queries. */
  public void addPeaks(String run, Map<Integer, Long> values) {
    values.forEach(
        (index, value) ->
            peaks
                .computeIfAbsent(index, _ -> new ArrayList<>())
                .add(new PeakSpread.RunValue(run, value)));
  }

  /** A run with a summary for each query. {@code warning} is the run's own, or null. */
  public void add(RunTraits run, List<VerdictSummary> verdicts, String warning) {
    List<Failure> ofRun = new ArrayList<>();
    Map<String, Fingerprint> prints = fingerprints(verdicts);
    boolean troubled = warning != null;
    for (int index = 0; index < verdicts.size(); index++) {
      VerdictSummary verdict = verdicts.get(index);
      counts.get(index).merge(verdict.status(), 1, Integer::sum);
      partlyConfirmed[index] += verdict.partlyConfirmed() ? 1 : 0;
      Kind kind = verdict.problemKind(expectations.get(index));
      if (kind != null) {
        String name = names.get(index);
        Fingerprint print = prints.get(name);
        if (print != null && !print.question().equals(name)) {
          groups.get(index).addFollowing(print, run);
        } else {
          String key = verdict.key() == null ? RunGroups.UNREAD : verdict.key();
          groups.get(index).add(kind, key, run, verdict.leadUp());
          if (print != null) {
            ofRun.add(new Failure(print, verdict.subjects()));
            verdict
                .furtherKeys()
                .forEach(it -> ofRun.add(new Failure(new Fingerprint(name, it), Subjects.NONE)));
          }
        }
        ungrouped += verdict.key() == null ? 1 : 0;
        troubled = true;
      }
      passing.get(index).add(run, kind == null && verdict.status() != Status.RUNNING);
    }
    if (warning != null) {
      notice(Kind.WARNED, warning, run.name());
    }
    if (some.size() < mostNames) {
      some.add(run.name());
    }
    failures.put(run.name(), ofRun);
    run.tags().forEach(tag -> tags.merge(tag, 1, Integer::sum));
    boolean fails = !ofRun.isEmpty();
    boolean runsOn = verdicts.stream().anyMatch(verdict -> verdict.status() == Status.RUNNING);
    runs++;
    running += runsOn ? 1 : 0;
    failed += fails ? 1 : 0;
    doubtful += troubled && !fails ? 1 : 0;
    passed += troubled || runsOn ? 0 : 1;
  }

  private Map<String, Fingerprint> fingerprints(List<VerdictSummary> verdicts) {
    Map<String, String> keys = new HashMap<>();
    for (int index = 0; index < verdicts.size(); index++) {
      if (verdicts.get(index).problemKind(expectations.get(index)) == Kind.FAILED) {
        keys.put(names.get(index), verdicts.get(index).key());
      }
    }
    return RunFingerprints.of(keys, consequences);
  }

  /** A run that has no verdicts, and why. */
  public void addWithout(Kind kind, String key, String run) {
    runs++;
    doubtful++;
    notice(kind, key, run);
  }

  /** Says something about a run that is counted already. */
  public void notice(Kind kind, String key, String run) {
    notices.add(
        kind,
        Truncation.truncate(key, VerdictSummary.LONGEST_KEY),
        RunTraits.named(run),
        List.of());
  }

  /** The counts, without the groups. */
  public BatchResults results(String batch, String suite) {
    List<BatchResults.QueryResult> queries =
        IntStream.range(0, questions.size())
            .mapToObj(
                index ->
                    new BatchResults.QueryResult(
                        names.get(index),
                        failedOf(index),
                        decidedOf(index),
                        reachedOf(index),
                        isUnreached(index),
                        spreadOf(index)))
            .toList();
    return new BatchResults(
        batch, suite, runs, running, failed, doubtful, passed, null, null, queries);
  }

  private int failedOf(int index) {
    return groups.get(index).failures();
  }

  private int decidedOf(int index) {
    return counts.get(index).entrySet().stream()
        .mapToInt(count -> count.getKey().isDecided() ? count.getValue() : 0)
        .sum();
  }

  /** Null unless the query is expected to hold sometimes. */
  private Integer reachedOf(int index) {
    return expectations.get(index) == Expectation.SOMETIMES ? heldOf(index) : null;
  }

  private int heldOf(int index) {
    return counts.get(index).getOrDefault(Status.HELD, 0);
  }

  /** A rejected run is undecided: it may have reached the state. A command needs several runs. */
  private boolean isUnreached(int index) {
    int judged = isBatch || runs > 1 ? runs : 0;
    return expectations.get(index).isMissedOver(judged, decidedOf(index), heldOf(index));
  }

  private PeakSpread spreadOf(int index) {
    return PeakSpread.of(
        questions.get(index).query().modality(), peaks.getOrDefault(index, List.of()), mostNames);
  }

  /** The failures, to be sorted into issues with those of other nights. */
  public NightFailures failures(String batch, String suite) {
    var night = new NightFailures(batch, suite);
    failures.forEach(night::add);
    return night;
  }

  Map<String, List<Failure>> failuresByRun() {
    return failures;
  }

  /** It has no issues until it is {@linkplain BatchDigest#judged judged}. */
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
        null,
        null,
        null,
        CommonTraits.commonest(tags, runs),
        List.of(),
        List.of(),
        notices.list(PassingRuns.none()),
        rows,
        some,
        QuestionCosts.of(
            questions, millis, at -> counts.get(at).getOrDefault(Status.INCOMPLETE, 0)));
  }

  private BatchDigest.Row row(int index) {
    Question question = questions.get(index);
    Map<String, Integer> byWord = new LinkedHashMap<>();
    counts.get(index).forEach((status, count) -> byWord.put(status.word(), count));
    return new BatchDigest.Row(
        question.name(),
        Truncation.truncate(question.query().written(), LONGEST_QUERY),
        question.notes().description(),
        question.notes().owner(),
        question.expect().word(),
        byWord,
        partlyConfirmed[index],
        isUnreached(index),
        spreadOf(index),
        groups.get(index).list(passing.get(index)));
  }

  public String name(int question) {
    return names.get(question);
  }

  public Expectation expectation(int question) {
    return expectations.get(question);
  }
}
