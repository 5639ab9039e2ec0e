package io.cutcheck.cluster.catalog.queue;

import io.cutcheck.cluster.catalog.CatalogCodec;
import io.cutcheck.cluster.catalog.Counter;
import io.cutcheck.cluster.catalog.Key;
import io.cutcheck.cluster.catalog.Rows;
import io.cutcheck.cluster.catalog.Table;
import io.cutcheck.cluster.catalog.Transaction;
import io.cutcheck.cluster.catalog.batch.ResultTable;
import io.cutcheck.cluster.catalog.call.Call;
import io.cutcheck.cluster.catalog.call.Setting;
import io.cutcheck.cluster.catalog.check.CheckId;
import io.cutcheck.cluster.catalog.check.CheckRequesters;
import io.cutcheck.cluster.catalog.check.CheckRow;
import io.cutcheck.cluster.catalog.check.Findings;
import io.cutcheck.cluster.catalog.check.JobClaim;
import io.cutcheck.cluster.catalog.check.Results;
import io.cutcheck.cluster.catalog.file.FileTable;
import io.cutcheck.cluster.catalog.file.FileUse;
import io.cutcheck.cluster.catalog.run.RunRow;
import io.cutcheck.cluster.catalog.suite.SuiteRow;
import io.cutcheck.cluster.catalog.suite.SuiteVersion;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** The checks. Every change passes {@link #put}, which keeps queues, files and batches in step. */
public final class CheckTable {
  /** By the run's id and the check's name. */
  public static final Table<CheckRow> CHECKS = new Table<>("check", CheckRow.class);

  /** By the origin's ordinal, the line, the block of arrival, the run's id and the check's name. */
  public static final Table<Job> JOBS = new Table<>("queue", Job.class);

  /** How many of those there are, by the origin's ordinal and the line. */
  public static final Counter JOB_COUNTS = new Counter("queue-count");

  /** A check in the queue. */
  public record Job(CheckId check, JobClaim claim) {
    public Key key() {
      return JOBS.key(
          claim.origin().ordinal(), claim.line(), claim.since(), check.runId(), check.name());
    }
  }

  private CheckTable() {}

  public static Optional<CheckRow> get(Rows rows, CheckId id) {
    return CHECKS.get(rows, id.runId(), id.name());
  }

  /** The run's check against that version or, if it has none, one that nobody has asked for. */
  public static CheckRow getOrUnasked(Rows rows, RunRow run, SuiteRow suite) {
    return CHECKS
        .get(rows, run.id(), suite.version())
        .orElseGet(
            () -> {
              long cancelled = CancelCheck.cancelledAt(rows, run, suite.version());
              return new CheckRow(
                  new CheckId(run.id(), run.name(), suite.version()),
                  null,
                  null,
                  null,
                  Findings.none(suite.questions()),
                  new Setting<>(cancelled > 0, cancelled),
                  cancelled > 0
                      ? CheckRequesters.NONE.cancelledBy(CheckRequesters.THE_RUN, cancelled)
                      : CheckRequesters.NONE);
            });
  }

  /** What to watch for the check's changes. */
  public static Key key(CheckId id) {
    return CHECKS.key(id.runId(), id.name());
  }

  public static Stream<CheckRow> of(Rows rows, long runId) {
    return CHECKS.values(rows, runId);
  }

  /** The run's checks against all versions of a suite. */
  public static Stream<CheckRow> ofSuite(Rows rows, long runId, String bareName) {
    return CHECKS
        .between(rows, CHECKS.key(runId, bareName + "@"), CHECKS.key(runId, bareName + "A"))
        .map(Table.Entry::value)
        .filter(check -> SuiteVersion.bareName(check.id().name()).equals(bareName));
  }

  /** How many jobs wait or run. */
  public static long backlog(Rows rows) {
    return JOB_COUNTS.scan(rows).mapToLong(Table.Entry::value).sum();
  }

  public static CheckRow put(Transaction tx, RunRow run, CheckRow changed) {
    CheckId id = changed.id();
    CheckRow old = get(tx, id).orElse(null);
    CheckRow check =
        changed.hasJob() && (changed.claim().since() == 0 || isNewlyCancelled(old, changed))
            ? changed.with(changed.claim().queued(lineOf(run, changed), tx.position()))
            : changed;
    CHECKS.put(tx, check, id.runId(), id.name());
    moveJob(tx, id, old == null ? null : old.claim(), check.claim());
    FileTable.use(tx, use(id), old == null ? null : old.report(), check.report());
    if (old == null) {
      QuerySpace.add(tx, check, 1);
    } else if (id.isSuite()) {
      run.batches().forEach(batch -> ResultTable.follow(tx, batch, old, check));
    }
    if (old != null && old.hasJob() && !check.hasJob()) {
      ValidationJob.ensure(tx, run);
    }
    return check;
  }

  /**
   * Starts the check, resumes what was cancelled, and retries what failed.
   *
   * @param asker a batch, or {@link CheckRequesters#THE_RUN}
   */
  public static CheckRow ask(
      Transaction tx, Call call, String asker, RunRow run, CheckRow old, Supplier<JobClaim> claim) {
    if (old.isFinal() && old.id().isAdHoc()) {
      return old;
    }
    CheckRequesters wishes = old.wishes();
    boolean changes = !old.isFinal() && !wishes.wants(asker);
    long block = call.set(tx, wishes.cancelledAt(asker), changes, "the check " + old.id());
    Results open = old.results().reopened();
    CheckRow check =
        old.with(run.isLost() ? open.failed() : open)
            .with(new Setting<>(false, block))
            .with(wishes.with(asker, new Setting<>(true, block)));
    boolean starts =
        !old.isFinal() && !run.isLost() && (!old.hasJob() || !open.equals(old.results()));
    return put(tx, run, starts ? check.with(claim.get()) : check);
  }

  /** The job ends unless another asker still wants it. Final verdicts and checkpoints stay. */
  public static void cancel(Transaction tx, Call call, String asker, RunRow run, CheckRow old) {
    if (old.isFinal()) {
      return;
    }
    CheckRequesters wishes = old.wishes();
    long block = call.set(tx, wishes.askedAt(asker), true, "the check " + old.id());
    CheckRow check = old.with(wishes.cancelledBy(asker, block));
    put(tx, run, check.wishes().anyWants() ? check : check.cancelled(new Setting<>(true, block)));
  }

  /**
   * For a run that outlives a batch. Its jobs go on, unless only this batch has kept another's
   * cancellation from taking effect.
   */
  public static void forget(Transaction tx, RunRow run, String batch) {
    for (CheckRow old : of(tx, run.id()).filter(it -> it.id().isSuite()).toList()) {
      if (old.wishes().has(batch)) {
        CheckRow check = old.with(old.wishes().without(batch));
        if (!old.isFinal() && old.wishes().holdsUpCancellation(batch)) {
          put(tx, run, check.cancelled(new Setting<>(true, tx.position())));
        } else {
          CHECKS.put(tx, check, run.id(), check.id().name());
        }
      }
    }
  }

  /** For a run that goes. Its batches are the caller's concern. */
  public static void removeAll(Transaction tx, RunRow run) {
    of(tx, run.id()).toList().forEach(check -> remove(tx, check));
  }

  static void remove(Transaction tx, CheckRow check) {
    moveJob(tx, check.id(), check.claim(), null);
    FileTable.use(tx, use(check.id()), check.report(), null);
    QuerySpace.add(tx, check, -1);
    CHECKS.delete(tx, check.id().runId(), check.id().name());
  }

  /** Nobody asks for a validation, so it waits with its run's batch. */
  private static String lineOf(RunRow run, CheckRow check) {
    return ValidationJob.is(check.id()) && !run.batches().isEmpty()
        ? run.batches().getFirst()
        : check.wishes().firstAsker();
  }

  /** Such a job goes on only to restore a lost report, so whoever holds it must begin again. */
  private static boolean isNewlyCancelled(CheckRow old, CheckRow check) {
    return old != null
        && !old.results().any(Results.CANCELLED)
        && check.results().any(Results.CANCELLED);
  }

  public static void moveJob(Transaction tx, CheckId id, JobClaim old, JobClaim claim) {
    if (Objects.equals(old, claim)) {
      return;
    }
    if (old != null) {
      tx.write(new Job(id, old).key(), null);
      JOB_COUNTS.add(tx, -1, old.origin().ordinal(), old.line());
    }
    if (claim != null) {
      var job = new Job(id, claim);
      tx.write(job.key(), CatalogCodec.write(job));
      JOB_COUNTS.add(tx, 1, claim.origin().ordinal(), claim.line());
    }
  }

  private static FileUse use(CheckId id) {
    return new FileUse(id.runId(), id.run(), FileUse.Kind.REPORT, id.name());
  }
}
