package io.cutcheck.cluster.catalog.lifecycle;

import io.cutcheck.cluster.catalog.Command;
import io.cutcheck.cluster.catalog.Refusal;
import io.cutcheck.cluster.catalog.Transaction;
import io.cutcheck.cluster.catalog.batch.BatchRow;
import io.cutcheck.cluster.catalog.batch.BatchTable;
import io.cutcheck.cluster.catalog.batch.MemberRow;
import io.cutcheck.cluster.catalog.batch.MemberTable;
import io.cutcheck.cluster.catalog.batch.Rejections;
import io.cutcheck.cluster.catalog.batch.ResultTable;
import io.cutcheck.cluster.catalog.batch.UnvalidatedMembers;
import io.cutcheck.cluster.catalog.call.Setting;
import io.cutcheck.cluster.catalog.check.CheckRequesters;
import io.cutcheck.cluster.catalog.check.CheckRow;
import io.cutcheck.cluster.catalog.check.JobClaim;
import io.cutcheck.cluster.catalog.check.JobOrigin;
import io.cutcheck.cluster.catalog.cluster.ClusterState;
import io.cutcheck.cluster.catalog.file.FileTable;
import io.cutcheck.cluster.catalog.file.StoredFile;
import io.cutcheck.cluster.catalog.gate.GateTable;
import io.cutcheck.cluster.catalog.queue.CheckTable;
import io.cutcheck.cluster.catalog.queue.ValidationJob;
import io.cutcheck.cluster.catalog.repair.LostFiles;
import io.cutcheck.cluster.catalog.run.RunFacts;
import io.cutcheck.cluster.catalog.run.RunRow;
import io.cutcheck.cluster.catalog.run.RunTable;
import io.cutcheck.cluster.catalog.run.RunUpload;
import io.cutcheck.cluster.catalog.run.Tags;
import io.cutcheck.cluster.catalog.suite.SuiteRow;
import io.cutcheck.cluster.catalog.suite.SuiteTable;
import io.cutcheck.cluster.common.UploadOrigin;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Records runs, each with its batch, tags and check, and each on its own merits.
 *
 * @param file that which has their logs, or null if all are repeats
 */
public record Upload(StoredFile file, List<RunUpload> runs)
    implements Command<List<UploadOutcome>> {

  @Override
  public List<UploadOutcome> apply(Transaction tx) {
    return FileTable.offering(tx, file, () -> runs.stream().map(it -> take(tx, it)).toList());
  }

  private UploadOutcome take(Transaction tx, RunUpload upload) {
    UploadOutcome outcome = attempt(tx, upload);
    if (upload.logs() != null
        && (outcome.run() == null || !upload.logs().equals(outcome.run().logs()))) {
      FileTable.noteSparse(tx, file.name());
    }
    return outcome;
  }

  private UploadOutcome attempt(Transaction tx, RunUpload upload) {
    try {
      return tx.atomically(inner -> record(inner, upload));
    } catch (Refusal refusal) {
      return UploadOutcome.refused(refusal.getMessage());
    }
  }

  private UploadOutcome record(Transaction tx, RunUpload upload) {
    if (!upload.call().mayChange(upload.run())) {
      return UploadOutcome.refused("this upload's token may not change the run that it leads to");
    }
    RunRow old = RunTable.RUNS.get(tx, upload.run()).orElse(null);
    // Though the name has a run again, the deletion came between this call and that run.
    long deleted = UploadNames.deletedAt(tx, upload.call(), upload.batch(), upload.run());
    long block = upload.call().set(tx, deleted, true, "the run " + upload.run());
    if (old != null && old.id() != upload.sameAs() && old.nonce() != upload.nonce()) {
      return UploadOutcome.of(UploadOutcome.Kind.NAME_TAKEN, old);
    }
    if (upload.logs() == null && (old == null || old.isLost())) {
      return UploadOutcome.of(UploadOutcome.Kind.NEEDS_LOGS, old);
    }
    SuiteRow suite = null;
    if (upload.suite() != null) {
      suite = BatchTable.suiteToAsk(tx, upload.batch(), upload.suite().name()).orElse(null);
      if (suite == null) {
        return UploadOutcome.of(UploadOutcome.Kind.NO_SUITE, old);
      }
    }
    RunRow run = changed(tx, old == null ? created(tx, upload) : old, upload, block);
    if (old != null && limitPassed(old, run).orElse(null) instanceof String why) {
      if (upload.batch() != null) {
        BatchRow batch = BatchLifecycle.open(tx, upload.call(), upload.batch(), upload.time());
        Rejections.overLimit(tx, batch, upload, why);
      }
      return UploadOutcome.refused(why);
    }
    if (upload.batch() != null
        && lackToJoin(tx, upload, run).orElse(null) instanceof UploadOutcome.Kind lack) {
      return UploadOutcome.of(lack, old);
    }

    RunTable.put(tx, old, run);

    if (upload.batch() != null) {
      join(tx, upload, run, suite, old);
    } else {
      BatchTable.keepRun(tx, run.batches());
    }
    if (old != null && old.isLost()) {
      LostFiles.recovered(tx, run);
    }
    CheckRow check = suite == null ? null : ask(tx, upload, run, suite, old == null);
    ValidationJob.ensure(tx, run);
    boolean made = run.nonce() == upload.nonce();
    return new UploadOutcome(
        made ? UploadOutcome.Kind.CREATED : UploadOutcome.Kind.SAME,
        run,
        check,
        suite == null ? 0 : suite.id(),
        null);
  }

  /** What must be known of the logs before the batch can take them. */
  private static Optional<UploadOutcome.Kind> lackToJoin(
      Transaction tx, RunUpload upload, RunRow run) {
    if (!run.isValidated() && !run.facts().unvalidated().wantsDigest() && upload.digest() == null) {
      return Optional.of(UploadOutcome.Kind.NEEDS_DIGEST);
    }
    BatchRow batch =
        BatchTable.BATCHES.get(tx, upload.batch()).map(BatchRow::readable).orElse(null);
    if (batch == null) {
      return Optional.empty();
    }
    UploadOrigin origin = upload.call().origin();
    MemberRow own = MemberTable.MEMBERS.get(tx, batch.id(), run.name()).orElse(null);
    boolean isNew = own == null;
    boolean lacksDigest = !isNew && own.sent().digest() == null && upload.digest() == null;
    if (lacksDigest && upload.logs() == null && run.isValidated() && origin != null) {
      return Optional.of(UploadOutcome.Kind.NEEDS_DIGEST);
    }
    if (isNew && MemberTable.hasAnyFrom(tx, batch.id(), origin)) {
      MemberTable.requireNoneUnreadFrom(tx, batch.id(), origin);
      if (upload.digest() == null) {
        return Optional.of(UploadOutcome.Kind.NEEDS_DIGEST);
      }
    }
    return Optional.of(UploadOutcome.Kind.NEEDS_VALIDATION)
        .filter(_ -> !run.isValidated() && MemberTable.meetsOthers(tx, batch, upload));
  }

  /** A member that had expired is asked again whatever its batch had asked of it. */
  private void join(Transaction tx, RunUpload upload, RunRow run, SuiteRow suite, RunRow old) {
    long batchId = BatchLifecycle.open(tx, upload.call(), upload.batch(), upload.time()).id();
    boolean wasIn =
        MemberTable.MEMBERS.get(tx, batchId, run.name()).filter(it -> !it.expired()).isPresent();
    MemberTable.join(tx, run, upload);
    if (run.isValidated()) {
      Rejections.mend(tx, upload);
    } else {
      UnvalidatedMembers.add(tx, upload);
    }
    if (suite != null) {
      GateTable.noteUpload(tx, batchId, suite.version());
      BatchTable.bind(tx, upload.batch(), suite, upload.suite().altered());
    }
    if (!wasIn) {
      for (String version : ResultTable.versions(tx, batchId)) {
        if (ResultTable.RESULTS.has(tx, batchId, version, run.name())) {
          ask(tx, upload, run, SuiteTable.resolve(tx, version).orElseThrow(), old == null);
        }
      }
      Rejections.reviewReplacement(tx, upload.batch(), run.name());
    }
  }

  private static RunRow created(Transaction tx, RunUpload upload) {
    return new RunRow(
        upload.run(),
        ClusterState.newId(tx),
        upload.logs(),
        upload.facts(),
        upload.time(),
        upload.nonce(),
        0,
        0,
        false,
        new Setting<>(false, tx.position()),
        Tags.NONE,
        List.of());
  }

  private static RunRow changed(Transaction tx, RunRow old, RunUpload upload, long block) {
    Tags tags = old.tags().with(tx, upload.call(), upload);
    RunRow run = old.uploadedAgain(block, ClusterState.clock(tx), tags);
    if (run.isLost()) {
      run = run.withLogs(upload.logs(), run.facts());
    }
    if (upload.early() && !run.isValidated()) {
      RunFacts guess = run.facts();
      run =
          run.withLogs(
              run.logs(),
              RunFacts.guess(
                  guess.tar(), guess.memoryBytes(), guess.unvalidated().asAcknowledged()));
    }
    if (upload.batch() == null || run.batches().contains(upload.batch())) {
      return run;
    }
    return run.withBatches(
        Stream.concat(run.batches().stream(), Stream.of(upload.batch())).toList());
  }

  private static Optional<String> limitPassed(RunRow old, RunRow run) {
    return run.batches().size() > Math.max(RunRow.MOST_BATCHES, old.batches().size())
        ? Optional.of(run.name() + " is in " + RunRow.MOST_BATCHES + " batches already")
        : run.tags().limitPassed(run.name(), old.tags());
  }

  /** A check that was cancelled after the upload was sent stays so. */
  private CheckRow ask(
      Transaction tx, RunUpload upload, RunRow run, SuiteRow suite, boolean isNew) {
    Supplier<JobClaim> claim =
        () -> JobClaim.of(isNew ? ValidationJob.originOf(run) : JobOrigin.BACKGROUND);
    CheckRow check = CheckTable.getOrUnasked(tx, run, suite);
    String asker = Objects.requireNonNullElse(upload.batch(), CheckRequesters.THE_RUN);
    if (!upload.call().isBefore(check.wishes().cancelledAt(asker))) {
      check = CheckTable.ask(tx, upload.call(), asker, run, check, claim);
    } else if (!CheckTable.CHECKS.has(tx, run.id(), suite.version())) {
      check = CheckTable.put(tx, run, check.cancelled(check.cancellation()));
    }
    if (upload.batch() != null) {

      ResultTable.ask(tx, upload.batch(), check);
    }
    return check;
  }
}
