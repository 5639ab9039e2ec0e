package io.cutcheck.cluster.simulation;

import io.cutcheck.cluster.catalog.MemoryCatalog;
import io.cutcheck.cluster.catalog.call.Call;
import io.cutcheck.cluster.catalog.call.Setting;
import io.cutcheck.cluster.catalog.check.CheckId;
import io.cutcheck.cluster.catalog.check.CheckRow;
import io.cutcheck.cluster.catalog.check.JobClaim;
import io.cutcheck.cluster.catalog.check.JobOrigin;
import io.cutcheck.cluster.catalog.cluster.ClusterState;
import io.cutcheck.cluster.catalog.file.FileTable;
import io.cutcheck.cluster.catalog.file.StoredFile;
import io.cutcheck.cluster.catalog.queue.CheckTable;
import io.cutcheck.cluster.catalog.queue.CheckTable.Job;
import io.cutcheck.cluster.catalog.run.RunFacts;
import io.cutcheck.cluster.catalog.run.RunRow;
import io.cutcheck.cluster.catalog.run.RunTable;
import io.cutcheck.cluster.catalog.run.Tags;
import io.cutcheck.cluster.catalog.suite.StoreSuite;
import io.cutcheck.cluster.catalog.suite.SuiteTable;
import io.cutcheck.cluster.common.Sha256;
import io.cutcheck.cluster.common.Unavailable;
import java.util.List;
import java.util.function.UnaryOperator;

/** Writes runs, suites and jobs straight into a catalog, for tests that start from them. */
public record RowFixtures(MemoryCatalog catalog) {
  /** The claim of a job that has had so many attempts. */
  public static JobClaim claim(JobOrigin origin, int attempts, String failure) {
    return JobClaim.of(origin).withAttempts(attempts, failure);
  }

  /** Stores the first version of a suite, and returns its exact name. */
  public String addSuite(String name, String text, int questions) throws Unavailable {
    var put = new StoreSuite(now(), StoreSuite.Mode.PUT, name, text, questions, Long.MAX_VALUE);
    return catalog.execute(put).orElseThrow().version();
  }

  /** A run whose logs are on no disk. */
  public RunRow addRun(String name, List<String> replicas) {
    return addRun(name, new StoredFile("runs/" + name, Sha256.of(new byte[0]), replicas, 0));
  }

  public RunRow addRun(String name, StoredFile logs) {
    return catalog.commit(
        tx -> {
          FileTable.put(tx, logs.row());
          var run =
              new RunRow(
                  name,
                  ClusterState.newId(tx),
                  logs.whole(),
                  new RunFacts(logs.blob(), 1, 1, 1, true),
                  "",
                  0,
                  tx.position(),
                  ClusterState.clock(tx),
                  false,
                  Setting.initially(false),
                  Tags.NONE,
                  List.of());
          return RunTable.put(tx, null, run);
        });
  }

  /** Gives the run's check against that suite this claim. */
  public CheckId assign(String run, String suite, JobClaim claim) {
    return catalog.commit(
        tx -> {
          RunRow stored = RunTable.RUNS.get(tx, run).orElseThrow();
          CheckRow check =
              CheckTable.getOrUnasked(tx, stored, SuiteTable.resolve(tx, suite).orElseThrow());
          return CheckTable.put(tx, stored, check.with(claim)).id();
        });
  }

  public void update(CheckId id, UnaryOperator<CheckRow> change) {
    catalog.commit(tx -> CheckTable.put(tx, run(id.run()), change.apply(check(id))));
  }

  public RunRow run(String name) {
    return catalog.inspect(rows -> RunTable.RUNS.get(rows, name)).orElseThrow();
  }

  public List<String> replicasOf(String run) {
    return catalog.inspect(rows -> FileTable.locate(rows, run(run).logs()).file().replicas());
  }

  public CheckRow check(CheckId id) {
    return catalog.inspect(rows -> CheckTable.get(rows, id)).orElseThrow();
  }

  public List<CheckId> jobs() {
    return catalog.inspect(rows -> CheckTable.JOBS.values(rows).map(Job::check).toList());
  }

  /** A call that a client sends at this moment. */
  public Call now() {
    return Call.at(catalog.position());
  }
}
