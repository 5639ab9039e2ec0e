package io.cutcheck.cluster.gate;

import io.cutcheck.cluster.catalog.Catalog;
import io.cutcheck.cluster.catalog.gate.GateRow;
import io.cutcheck.cluster.catalog.gate.GateTable;
import io.cutcheck.cluster.catalog.gate.Night;
import io.cutcheck.cluster.common.Unavailable;
import io.cutcheck.cluster.gate.BatchTally.Counted;
import io.cutcheck.view.digest.BatchDigest;
import io.cutcheck.view.digest.BatchState;
import io.cutcheck.view.digest.Judgement;
import io.cutcheck.view.digest.Shortfall;
import io.cutcheck.view.issues.Issue;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;

/** Holds one count of a batch against the records, as one gate does or as all of its gates do. */
final class BatchJudge {

  /** A reader's gate that fails for other issues must not hide the one that failed a build. */
  private static final Comparator<Answer> GRAVITY =
      Comparator.comparing((Answer it) -> it.judgement().state())
          .thenComparing(it -> !it.gate().readOnly())
          .thenComparingInt(it -> it.judgement().news());

  private record Answer(GateRow gate, DigestService.Judged judged) {
    Judgement judgement() {
      return judged.digest().gate();
    }
  }

  private final Catalog catalog;
  private final Counted counted;
  private final String suite;
  private final String ownLine;
  private final ReadRecords.Records records;
  private final KnownIssues known;

  BatchJudge(Catalog catalog, Counted counted, String suite) throws Unavailable {
    this.catalog = catalog;
    this.counted = counted;
    this.suite = suite;
    ownLine = Baseline.of(counted.row()).nightsOf();
    records = catalog.readRecent(new ReadRecords(suite, ownLine, counted.row().id()));
    known = new KnownIssues(records.issues());
  }

  KnownIssues known() {
    return known;
  }

  /** What is remembered of a gate with these options. */
  GateRow gate(Baseline asked, Night since, boolean readOnly) {
    return new GateRow(since, ownLine == null ? asked.nightsOf() : null, readOnly);
  }

  /**
   * With every issue that another gate fails on. The reader's own options count until a token that
   * may write has gated the batch.
   */
  DigestService.Judged gravest(GateRow own, Baseline asked) throws Unavailable {
    var gates = new ArrayList<>(records.gates());
    if (gates.stream().allMatch(GateRow::readOnly)) {
      gates.addFirst(own);
    }
    List<Answer> answers = answers(gates, asked);
    Answer gravest = Collections.max(answers, GRAVITY);
    List<NightComparison> others =
        answers.stream()
            .filter(it -> !it.gate().equals(gravest.gate()) && !it.gate().readOnly())
            .map(it -> it.judged().gate())
            .filter(Gate::hasUnexcused)
            .map(Gate::answer)
            .toList();
    return others.isEmpty() ? gravest.judged() : by(gravest.gate(), asked, others);
  }

  /** The options of the gate that readers would miss least; null while there is room for more. */
  String laxest(boolean readOnly) throws Unavailable {
    List<GateRow> alike = records.gates().stream().filter(it -> it.readOnly() == readOnly).toList();
    if (alike.size() < GateTable.MOST_GATES) {
      return null;
    }
    return Collections.min(answers(alike, Baseline.NONE), GRAVITY).gate().options();
  }

  private List<Answer> answers(List<GateRow> gates, Baseline asked) throws Unavailable {
    var answers = new ArrayList<Answer>();
    for (GateRow gate : gates) {
      answers.add(new Answer(gate, by(gate, asked)));
    }
    return answers;
  }

  DigestService.Judged by(GateRow gate, Baseline asked) throws Unavailable {
    return by(gate, asked, List.of());
  }

  private DigestService.Judged by(GateRow gate, Baseline asked, List<NightComparison> others)
      throws Unavailable {
    Baseline baseline = asked.within(counted.row());
    if (ownLine == null && !Objects.equals(gate.line(), baseline.nightsOf())) {
      baseline = new Baseline(null, gate.line(), null);
    }
    ReadRecords.Records line =
        ownLine != null || baseline.nightsOf() == null
            ? records
            : catalog.readRecent(new ReadRecords(suite, baseline.nightsOf(), counted.row().id()));
    return judge(baseline, Optional.ofNullable(gate.since()), line, others);
  }

  private DigestService.Judged judge(
      Baseline baseline,
      Optional<Night> since,
      ReadRecords.Records line,
      List<NightComparison> others) {
    List<Night> nights = line.nights();
    Optional<Shortfall> shortfall =
        BatchSize.shortfall(
            counted.row(),
            counted.failures().size(),
            Stream.concat(nights.reversed().stream(), line.otherSuites().stream()));
    BatchFailures tonight =
        shortfall.isEmpty() ? counted.failures() : counted.failures().cutShort();
    var used = new Baseline(baseline.line(), baseline.base(), since.map(Night::batch).orElse(null));
    Gate gate = Gate.of(tonight, line.line(baseline.nightsOf()), since, known);
    BatchDigest counts = shortfall.isEmpty() ? counted.digest() : counted.digest().cutShort();
    List<NightComparison> answers =
        Stream.concat(Stream.of(gate.answer()), others.stream()).toList();
    List<Issue> issues = issuesOf(answers);
    NightComparison ending =
        baseline.line() == null || nights.isEmpty() ? gate.answer() : gate.byLine();
    var judgement =
        new Judgement(
            BatchState.of(counts, shortfall.isPresent(), gate.hasUnexcused()),
            baseline.line(),
            baseline.base(),
            used.kind(),
            (int) issues.stream().filter(Issue::alarming).count(),
            counted.doubted(),
            shortfall.isEmpty() && !counted.mayLackRuns());
    BatchDigest digest =
        counts.judged(
            judgement,
            shortfall.orElse(null),
            since.or(() -> nights.reversed().stream().findFirst()).map(Night::batch).orElse(null),
            issues.stream()
                .filter(issue -> ending.endsTonight(issue) || !"gone".equals(issue.state()))
                .toList(),
            gate.answer()::shownIssueOf);
    return new DigestService.Judged(counted, used, known, gate, answers, digest);
  }

  /** The first answer's, but each as alarming as any answer finds it. */
  private List<Issue> issuesOf(List<NightComparison> answers) {
    var byId = new LinkedHashMap<String, Issue>();
    for (NightComparison answer : answers) {
      for (Issue issue : QuestionOwners.of(counted.digest()).assign(answer.issues(), answer)) {
        if (issue.alarming() || answer.equals(answers.getFirst())) {
          byId.merge(issue.id(), issue, (first, later) -> first.alarming() ? first : later);
        }
      }
    }
    return byId.values().stream().sorted(NightComparison.MOST_URGENT_FIRST).toList();
  }
}
