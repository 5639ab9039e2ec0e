package io.cutcheck.cluster.gate;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.cutcheck.cluster.catalog.Catalog;
import io.cutcheck.cluster.catalog.CatalogCodec;
import io.cutcheck.cluster.catalog.batch.BatchRow;
import io.cutcheck.cluster.catalog.call.Call;
import io.cutcheck.cluster.catalog.gate.GateRow;
import io.cutcheck.cluster.catalog.gate.Night;
import io.cutcheck.cluster.catalog.gate.RecordGate;
import io.cutcheck.cluster.catalog.lifecycle.DeclareBatch;
import io.cutcheck.cluster.common.Unavailable;
import io.cutcheck.cluster.gate.batch.BatchHead;
import io.cutcheck.cluster.gate.batch.BatchReader;
import io.cutcheck.cluster.gate.batch.BatchTally;
import io.cutcheck.cluster.gate.batch.BatchTally.Counted;
import io.cutcheck.cluster.gate.decision.BatchJudge;
import io.cutcheck.cluster.gate.decision.Gate;
import io.cutcheck.cluster.gate.decision.IssueSorter;
import io.cutcheck.cluster.gate.decision.ReadStanding;
import io.cutcheck.cluster.gate.decision.StoredAnswer;
import io.cutcheck.cluster.gate.history.KnownIssues;
import io.cutcheck.query.Suite;
import io.cutcheck.view.digest.BatchDigest;
import io.cutcheck.view.digest.BatchResults;
import io.cutcheck.view.digest.BatchState;
import io.cutcheck.view.digest.Judgement.Source;
import io.cutcheck.view.issues.Fingerprint;
import java.time.Duration;
import java.util.Arrays;
import java.util.Map;
import java.util.Objects;

/**
 * The one place where a batch is judged, and where its standing is read. A gate's answer is stored
 * once, and the digest, the counts and the report are views of it.
 */
public final class DigestService {

  /** Whoever wants at most so many names shares one count: the gate, the page and the issues. */
  private static final int SHARED_NAMES = 10;

  private static final long CACHED_BYTES = 24 << 20;

  /** A batch's row names the block that last changed anything of it. */
  private record Key(long batchId, long changed, BatchHead.Version version, int names) {}

  /** A batch, held against its baseline. */
  public record Judged(
      Counted counted, Baseline baseline, KnownIssues known, Gate gate, BatchDigest digest) {}

  /**
   * A gate's options.
   *
   * @param readOnly whether its token may only read
   */
  public record Request(Baseline baseline, boolean strict, boolean readOnly) {}

  /**
   * @param announced whether hooks are to hear of its issues
   */
  public record Gated(GateReport report, boolean announced) {}

  private record Shown(Counted counted, StoredAnswer answer) {
    BatchDigest digest() {
      return answer.appliedTo(counted.digest());
    }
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

  /**
   * It names so many runs in each group. Without a {@code since}, this and the other views give the
   * batch's standing, if it has one.
   */
  public BatchDigest digest(String batch, String suite, Baseline baseline, int names)
      throws Unavailable, InterruptedException {
    return shown(batch, suite, baseline, names).digest();
  }

  public BatchResults results(String batch, String suite) throws Unavailable, InterruptedException {
    Shown shown = shown(batch, suite, Baseline.NONE, 0);
    return shown.counted.results().judgedAs(shown.digest());
  }

  /** Its links lead to the page at {@code site}. */
  public GateReport report(String batch, String suite, Baseline baseline, int names, String site)
      throws Unavailable, InterruptedException {
    Shown shown = shown(batch, suite, baseline, names);
    return shown.answer.report(shown.counted.digest(), site);
  }

  /**
   * Judges the batch afresh. That becomes its standing, unless the token only reads, or it has a
   * line or a base and is compared with another batch instead, or another gate has overtaken it.
   */
  public Gated gate(Call call, String batch, String suite, Request request, int names, String site)
      throws Unavailable, InterruptedException {
    BatchHead.Find.Found found = reader.find(batch, suite);
    if (!request.readOnly && declare(call, found.head().row(), request.baseline)) {
      found = reader.find(batch, suite);
    }
    Judged judged = judge(found.head().row(), found.version(), request.baseline, names);
    BatchState state = judged.digest.gate().state();
    boolean stands =
        !request.readOnly
            && (judged.baseline.since() == null || judged.baseline.nightsOf() == null);
    StoredAnswer answer =
        StoredAnswer.of(judged)
            .as(
                request.strict && judged.counted.doubted() ? state.doubted() : state,
                stands ? Source.RECORDED : Source.UNRECORDED);
    long id = judged.counted.row().id();
    GateRow row = stands ? rowOf(judged, request, answer) : null;
    if (!request.readOnly
        && !catalog.execute(new RecordGate(call, batch, id, found.version().exact(), row))) {
      throw GateProblem.notFound("batch " + batch);
    }
    GateRow kept = request.readOnly ? null : catalog.read(standingOf(id, found.version())).gate();
    boolean recorded = stands && kept != null && Arrays.equals(kept.answer(), row.answer());
    // A team whose every gate has a since is told too, but never against a recorded answer.
    boolean announced = recorded || !request.readOnly && kept == null;
    return new Gated(
        answer
            .from(recorded ? Source.RECORDED : Source.UNRECORDED)
            .report(judged.counted.digest(), site),
        announced);
  }

  /** Gives the batch the line or base that its gate names. Returns whether it had none. */
  private boolean declare(Call call, BatchRow batch, Baseline asked) throws Unavailable {
    if (asked.within(batch).nightsOf() == null
        || Baseline.of(batch).nightsOf() != null
        || batch.deleted()) {
      return false;
    }
    catalog.execute(
        new DeclareBatch(call, batch.name(), asked.line(), asked.base(), null, batch.created()));
    return true;
  }

  private static GateRow rowOf(Judged judged, Request request, StoredAnswer answer) {
    Counted counted = judged.counted;
    int runs = counted.failures().size();
    return new GateRow(
        Objects.toString(judged.baseline.since(), "") + (request.strict ? " strict" : ""),
        counted.contentHash(),
        counted.row().changed(),
        runs,
        answer.shortfall() == null ? runs : answer.shortfall().expected(),
        answer.judgement().exit(),
        answer.packed());
  }

  private static ReadStanding standingOf(long batchId, BatchHead.Version version) {
    return new ReadStanding(batchId, version.exact());
  }

  private Shown shown(String batch, String suite, Baseline asked, int names)
      throws Unavailable, InterruptedException {
    BatchHead.Find.Found found = reader.find(batch, suite);
    Counted counted = count(found.head().row(), found.version(), names).naming(names);
    if (asked.within(counted.row()).since() != null) {
      return new Shown(counted, StoredAnswer.of(judge(counted, found.version(), asked)));
    }
    ReadStanding.Standing standing =
        catalog.readRecent(standingOf(counted.row().id(), found.version()));
    if (standing.gate() != null && standing.gate().contentHash().equals(counted.contentHash())) {
      return new Shown(counted, StoredAnswer.unpack(standing.gate().answer()));
    }
    StoredAnswer now = StoredAnswer.of(judge(counted, found.version(), asked));
    if (standing.gate() != null) {
      return new Shown(counted, now.as(BatchState.OUTDATED, Source.RECORDED));
    }
    if (found.head().exploratory().contains(found.version())) {
      return new Shown(counted, now.from(Source.EXPLORATORY));
    }
    // A night is still compared with those before its own. What excused any other batch is lost.
    boolean isLost =
        standing.wasGatedWithoutAnswer()
            && counted.row().declared().line() == null
            && counted.digest().failed() > 0;
    return new Shown(
        counted,
        isLost ? now.as(BatchState.UNANSWERED, Source.RECORDED) : now.from(Source.PREVIEW));
  }

  /** What a gate would say now. */
  public Judged judge(BatchRow batch, BatchHead.Version version, Baseline asked, int names)
      throws Unavailable, InterruptedException {
    return judge(count(batch, version, names).naming(names), version, asked);
  }

  private Judged judge(Counted counted, BatchHead.Version version, Baseline asked)
      throws Unavailable, InterruptedException {
    GateRow last = catalog.readRecent(standingOf(counted.row().id(), version)).gate();
    Map<Fingerprint, String> named =
        last == null ? Map.of() : StoredAnswer.unpack(last.answer()).named();
    var judge = new BatchJudge(catalog, counted, version.suite(), named);
    Night since = since(asked, version, judge);
    return reader.inTurn(() -> judge.by(asked, since));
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
  public Counted count(BatchRow batch, BatchHead.Version version, int wanted)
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
