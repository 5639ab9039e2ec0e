package io.cutcheck.cluster.simulation;

import io.cutcheck.cluster.catalog.Key;
import io.cutcheck.cluster.catalog.MemoryRows;
import io.cutcheck.cluster.catalog.Row;
import io.cutcheck.cluster.catalog.Rows;
import io.cutcheck.cluster.catalog.Transaction;
import io.cutcheck.cluster.catalog.batch.BatchRow;
import io.cutcheck.cluster.catalog.batch.BatchTable;
import io.cutcheck.cluster.catalog.batch.KeptRuns;
import io.cutcheck.cluster.catalog.batch.MemberRow;
import io.cutcheck.cluster.catalog.batch.MemberTable;
import io.cutcheck.cluster.catalog.batch.Rejections;
import io.cutcheck.cluster.catalog.batch.ResultRow;
import io.cutcheck.cluster.catalog.batch.ResultTable;
import io.cutcheck.cluster.catalog.batch.UnvalidatedMembers;
import io.cutcheck.cluster.catalog.check.CheckRow;
import io.cutcheck.cluster.catalog.check.Failure;
import io.cutcheck.cluster.catalog.file.FileRow;
import io.cutcheck.cluster.catalog.file.FileTable;
import io.cutcheck.cluster.catalog.queue.CheckTable;
import io.cutcheck.cluster.catalog.queue.Checkpoints;
import io.cutcheck.cluster.catalog.run.RunRow;
import io.cutcheck.cluster.catalog.run.RunTable;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Holds a catalog's indexes, totals and uses of files against its primary rows, by writing those
 * afresh into an empty one, and checks the links between tables.
 */
public final class Recount {
  private static final List<String> DERIVED =
      List.of(
          ("file file-count file-replica file-use run-pin run-pending run-age run-count run-tag"
                  + " queue queue-count query-bytes query-count query-long-bytes checkpoint-bytes"
                  + " batch-id batch-age run-landmark tag-count total failure")
              .split(" "));

  private final Rows rows;
  private final Transaction fresh = new Transaction(new MemoryRows(), 1);
  private final List<String> problems = new ArrayList<>();

  private Recount(Rows rows) {
    this.rows = rows;
  }

  /** Empty if all agrees. */
  public static List<String> problems(Rows rows) {
    var recount = new Recount(rows);
    FileTable.FILES.values(rows).forEach(recount::file);
    RunTable.RUNS.values(rows).forEach(recount::run);
    BatchTable.BATCHES.values(rows).forEach(recount::batch);
    DERIVED.forEach(recount::compare);
    Stream.of("check", "checkpoint", "member", "result", "rejection").forEach(recount::compareKeys);
    return recount.problems;
  }

  private void file(FileRow file) {
    FileTable.put(fresh, file);
    require(FileTable.USES.hasAny(rows, file.name()), "nothing uses " + file);
    for (String node : file.replicas().isEmpty() ? List.of(FileTable.BUCKET) : file.replicas()) {
      require(!FileTable.REMOVALS.has(rows, node, file.name()), node + " is to remove " + file);
    }
  }

  private void run(RunRow run) {
    RunTable.put(fresh, null, run);
    for (CheckRow check : CheckTable.of(rows, run.id()).toList()) {
      CheckTable.put(fresh, run, check);
      require(check.hasJob() || !check.needsJob() || run.isLost(), "no job finishes " + check);
    }
    if (!run.isValidated()) {
      List<CheckRow> checks = CheckTable.of(rows, run.id()).toList();
      require(run.isLost() || checks.stream().anyMatch(CheckRow::hasJob), "no job reads " + run);
      require(checks.stream().noneMatch(it -> it.results().anyFinal()), "has verdicts: " + run);
    }
    Checkpoints.CHECKPOINTS.values(rows, run.id()).forEach(it -> Checkpoints.put(fresh, it));
    for (String name : run.batches()) {
      Optional<MemberRow> member =
          BatchTable.BATCHES
              .get(rows, name)
              .flatMap(batch -> MemberTable.MEMBERS.get(rows, batch.id(), run.name()))
              .or(() -> KeptRuns.KEPT.get(rows, name, run.name()));
      require(
          member.filter(it -> it.runId() == run.id() && !it.expired()).isPresent(),
          name + " lacks " + run);
    }
  }

  private void batch(BatchRow batch) {
    BatchTable.put(
        fresh,
        new BatchRow(
            batch.name(),
            batch.id(),
            "",
            0,
            batch.clock(),
            0,
            batch.declared(),
            BatchRow.Counts.NONE,
            batch.order(),
            batch.deleting(),
            batch.deleted()));
    Rejections.REJECTIONS
        .values(rows, batch.id())
        .forEach(it -> Rejections.put(fresh, batch.name(), it));
    MemberTable.MEMBERS.values(rows, batch.id()).forEach(member -> member(batch, member));
    KeptRuns.KEPT.values(rows, batch.name()).forEach(run -> kept(batch, run));
    BatchRow.Counts counts = BatchTable.BATCHES.get(fresh, batch.name()).orElseThrow().counts();
    require(counts.equals(batch.counts()), batch + " really has " + counts);
  }

  private void kept(BatchRow batch, MemberRow run) {
    KeptRuns.put(fresh, batch.name(), run);
    require(
        !MemberTable.MEMBERS.has(rows, batch.id(), run.run())
            && RunTable.find(rows, run.run(), run.runId())
                .filter(it -> it.batches().contains(batch.name()))
                .isPresent(),
        batch.name() + " wrongly keeps " + run);
  }

  private void member(BatchRow batch, MemberRow member) {
    MemberTable.put(fresh, batch.name(), member);
    Optional<RunRow> run = RunTable.find(rows, member.run(), member.runId());
    require(
        member.expired() != run.filter(it -> it.batches().contains(batch.name())).isPresent(),
        batch.name() + " has " + member + ", but the run is " + run);
    boolean isUnread = run.filter(it -> !it.isValidated()).isPresent() && !member.expired();
    require(
        isUnread == UnvalidatedMembers.has(rows, batch.id(), member.run()),
        batch.name() + " is wrong on whether " + run + " is validated");
    for (String version : ResultTable.versions(rows, batch.id())) {
      ResultRow result =
          ResultTable.RESULTS.get(rows, batch.id(), version, member.run()).orElse(null);
      if (result == null) {
        continue;
      }
      List<Failure> failures =
          result.fingerprints().stream()
              .flatMap(
                  it ->
                      ResultTable.FAILURES
                          .get(rows, batch.id(), version, it, member.run())
                          .stream())
              .toList();
      ResultTable.put(fresh, batch.name(), version, result, failures);
      require(
          !isUnread || !result.results().anyFinal(),
          batch.name() + " has " + result + " of " + run);
      if (CheckTable.CHECKS.get(rows, member.runId(), version).orElse(null)
          instanceof CheckRow check) {
        require(
            check.results().equals(result.results())
                && check.findings().failures().equals(failures),
            batch.name() + " has " + result + " for " + check);
      }
    }
  }

  private void compare(String table) {
    differ(table(rows, table).toList(), table(fresh, table).toList());
  }

  /** Finds rows whose run or batch has gone. */
  private void compareKeys(String table) {
    differ(table(rows, table).map(Row::key).toList(), table(fresh, table).map(Row::key).toList());
  }

  private <T> void differ(List<T> stored, List<T> counted) {
    var expected = new LinkedHashSet<>(counted);
    stored.forEach(row -> require(expected.remove(row), "has " + row));
    expected.forEach(row -> problems.add("lacks " + row));
  }

  private static Stream<Row> table(Rows rows, String name) {
    Key prefix = Key.EMPTY.with(name);
    return rows.stream(prefix, prefix.end());
  }

  private void require(boolean holds, String problem) {
    if (!holds) {
      problems.add(problem);
    }
  }
}
