package io.cutcheck.cluster.jobs;

import io.cutcheck.cluster.catalog.Catalog;
import io.cutcheck.cluster.catalog.check.Findings;
import io.cutcheck.cluster.catalog.file.FileSlice;
import io.cutcheck.cluster.catalog.file.StoredFile;
import io.cutcheck.cluster.catalog.job.Publish;
import io.cutcheck.cluster.catalog.job.Validation;
import io.cutcheck.cluster.catalog.run.RunRow;
import io.cutcheck.cluster.common.BackgroundTasks;
import io.cutcheck.cluster.common.CrashPoint;
import io.cutcheck.cluster.common.GroupCommit;
import io.cutcheck.cluster.common.Sha256;
import io.cutcheck.cluster.common.Unavailable;
import io.cutcheck.cluster.store.Pack;
import io.cutcheck.cluster.store.RunStore;
import io.cutcheck.query.Report;
import io.cutcheck.view.digest.QuestionCosts;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.BooleanSupplier;

/**
 * Stores reports, and has the catalog record them. The final reports of small runs share a {@link
 * Pack} and a command with those of their neighbours, whose logs have the same replicas.
 */
public final class ReportWriter {
  private static final GroupCommit.Size GROUP =
      new GroupCommit.Size(Pack.MOST_PARTS, Pack.ENOUGH_BYTES, Duration.ofMillis(400));

  /** What became of a report, and the file that it was put in. */
  record Written(Publish.Outcome outcome, StoredFile file) {}

  private record Entry(
      JobRecord job, byte[] report, Findings findings, List<Long> costs, Validation validation) {}

  private final Catalog catalog;
  private final RunStore store;
  private final ReportRoom room;
  private final BackgroundTasks tasks;
  private final GroupCommit<Entry, Written> groups;

  /**
   * @param expectsMore whether further checks of small runs are about to end on this node
   */
  public ReportWriter(
      Catalog catalog,
      RunStore store,
      ReportRoom room,
      BackgroundTasks tasks,
      BooleanSupplier expectsMore) {
    this.room = room;
    this.catalog = catalog;
    this.store = store;
    this.tasks = tasks;
    groups = new GroupCommit<>(tasks, GROUP, expectsMore, this::writeAll);
  }

  BackgroundTasks tasks() {
    return tasks;
  }

  Written write(JobRecord job, Report report, Findings findings, Validation validation)
      throws IOException, InterruptedException {
    var entry = new Entry(job, report.toBytes(), findings, QuestionCosts.of(report), validation);
    room.noteReport(entry.report.length);
    boolean shares =
        report.isFinal()
            && job.id().isSuite()
            && job.hasSmallLogs()
            && entry.report.length <= Pack.MOST_BYTES_A_PART;
    return shares
        ? groups.join(Set.copyOf(job.logs().replicas()), entry, entry.report.length)
        : writeAll(List.of(entry)).getFirst();
  }

  private List<Written> writeAll(List<Entry> entries) throws IOException, InterruptedException {
    var pack = new Pack();
    entries.forEach(entry -> pack.add(entry.report, Sha256.of(entry.report)));
    RunRow first = entries.getFirst().job.run();
    StoredFile file =
        store.save(pack.folder(first.name(), tasks.random()), first.logs(), pack.bytes());
    CrashPoint.VERDICT_REPLICATED.reach();
    var items = new ArrayList<Publish.Item>();
    for (FileSlice slice : pack.slices(file)) {
      Entry entry = entries.get(items.size());
      items.add(
          new Publish.Item(
              entry.job.id(),
              entry.job.check().report(),
              slice,
              entry.findings,
              entry.costs,
              entry.validation,
              entry.job.inputs()));
    }
    try {
      return catalog.execute(new Publish(file, items)).stream()
          .map(outcome -> new Written(outcome, file))
          .toList();
    } catch (Unavailable e) {
      store.discard(file);
      throw e;
    }
  }
}
