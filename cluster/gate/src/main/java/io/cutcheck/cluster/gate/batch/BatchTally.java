package io.cutcheck.cluster.gate.batch;

import io.cutcheck.cluster.catalog.batch.BatchRow;
import io.cutcheck.cluster.catalog.batch.BatchTable;
import io.cutcheck.cluster.catalog.batch.Rejection;
import io.cutcheck.cluster.catalog.check.Failure;
import io.cutcheck.cluster.catalog.check.Results;
import io.cutcheck.cluster.catalog.gate.Night;
import io.cutcheck.cluster.common.Unavailable;
import io.cutcheck.query.Question;
import io.cutcheck.query.Status;
import io.cutcheck.query.Suite;
import io.cutcheck.query.UnknownStrings;
import io.cutcheck.view.digest.BatchDigest;
import io.cutcheck.view.digest.BatchDigest.Kind;
import io.cutcheck.view.digest.BatchResults;
import io.cutcheck.view.digest.DigestAccumulator;
import io.cutcheck.view.digest.RunTraits;
import io.cutcheck.view.digest.VerdictSummary;
import io.cutcheck.view.issues.NightFailures;
import io.cutcheck.view.issues.Subjects;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Counts one batch's members against one version. The statuses count, and the rows only group. */
public final class BatchTally {
  /** Stands for the runs that a forced rebuild may have lost. No run can have this name. */
  static final String DOUBTED = "forced+rebuild";

  /**
   * All that is kept of a tally, none of which depends on other batches.
   *
   * @param failures as if the batch were whole
   * @param doubted whether {@code --strict} fails on it
   * @param mayLackRuns whether a forced rebuild may have lost some
   * @param contentHash its {@link ContentHash}
   */
  public record Counted(
      BatchRow row,
      BatchDigest digest,
      BatchResults results,
      BatchFailures failures,
      boolean doubted,
      boolean mayLackRuns,
      String contentHash) {
    public Counted naming(int most) {
      return new Counted(
          row,
          digest.naming(most),
          results.naming(most),
          failures,
          doubted,
          mayLackRuns,
          contentHash);
    }
  }

  private final BatchHead.Version version;
  private final List<Question> questions;
  private final DigestAccumulator accumulator;
  private final BitSet ungrouped = new BitSet();
  private final TagPool tags = new TagPool();
  private final BatchReader.Rest rest;
  private final ContentHash content = new ContentHash();
  private final String contentHash;
  private final UnknownStrings unknownStrings = new UnknownStrings();
  private final List<Integer> runHashes = new ArrayList<>();
  private boolean doubted;

  /** It names so many runs in each group. */
  public BatchTally(
      BatchReader reader, BatchRow batch, BatchHead.Version version, Suite suite, int names)
      throws Unavailable {
    this.version = version;
    questions = suite.questions();
    accumulator = new DigestAccumulator(suite, names);

    rest = reader.read(batch, version.exact(), ReadMembers.Detail.ALL, this::add);
    contentHash = content.finish(rest);
    accumulator.addCosts(rest.millis());
    for (Rejection rejection : rest.rejections()) {
      accumulator.addWithout(
          Kind.REJECTED, RejectedUpload.of(rejection).inWords(), rejection.name());
    }
    if (rest.inDoubt()) {
      accumulator.addWithout(
          Kind.UNCHECKED,
          "a forced rebuild, or a version before 2.1, may have lost runs of this batch; see cluster"
              + " rebuild --accept",
          DOUBTED);
    }
  }

  private static String whyUnchecked(ReadMembers.Run run) {
    if (BatchTable.EXPIRED_RUNS.equals(run.name())) {
      return "runs that did not pass have expired";
    }
    return run.expired() ? "expired, and never asked this suite" : "not asked this suite";
  }

  private void add(ReadMembers.Run run) {
    content.add(run);
    Results results = run.results();
    if (results == null) {
      accumulator.addWithout(Kind.UNCHECKED, whyUnchecked(run), run.name());
      return;
    }
    Map<Integer, Failure> rows = new HashMap<>();
    run.failures().forEach(row -> rows.put(row.question(), row));
    var verdicts = new ArrayList<VerdictSummary>(questions.size());
    for (int at = 0; at < questions.size(); at++) {
      verdicts.add(verdict(results, at, rows.get(at)));
    }
    Failure own = rows.get(Failure.WHOLE_RUN);
    String warning =
        run.warnings().stream()
            .findFirst()
            .orElse(results.warned() ? own == null ? "see the report" : own.key() : null);
    doubted |= warning != null;
    accumulator.add(
        new RunTraits(run.name(), run.events(), tags.shared(run.tags())), verdicts, warning);
    runHashes.add(run.hash());
    accumulator.addPeaks(run.name(), results.peaks());
    if (run.setAside()) {
      accumulator.notice(Kind.UNCHECKED, "set aside, because its job keeps failing", run.name());
    }
  }

  /** The row may be null, as it is for a while after an upgrade. */
  private VerdictSummary verdict(Results results, int at, Failure row) {
    Status status = ResultLetters.status(results.statuses(), at);
    boolean warned = ResultLetters.warned(results.statuses(), at);
    boolean partial = results.partlyConfirmed().contains(at);
    List<Integer> unknown = results.unknownStrings().getOrDefault(at, List.of());
    unknownStrings.add(accumulator.name(at), status, unknown);
    doubted |= warned && unknown.isEmpty() || partial;
    var bare = new VerdictSummary(status, warned, partial, null, List.of());
    Kind kind = bare.problemKind(accumulator.expectation(at));
    if (kind == null) {
      return bare;
    }
    if (row != null && row.kind().equals(FailureRows.word(kind))) {
      Subjects subjects = FailureRows.subjects(row);
      return new VerdictSummary(
          status,
          warned,
          partial,
          row.key().intern(),
          row.leadUp().stream().map(String::intern).toList(),
          subjects,
          row.furtherKeys());
    }
    if (kind == Kind.FAILED) {
      ungrouped.set(at);
      return bare;
    }
    String key = status == Status.CANCELLED ? "cancelled" : "see the report";
    return new VerdictSummary(status, warned, partial, key, List.of());
  }

  public DigestAccumulator accumulator() {
    return accumulator;
  }

  /** Whether it is of one state of the batch, and so may be kept until that changes. */
  public boolean isSteady() {
    return rest.steady();
  }

  public Counted counted() {
    BatchRow row = rest.row();
    BatchResults results = accumulator.results(row.name(), version.shown());
    var asked = new TreeMap<String, Night.Asked>();
    for (int at = 0; at < questions.size(); at++) {
      Question question = questions.get(at);
      int decided = results.queries().get(at).decided();
      boolean closed = decided > 0 && decided == results.runs() && !ungrouped.get(at);
      asked.put(
          question.name(),
          new Night.Asked(question.name(), QuestionHash.of(question), decided, closed));
    }
    NightFailures failures = accumulator.failures(row.name(), version.shown());
    return new Counted(
        row,
        accumulator.digest(row.name(), version.shown()),
        results,
        new BatchFailures(
            row.id(),
            rest.members(),
            true,
            asked,
            failures,
            rest.logs(),
            RunSamples.of(failures, runHashes)),
        doubted || !unknownStrings.inEveryRun().isEmpty(),
        rest.inDoubt(),
        contentHash);
  }
}
