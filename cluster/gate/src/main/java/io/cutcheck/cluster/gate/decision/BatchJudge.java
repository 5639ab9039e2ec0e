package io.cutcheck.cluster.gate.decision;

import io.cutcheck.cluster.catalog.Catalog;
import io.cutcheck.cluster.catalog.gate.Night;
import io.cutcheck.cluster.common.Unavailable;
import io.cutcheck.cluster.gate.Baseline;
import io.cutcheck.cluster.gate.DigestService;
import io.cutcheck.cluster.gate.batch.BatchFailures;
import io.cutcheck.cluster.gate.batch.BatchTally.Counted;
import io.cutcheck.cluster.gate.history.BatchSize;
import io.cutcheck.cluster.gate.history.KnownIssues;
import io.cutcheck.cluster.gate.history.ReadRecords;
import io.cutcheck.view.digest.BatchDigest;
import io.cutcheck.view.digest.BatchState;
import io.cutcheck.view.digest.Judgement;
import io.cutcheck.view.digest.Shortfall;
import io.cutcheck.view.issues.Fingerprint;
import io.cutcheck.view.issues.Issue;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Holds one count of a batch against the records as they are now. */
public final class BatchJudge {
  private final Catalog catalog;
  private final Counted counted;
  private final String suite;
  private final String ownLine;
  private final ReadRecords.Records records;
  private final KnownIssues known;

  /**
   * @param named the issues to which the batch's standing has given its fingerprints
   */
  public BatchJudge(Catalog catalog, Counted counted, String suite, Map<Fingerprint, String> named)
      throws Unavailable {
    this.catalog = catalog;
    this.counted = counted;
    this.suite = suite;
    ownLine = Baseline.of(counted.row()).nightsOf();
    records = catalog.readRecent(new ReadRecords(suite, ownLine, counted.row().id()));
    known = new KnownIssues(records.issues()).with(named);
  }

  public KnownIssues known() {
    return known;
  }

  /**
   * @param since what that other batch has, or null
   */
  public DigestService.Judged by(Baseline asked, Night since) throws Unavailable {
    Baseline baseline = asked.within(counted.row());
    ReadRecords.Records line =
        ownLine != null || baseline.nightsOf() == null
            ? records
            : catalog.readRecent(new ReadRecords(suite, baseline.nightsOf(), counted.row().id()));
    return judge(baseline, Optional.ofNullable(since), line);
  }

  private DigestService.Judged judge(
      Baseline baseline, Optional<Night> since, ReadRecords.Records line) {
    List<Night> nights = line.nights();
    List<Night> usual =
        Stream.concat(nights.reversed().stream(), line.otherSuites().stream()).toList();
    int runs = counted.failures().size();
    Optional<Shortfall> shortfall = BatchSize.shortfall(counted.row(), runs, usual.stream());
    boolean isWhole = BatchSize.isWhole(counted.row(), runs, usual.stream());
    BatchFailures tonight = isWhole ? counted.failures() : counted.failures().cutShort();
    var used = new Baseline(baseline.line(), baseline.base(), since.map(Night::batch).orElse(null));
    Gate gate = Gate.of(tonight, line.line(), since, known);
    BatchDigest counts = shortfall.isEmpty() ? counted.digest() : counted.digest().cutShort();
    List<Issue> issues =
        QuestionOwners.of(counted.digest()).assign(gate.answer().issues(), gate.answer());
    NightComparison ending =
        baseline.line() == null || nights.isEmpty() ? gate.answer() : gate.byLine();
    var judgement =
        new Judgement(
            BatchState.of(counts, shortfall.isPresent(), gate.hasUnexcused()),
            baseline.line(),
            baseline.base(),
            used.kind(),
            since.isEmpty() && baseline.nightsOf() != null && nights.isEmpty(),
            (int) issues.stream().filter(Issue::alarming).count(),
            counted.doubted(),
            isWhole && !counted.mayLackRuns(),
            Judgement.Source.UNRECORDED);
    Predicate<Issue> isListed = it -> ending.endsTonight(it) || !"gone".equals(it.state());
    List<Issue> listed = issues.stream().filter(isListed).toList();
    BatchDigest digest =
        counts.judged(
            judgement,
            shortfall.orElse(null),
            since.or(() -> nights.reversed().stream().findFirst()).map(Night::batch).orElse(null),
            listed,
            dormant(gate.answer(), issues, listed),
            gate.answer()::shownIssueOf);
    return new DigestService.Judged(counted, used, known, gate, digest);
  }

  /** Every issue that the line would excuse, and that is not listed. */
  private List<Issue.Dormant> dormant(
      NightComparison answer, List<Issue> inSight, List<Issue> listed) {
    Map<String, List<Fingerprint>> open = answer.open();
    listed.forEach(it -> open.remove(it.id()));
    Map<String, String> lastSeen =
        inSight.stream().collect(Collectors.toMap(Issue::id, Issue::lastSeen));
    var owners = QuestionOwners.of(counted.digest());
    return open.entrySet().stream()
        .map(
            it ->
                new Issue.Dormant(
                    it.getKey(),
                    lastSeen.get(it.getKey()),
                    owners.ownersOf(it.getValue()),
                    answer.allowance(it.getValue())))
        .filter(it -> it.allowance() != null)
        .toList();
  }
}
