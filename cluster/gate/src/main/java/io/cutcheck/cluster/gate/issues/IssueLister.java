package io.cutcheck.cluster.gate.issues;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.cutcheck.cluster.catalog.Catalog;
import io.cutcheck.cluster.catalog.batch.BatchRow;
import io.cutcheck.cluster.catalog.gate.Night;
import io.cutcheck.cluster.common.Prefixes;
import io.cutcheck.cluster.common.Unavailable;
import io.cutcheck.cluster.gate.Baseline;
import io.cutcheck.cluster.gate.DigestService;
import io.cutcheck.cluster.gate.GateProblem;
import io.cutcheck.cluster.gate.SuiteSource;
import io.cutcheck.cluster.gate.batch.BatchFailures;
import io.cutcheck.cluster.gate.batch.BatchHead;
import io.cutcheck.cluster.gate.batch.BatchReader;
import io.cutcheck.cluster.gate.batch.BatchTally;
import io.cutcheck.cluster.gate.batch.ListBatches;
import io.cutcheck.cluster.gate.decision.IssueNights;
import io.cutcheck.cluster.gate.decision.IssueSorter;
import io.cutcheck.cluster.gate.decision.NightComparison;
import io.cutcheck.cluster.gate.decision.NightComparison.Marks;
import io.cutcheck.cluster.gate.decision.QuestionOwners;
import io.cutcheck.cluster.gate.history.KnownIssues;
import io.cutcheck.cluster.gate.history.LineBugs;
import io.cutcheck.cluster.gate.history.LineMutes;
import io.cutcheck.cluster.gate.history.ReadOpenFailures;
import io.cutcheck.cluster.gate.history.ReadRecords;
import io.cutcheck.cluster.gate.history.RecordedLine;
import io.cutcheck.view.digest.NightVersions;
import io.cutcheck.view.issues.Fingerprint;
import io.cutcheck.view.issues.Issue;
import io.cutcheck.view.issues.NightFailures;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * Lists the failures of all of a suite's batches, gated or not, in all their versions. It writes
 * nothing and the gate never reads it. What is alarming is for the latest night's gate to say.
 */
public final class IssueLister {
  private static final long CACHED_BYTES = 24 << 20;

  private record Key(long batchId, long changed, List<BatchHead.Version> versions) {}

  /** A batch's failures in each version, and in all, where each run counts once. */
  private record Failed(List<BatchFailures> byVersion, BatchFailures joined) {}

  private record Listed(BatchHead head, BatchFailures failures) {}

  /**
   * A suite's issues as of its latest batch.
   *
   * @param all null if no batch was asked the suite
   * @param batches each version of each, the oldest first
   * @param rows those of the batches, by their ids
   * @param ungrouped how many failures have no fingerprint yet
   */
  record Listing(
      KnownIssues known,
      NightComparison all,
      List<Issue> issues,
      List<BatchFailures> batches,
      Map<Long, BatchRow> rows,
      int ungrouped) {}

  private final Catalog catalog;
  private final SuiteSource suites;
  private final BatchReader reader;
  private final DigestService digests;
  private final Cache<Key, Failed> cache =
      Caffeine.newBuilder()
          .maximumWeight(CACHED_BYTES)
          .<Key, Failed>weigher((_, it) -> (1 + it.byVersion.size()) * it.joined.bytes())
          .expireAfterAccess(Duration.ofHours(24))
          .executor(Runnable::run)
          .build();

  public IssueLister(
      Catalog catalog, SuiteSource suites, BatchReader reader, DigestService digests) {
    this.catalog = catalog;
    this.suites = suites;
    this.reader = reader;
    this.digests = digests;
  }

  /** It looks only at the batches that are readable. */
  Listing list(String suite, Prefixes readable) throws Unavailable, InterruptedException {
    ReadRecords.Records records = catalog.read(new ReadRecords(suite, null, 0));
    if (!records.exists()) {
      throw GateProblem.notFound("suite " + suite);
    }
    var known = new KnownIssues(records.issues());
    List<BatchHead> heads =
        catalog
            .readRecent(
                new ListBatches(
                    readable, suite, null, null, Long.MAX_VALUE, ReadRecords.MOST_NIGHTS))
            .batches()
            .reversed();
    if (heads.isEmpty()) {
      return new Listing(known, null, List.of(), List.of(), Map.of(), 0);
    }
    var versions = new ArrayList<BatchFailures>();
    var batches = new ArrayList<Listed>();
    for (BatchHead head : heads) {
      Failed failed = failures(head, suite);
      failed.byVersion.forEach(it -> versions.add(head.shortfall() == null ? it : it.cutShort()));
      batches.add(
          new Listed(head, head.shortfall() == null ? failed.joined : failed.joined.cutShort()));
    }
    NightComparison all = compare(batches, known);
    LineStates states = LineStates.read(catalog, suite, heads, known);
    var byId = new HashMap<String, Issue>();
    describe(suite, batches, all, readable).forEach(it -> byId.put(it.id(), it));
    // A pull request says nothing of an issue that any other batch has.
    List<Listed> nights =
        batches.stream().filter(it -> it.head.row().declared().base() == null).toList();
    if (!nights.isEmpty() && nights.size() < batches.size()) {
      var issueOf = new HashMap<Fingerprint, String>();
      all.members().values().forEach(its -> its.forEach(it -> issueOf.put(it, all.issueOf(it))));
      // Nor does any other batch say that what only pull requests have is fixed.
      Map<String, List<Fingerprint>> members = all.members();
      byId.replaceAll(
          (id, it) ->
              "gone".equals(it.state()) && !states.haveHad(members.get(id))
                  ? it.inState("ongoing")
                  : it);
      describe(suite, nights, compare(nights, known.with(issueOf)), readable)
          .forEach(it -> byId.put(it.id(), it));
    }
    List<Issue> issues =
        QuestionOwners.ofLatest(suite, heads, suites, all)
            .assign(byId.values().stream().sorted(NightComparison.MOST_URGENT_FIRST).toList(), all);
    return new Listing(
        known,
        all,
        states.addTo(issues, all),
        versions,
        heads.stream().map(BatchHead::row).collect(Collectors.toMap(BatchRow::id, row -> row)),
        batches.stream().mapToInt(it -> it.failures.runs().unread()).sum());
  }

  /** As of the last of these batches. */
  private List<Issue> describe(
      String suite, List<Listed> batches, NightComparison compared, Prefixes readable)
      throws Unavailable, InterruptedException {
    var lines = new HashMap<String, String>();
    batches.stream()
        .map(it -> it.head.row())
        .forEach(row -> lines.compute(row.name(), (_, _) -> row.declared().line()));
    List<String> questions =
        compared.members().values().stream()
            .flatMap(List::stream)
            .map(Fingerprint::question)
            .distinct()
            .toList();
    BatchHead latest = batches.getLast().head;
    var ofLines =
        new IssueNights.OfLines(
            lines,
            catalog.readRecent(
                new ReadOpenFailures(suite, questions, readable, latest.row().id())));
    return compared.issues(marks(latest, suite, compared.marks()), ofLines);
  }

  /** The last of the batches, with the nights that there would be if each had been gated. */
  private static NightComparison compare(List<Listed> batches, KnownIssues known) {
    var sorter = new IssueSorter(known);
    var nights = new ArrayList<Night>();
    for (Listed batch : batches.subList(0, batches.size() - 1)) {
      sorter.sort(batch.failures.runs());
      nights.add(batch.failures.reportedWhole(sorter::issueOf).closing(List.of()));
    }
    RecordedLine line = RecordedLine.of(nights);
    var bugs = new LineBugs(line, known);
    return new NightComparison(
        batches.getLast().failures,
        line,
        bugs,
        new LineMutes(known, line, bugs),
        _ -> false,
        known);
  }

  /** Without a line or base the gate finds everything new, so then the batches tell the states. */
  private Marks marks(BatchHead latest, String suite, Marks byBatches)
      throws Unavailable, InterruptedException {
    var gates =
        new Marks(
            new HashSet<>(), new HashSet<>(), new HashSet<>(), new HashSet<>(), new HashSet<>());
    for (BatchHead.Version version : latest.versionsOf(suite)) {
      gates.addAll(digests.judge(latest.row(), version, Baseline.NONE, 0).gate().answer().marks());
    }
    if (Baseline.of(latest.row()).nightsOf() != null) {
      return gates;
    }
    gates.escalating().addAll(byBatches.escalating());
    return new Marks(
        byBatches.novel(), Set.of(), gates.escalating(), byBatches.variants(), gates.alarming());
  }

  private Failed failures(BatchHead head, String suite) throws Unavailable, InterruptedException {
    var key = new Key(head.row().id(), head.row().changed(), head.versionsOf(suite));
    if (cache.getIfPresent(key) instanceof Failed kept) {
      return kept;
    }
    // It is never of a state before the key's, and a later one has another key.
    Failed failed =
        key.versions.size() == 1
            ? ofOnly(head, key.versions.getFirst())
            : reader.inTurn(() -> count(head, key.versions));
    cache.asMap().keySet().removeIf(old -> old.batchId == key.batchId && old.changed < key.changed);
    cache.put(key, failed);
    return failed;
  }

  private Failed ofOnly(BatchHead head, BatchHead.Version version)
      throws Unavailable, InterruptedException {
    BatchFailures only = digests.count(head.row(), version, 0).failures();
    return joined(List.of(only), only.runs());
  }

  private Failed count(BatchHead head, List<BatchHead.Version> versions) throws Unavailable {
    var night = new NightVersions();
    var byVersion = new ArrayList<BatchFailures>();
    for (BatchHead.Version version : versions) {
      var tally = new BatchTally(reader, head.row(), version, suites.suite(version.exact()), 0);
      night.add(version.shown(), tally.accumulator());
      byVersion.add(tally.counted().failures());
    }
    return joined(byVersion, night.join(head.row().name()));
  }

  private static Failed joined(List<BatchFailures> byVersion, NightFailures all) {
    var asked = new TreeMap<String, Night.Asked>();
    for (BatchFailures version : byVersion) {
      for (Night.Asked it : version.asked().values()) {
        var any =
            new Night.Asked(it.question(), NightComparison.ANY_WORDING, it.decided(), it.closed());
        asked.merge(it.question(), any, Night.Asked::plus);
      }
    }
    long id = byVersion.getFirst().batchId();
    return new Failed(
        byVersion, new BatchFailures(id, all.runs(), true, asked, all, null, Map.of()));
  }
}
