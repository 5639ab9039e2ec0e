package io.cutcheck.cluster.gate;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import io.cutcheck.cluster.catalog.Catalog;
import io.cutcheck.cluster.catalog.batch.BatchRow;
import io.cutcheck.cluster.catalog.call.Call;
import io.cutcheck.cluster.catalog.gate.Night;
import io.cutcheck.cluster.catalog.gate.RecordNight;
import io.cutcheck.cluster.catalog.lifecycle.DeclareBatch;
import io.cutcheck.cluster.catalog.lifecycle.StopBatch;
import io.cutcheck.cluster.catalog.suite.SuiteVersion;
import io.cutcheck.cluster.common.Clock;
import io.cutcheck.cluster.common.Prefixes;
import io.cutcheck.cluster.common.Unavailable;
import io.cutcheck.cluster.gate.batch.BatchHead;
import io.cutcheck.cluster.gate.batch.BatchReader;
import io.cutcheck.cluster.gate.batch.BatchSummary;
import io.cutcheck.cluster.gate.batch.CountFailed;
import io.cutcheck.cluster.gate.batch.ListBatches;
import io.cutcheck.cluster.gate.batch.ReadMembers;
import io.cutcheck.cluster.gate.batch.RejectedUpload;
import io.cutcheck.cluster.gate.batch.VerdictPager;
import io.cutcheck.cluster.gate.decision.NightCheck;
import io.cutcheck.cluster.gate.history.NightRecorder;
import io.cutcheck.cluster.gate.issues.IssueLister;
import io.cutcheck.cluster.gate.issues.IssueService;
import io.cutcheck.cluster.gate.issues.IssueTracer;
import io.cutcheck.query.Suite;
import io.cutcheck.view.digest.Shortfall;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/** The module's entry point: what batches have, what they declare, and their nights. */
public final class BatchService {
  /**
   * A batch at a glance. What it has not declared is null, and so is the shortfall of a whole one.
   *
   * @param runs how many of its runs are stored
   * @param changed a number that rises whenever anything of it changes
   */
  @JsonInclude(JsonInclude.Include.NON_NULL)
  public record Listed(
      String name,
      String created,
      int runs,
      int expired,
      int rejected,
      String line,
      String base,
      Integer declaredRuns,
      @JsonProperty("short") Shortfall shortfall,
      long changed) {}

  /**
   * A batch with the names of its stored runs, and the warnings of their repeated uploads.
   *
   * @param exploratory those of the suites that a gate leaves out, unless it names them
   * @param kept those of the runs that pins have kept of a deleted batch, and that do not count
   */
  @JsonInclude(JsonInclude.Include.NON_NULL)
  public record Described(
      String batch,
      String created,
      List<String> suites,
      @JsonInclude(JsonInclude.Include.NON_EMPTY) List<String> exploratory,
      List<String> runs,
      @JsonInclude(JsonInclude.Include.NON_EMPTY) List<String> kept,
      int expired,
      Map<String, List<String>> warnings,
      List<RejectedUpload> rejected,
      String line,
      String base,
      Integer declaredRuns,
      @JsonProperty("short") Shortfall shortfall) {}

  private final Catalog catalog;
  private final SuiteSource suites;
  private final Clock clock;
  private final BatchReader reader;
  private final DigestService digests;
  private final IssueService issues;

  public BatchService(Catalog catalog, SuiteSource suites, Clock clock) {
    this.catalog = catalog;
    this.suites = suites;
    this.clock = clock;
    reader = new BatchReader(catalog, clock);
    digests = new DigestService(catalog, suites, reader);
    issues =
        new IssueService(
            catalog,
            new IssueLister(catalog, suites, reader, digests),
            new IssueTracer(catalog, suites, reader));
  }

  public DigestService digests() {
    return digests;
  }

  public VerdictPager verdicts() {
    return new VerdictPager(catalog, suites, reader);
  }

  public IssueService issues() {
    return issues;
  }

  /** The newest first. Either time may be null. */
  public List<Listed> list(
      Prefixes prefixes, Instant since, Instant before, boolean onlyNights, int limit)
      throws Unavailable {
    var all = new ArrayList<Listed>();
    for (long below = Long.MAX_VALUE; ; ) {
      List<BatchHead> page =
          catalog
              .read(
                  new ListBatches(
                      prefixes, null, since, before, below, limit - all.size(), onlyNights))
              .batches();
      page.forEach(head -> all.add(listed(head)));
      if (page.size() < ListBatches.LARGEST_PAGE) {
        return all;
      }
      below = page.getLast().row().id();
    }
  }

  private static Listed listed(BatchHead head) {
    BatchRow row = head.row();
    return new Listed(
        row.name(),
        row.created(),
        row.counts().listed() - head.hidden(),
        row.counts().expired(),
        row.counts().rejected(),
        row.declared().line(),
        row.declared().base(),
        row.declared().runs().value(),
        head.shortfall(),
        row.changed());
  }

  /** It names so many runs, and as many rejections. */
  public Described describe(String batch, int limit) throws Unavailable, InterruptedException {
    BatchHead head = reader.find(batch, null).head();
    var names = new ArrayList<String>();
    var warnings = new TreeMap<String, List<String>>();
    BatchReader.Rest rest =
        reader.read(
            head.row(),
            null,
            ReadMembers.Detail.KNOWN_STATUSES,
            limit,
            run -> {
              if (!run.expired() && names.size() < limit) {
                names.add(run.name());
                warnings.compute(
                    run.name(), (_, _) -> run.warnings().isEmpty() ? null : run.warnings());
              }
            });
    BatchRow.Declaration declared = head.row().declared();
    return new Described(
        batch,
        head.row().created(),
        head.versions().stream().map(BatchHead.Version::shown).toList(),
        head.exploratory().stream().map(BatchHead.Version::shown).toList(),
        names,
        names.stream().filter(rest.kept()::contains).toList(),
        rest.row().counts().expired(),
        warnings,
        rest.rejections().stream().limit(limit).map(RejectedUpload::of).toList(),
        declared.line(),
        declared.base(),
        declared.runs().value(),
        head.shortfall());
  }

  /** It names so many runs for each query and status. */
  public BatchSummary summary(String batch, String name, int limit)
      throws Unavailable, InterruptedException {
    BatchHead.Find.Found found = reader.find(batch, name);
    String version = found.version().exact();
    Suite suite = suites.suite(version);
    return reader.inTurn(
        () -> {
          var runs = new ArrayList<ReadMembers.Run>();
          BatchReader.Rest rest =
              reader.read(
                  found.head().row(), version, ReadMembers.Detail.KNOWN_STATUSES, runs::add);
          return BatchSummary.of(runs, rest, found.version(), suite, found.shortfall(), limit);
        });
  }

  /** Whether the prefixes cover the names of all its runs. It costs the same at any size. */
  public boolean hasOnlyRunsOf(String batch, Prefixes prefixes) throws Unavailable {
    return reader.hasOnlyRunsOf(reader.find(batch, null).head().row(), prefixes);
  }

  /** How many runs have failed. It costs the same at any size. */
  public int failed(String batch, String suite) throws Unavailable {
    BatchHead.Find.Found found = reader.find(batch, suite);
    return catalog.readRecent(new CountFailed(found.head().row().id(), found.version().exact()));
  }

  /** From now on the batch is short. */
  public void stop(Call call, String batch) throws Unavailable {
    if (!catalog.execute(new StopBatch(call, batch))) {
      throw GateProblem.notFound("batch " + batch);
    }
  }

  /** Returns whether that made the batch. What is null stays as it is. */
  public boolean declare(Call call, String batch, Baseline baseline, Integer runs)
      throws Unavailable {
    DeclareBatch.Declared declared =
        catalog.execute(
            new DeclareBatch(
                call, batch, baseline.line(), baseline.base(), runs, clock.now().toString()));
    if (declared.conflicts()) {
      throw Baseline.conflict(declared.batch());
    }
    return declared.created();
  }

  /** Records the night of a {@link GateReport} that has been reported. */
  public RecordNight.Recorded record(Call call, String batch, String suite, Night night)
      throws Unavailable, InterruptedException {
    if (!night.batch().equals(batch)) {
      throw new GateProblem(400, "that night is not of the batch " + batch);
    }
    String bare = SuiteVersion.bareName(suite);
    BatchHead.Find.Found found = catalog.read(new BatchHead.Find(batch, suite));
    RecordNight.Recorded recorded = null;
    if (found.head() != null && found.head().row().id() == night.batchId()) {
      requireOwn(found, bare, night);
      String line = found.head().row().declared().line();
      recorded = new NightRecorder(catalog, bare, line).record(call, night);
    }
    if (recorded == null) {
      throw new GateProblem(409, "the batch " + batch + " has no line, or has been deleted since");
    }
    return recorded;
  }

  /** A gate may also judge a version that the batch was never asked. */
  private void requireOwn(BatchHead.Find.Found found, String suite, Night night)
      throws Unavailable, InterruptedException {
    BatchHead batch = found.head();
    for (BatchHead.Version version :
        Stream.concat(Stream.ofNullable(found.version()), batch.versionsOf(suite).stream())
            .toList()) {
      if (NightCheck.isOf(night, digests.count(batch.row(), version, 0).failures())) {
        return;
      }
    }
    throw new GateProblem(
        409,
        "that night has questions or failures that the batch %s does not have now; repeat its gate"
            .formatted(night.batch()));
  }
}
