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
import io.cutcheck.cluster.common.Unavailable;
import io.cutcheck.cluster.gate.BatchTally.Counted;
import io.cutcheck.query.Suite;
import io.cutcheck.view.digest.BatchDigest;
import io.cutcheck.view.digest.BatchResults;
import io.cutcheck.view.issues.Issue;
import java.time.Duration;
import java.util.List;

/**
 * The one place where a batch is judged. Its digest, its counts and the gate's report are views of
 * the same judgement.
 */
public final class DigestService {

  /** Whoever wants at most so many names shares one count: the gate, the page and the issues. */
  private static final int SHARED_NAMES = 10;

  private static final long CACHED_BYTES = 24 << 20;

  /** A batch's row names the block that last changed anything of it. */
  private record Key(long batchId, long changed, BatchHead.Version version, int names) {}

  /**
   * A batch, held against its baseline.
   *
   * @param answers that gate's, and then those of the batch's other gates that are shown with it
   */
  record Judged(
      Counted counted,
      Baseline baseline,
      KnownIssues known,
      Gate gate,
      List<NightComparison> answers,
      BatchDigest digest) {}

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

  /**
   * It names so many runs in each group. Without a {@code since}, this and the other views give the
   * gravest answer of the gates that the batch has been through.
   */
  public BatchDigest digest(String batch, String suite, Baseline baseline, int names)
      throws Unavailable, InterruptedException {
    return judge(batch, suite, baseline, names).digest;
  }

  public BatchResults results(String batch, String suite) throws Unavailable, InterruptedException {
    Judged judged = judge(batch, suite, Baseline.NONE, 0);
    return judged.counted.results().judgedAs(judged.digest);
  }

  /** Its links lead to the page at {@code site}. */
  public GateReport report(String batch, String suite, Baseline baseline, int names, String site)
      throws Unavailable, InterruptedException {
    return report(judge(batch, suite, baseline, names), site);
  }

  /**
   * A gate's report, by its own options alone. From now on no reader is shown a better answer than
   * this gate would give.
   *
   * @param readOnly whether its token may only read
   */
  public GateReport gate(
      Call call,
      String batch,
      String suite,
      Baseline asked,
      boolean readOnly,
      int names,
      String site)
      throws Unavailable, InterruptedException {
    BatchHead.Find.Found found = reader.find(batch, suite);
    var judge =
        new BatchJudge(
            catalog,
            count(found.head().row(), found.version(), names).naming(names),
            found.version().suite());
    GateRow own = judge.gate(asked, since(asked, found.version(), judge), readOnly);
    Judged judged = judge.by(own, asked);
    if (!catalog.execute(
        new RecordGate(
            call,
            batch,
            judged.counted.row().id(),
            found.version().suite(),
            own,
            judge.laxest(readOnly)))) {
      throw GateProblem.notFound("batch " + batch);
    }
    return report(judged, site);
  }

  private static GateReport report(Judged judged, String site) {
    NightComparison answer = judged.gate.answer();
    List<GateReport.Excuse> excused =
        answer.prints().stream()
            .filter(print -> judged.answers.stream().noneMatch(it -> it.isAlarming(print)))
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

    return new GateReport(judged.digest, judged.digest.markdown(site), excused, night);
  }

  private Judged judge(String batch, String suite, Baseline asked, int names)
      throws Unavailable, InterruptedException {
    BatchHead.Find.Found found = reader.find(batch, suite);
    return judge(found.head().row(), found.version(), asked, names);
  }

  Judged judge(BatchRow batch, BatchHead.Version version, Baseline asked, int names)
      throws Unavailable, InterruptedException {
    var judge =
        new BatchJudge(catalog, count(batch, version, names).naming(names), version.suite());
    GateRow own = judge.gate(asked, since(asked, version, judge), false);
    return own.since() == null ? judge.gravest(own, asked) : judge.by(own, asked);
  }

  /** What the other batch has failed, in every version of the suite that it was asked; or null. */
  private Night since(Baseline asked, BatchHead.Version tonights, BatchJudge judge)
      throws Unavailable, InterruptedException {
    String batch = asked.since();
    if (batch == null) {
      return null;
    }
    BatchHead other = reader.find(batch, null).head();
    Night all = null;
    for (BatchHead.Version version : other.versionsOf(tonights.suite())) {
      Counted counted = count(other.row(), version, 0);
      var sorter = new IssueSorter(judge.known());
      sorter.sort(counted.failures().runs());
      Night one = counted.failures().reportedWhole(sorter::issueOf);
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
