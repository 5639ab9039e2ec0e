package io.cutcheck.cluster.gate;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.cutcheck.cluster.catalog.Catalog;
import io.cutcheck.cluster.catalog.CatalogCodec;
import io.cutcheck.cluster.catalog.batch.BatchRow;
import io.cutcheck.cluster.catalog.call.Call;
import io.cutcheck.cluster.catalog.gate.GateRow;
import io.cutcheck.cluster.catalog.gate.IssueRow;
import io.cutcheck.cluster.catalog.gate.Night;
import io.cutcheck.cluster.catalog.gate.RecordGate;
import io.cutcheck.cluster.catalog.suite.SuiteVersion;
import io.cutcheck.cluster.common.Unavailable;
import io.cutcheck.cluster.gate.BatchTally.Counted;
import io.cutcheck.query.Suite;
import io.cutcheck.view.digest.BatchDigest;
import io.cutcheck.view.digest.BatchResults;
import io.cutcheck.view.digest.BatchState;
import io.cutcheck.view.digest.Judgement;
import io.cutcheck.view.digest.Shortfall;
import io.cutcheck.view.issues.Issue;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;

/**
 * The one place where a batch is judged. Its digest, its counts and the gate's report are views of
 * the same judgement.
 */
public final class DigestService {
  private static final int MOST_ISSUES = 100;

  /** Whoever wants at most so many names shares one count: the gate, the page and the issues. */
  private static final int SHARED_NAMES = 10;

  private static final long CACHED_BYTES = 24 << 20;
  private static final Comparator<Judgement> GRAVITY =
      Comparator.comparing(Judgement::state).thenComparingInt(Judgement::news);

  /** A batch's row names the block that last changed anything of it. */
  private record Key(long batchId, long changed, BatchHead.Version version, int names) {}

  /** A batch, held against its baseline. */
  record Judged(
      Counted counted,
      Baseline baseline,
      GateRow against,
      KnownIssues known,
      Gate gate,
      BatchDigest digest) {}

  /** Who asks. That matters only if they name no {@code since}. */
  public enum Asker {
    /** It goes by its own options, whatever other gates were given. */
    GATE,
    /** It gets the gravest answer of the gates that the batch has been through. */
    READER
  }

  private final Catalog catalog;
  private final SuiteSource suites;
  private final BatchReader reader;
  private final Cache<Key, Counted> cache =
      Caffeine.newBuilder()
          .maximumWeight(CACHED_BYTES)
          .<Key, Counted>weigher(
              (_, it) -> 3 * CatalogCodec.write(it.digest()).length + it.failures().bytes())
          .expireAfterAccess(Duration.ofHours(1))
          .executor(Runnable::run)
          .build();

  DigestService(Catalog catalog, SuiteSource suites, BatchReader reader) {
    this.catalog = catalog;
    this.suites = suites;
    this.reader = reader;
  }

  /** It names so many runs in each group. */
  public BatchDigest digest(String batch, String suite, Baseline baseline, Asker asker, int names)
      throws Unavailable, InterruptedException {
    return judge(batch, suite, baseline, asker, names).digest;
  }

  public BatchResults results(String batch, String suite) throws Unavailable, InterruptedException {
    Judged judged = judge(batch, suite, Baseline.NONE, Asker.READER, 0);
    return judged.counted.results().judgedAs(judged.digest);
  }

  /** Its links lead to the page at {@code site}. */
  public GateReport report(
      String batch, String suite, Baseline baseline, Asker asker, int names, String site)
      throws Unavailable, InterruptedException {
    return report(judge(batch, suite, baseline, asker, names), false, site);
  }

  /** A gate's report. From now on no reader is shown a better answer than this gate would give. */
  public GateReport gate(
      Call call, String batch, String suite, Baseline baseline, int names, String site)
      throws Unavailable, InterruptedException {
    Judged judged = judge(batch, suite, baseline, Asker.GATE, names);
    var record =
        new RecordGate(
            call, batch, judged.counted.row().id(), SuiteVersion.bareName(suite), judged.against);
    return report(judged, catalog.execute(record), site);
  }

  private static GateReport report(Judged judged, boolean stored, String site) {
    NightComparison answer = judged.gate.answer();
    List<GateReport.Excuse> excused =
        answer.prints().stream()
            .filter(print -> !answer.isAlarming(print))
            .map(
                print -> {
                  String id = answer.shownIssueOf(print);
                  return new GateReport.Excuse(
                      print.question(),
                      print.key(),
                      id,
                      answer.isMuted(print),
                      judged.known.mute(id).map(IssueRow.Mute::note).orElse(null),
                      Issue.link(site, judged.digest.suite(), id));
                })
            .toList();
    Night night = judged.baseline.line() == null ? null : judged.gate.night();
    String link =
        "%s/#/batches/%s/checks/%s%s"
            .formatted(
                site, judged.digest.batch(), judged.digest.suite(), judged.baseline.asQuery());
    return new GateReport(
        judged.digest, judged.digest.markdown(site), excused, night, stored, link);
  }

  private Judged judge(String batch, String suite, Baseline asked, Asker asker, int names)
      throws Unavailable, InterruptedException {
    BatchHead.Find.Found found = reader.find(batch, suite);
    return judge(found.head().row(), found.version(), asked, asker, names);
  }

  Judged judge(BatchRow batch, BatchHead.Version version, Baseline asked, Asker asker, int names)
      throws Unavailable, InterruptedException {
    Counted counted = count(batch, version, names).naming(names);
    BatchRow row = counted.row();
    Baseline baseline = asked.within(row);
    ReadRecords.Records records =
        catalog.readRecent(new ReadRecords(version.suite(), baseline.nightsOf(), row.id()));
    var known = new KnownIssues(records.issues());
    var own =
        new GateRow(baseline.since() == null ? null : asNight(baseline.since(), version, known));
    List<GateRow> gates =
        asker == Asker.READER && own.since() == null ? records.gates() : List.of();
    return gates.stream()
        .map(gate -> judge(counted, baseline, gate, records, known))
        .max(Comparator.comparing(it -> it.digest.gate(), GRAVITY))
        .orElseGet(() -> judge(counted, baseline, own, records, known));
  }

  private static Judged judge(
      Counted counted,
      Baseline baseline,
      GateRow against,
      ReadRecords.Records records,
      KnownIssues known) {
    BatchRow row = counted.row();
    Optional<Shortfall> shortfall =
        BatchSize.shortfall(row, counted.failures().size(), records.nights().reversed().stream());
    BatchFailures tonight =
        shortfall.isEmpty() ? counted.failures() : counted.failures().cutShort();
    Optional<Night> since = Optional.ofNullable(against.since());
    var used = new Baseline(baseline.line(), baseline.base(), since.map(Night::batch).orElse(null));
    Gate gate = Gate.of(tonight, records.nights(), since, known);
    List<Issue> issues =
        QuestionOwners.of(counted.digest()).assign(gate.answer().issues(), gate.answer());
    var judgement =
        new Judgement(
            BatchState.of(counted.digest(), shortfall.isPresent(), gate.hasUnexcused()),
            baseline.line(),
            baseline.base(),
            used.kind(),
            (int) issues.stream().filter(Issue::alarming).count(),
            counted.doubted(),
            shortfall.isEmpty() && !counted.mayLackRuns());
    BatchDigest digest =
        counted
            .digest()
            .judged(
                judgement,
                shortfall.orElse(null),
                since
                    .or(() -> records.nights().reversed().stream().findFirst())
                    .map(Night::batch)
                    .orElse(null),
                issues.stream()
                    .filter(issue -> issue.isRecent() || !"gone".equals(issue.state()))
                    .limit(MOST_ISSUES)
                    .toList(),
                gate.answer()::shownIssueOf);
    return new Judged(counted, used, against, known, gate, digest);
  }

  /** What another batch has failed, in every version of the suite that it was asked. */
  private Night asNight(String batch, BatchHead.Version tonights, KnownIssues known)
      throws Unavailable, InterruptedException {
    BatchHead other = reader.find(batch, null).head();
    Night all = null;
    for (BatchHead.Version version : other.versionsOf(tonights.suite())) {
      Counted counted = count(other.row(), version, 0);
      Night one = Gate.of(counted.failures(), List.of(), Optional.empty(), known).night();
      all = all == null ? one : all.plus(one);
    }
    if (all == null) {
      throw GateProblem.notFound("check of " + batch + " against " + tonights.shown());
    }
    return all;
  }

  /** It may name more runs than are wanted. */
  Counted count(BatchRow batch, BatchHead.Version version, int wanted)
      throws Unavailable, InterruptedException {
    int names = Math.max(wanted, SHARED_NAMES);
    var key = new Key(batch.id(), batch.changed(), version, names);
    if (cache.getIfPresent(key) instanceof Counted kept) {
      return kept;
    }
    Suite suite = suites.suite(version.exact());
    return reader.inTurn(
        () -> {
          // Whoever had the turn before may have counted the same.
          if (cache.getIfPresent(key) instanceof Counted kept) {
            return kept;
          }
          var tally = new BatchTally(reader, batch, version, suite, names);
          Counted counted = tally.counted();
          if (tally.isSteady()) {
            cache
                .asMap()
                .keySet()
                .removeIf(old -> old.batchId == key.batchId && old.changed < key.changed);
            cache.put(new Key(batch.id(), counted.row().changed(), version, names), counted);
          }
          return counted;
        });
  }
}
