package io.cutcheck.cluster.upload;

import com.fasterxml.jackson.databind.JsonNode;
import io.cutcheck.cluster.catalog.Catalog;
import io.cutcheck.cluster.catalog.Query;
import io.cutcheck.cluster.catalog.Rows;
import io.cutcheck.cluster.catalog.check.CheckId;
import io.cutcheck.cluster.catalog.check.CheckRow;
import io.cutcheck.cluster.catalog.check.JobClaim;
import io.cutcheck.cluster.catalog.node.NodeLimits;
import io.cutcheck.cluster.catalog.node.NodeRow;
import io.cutcheck.cluster.catalog.queue.AwaitValidation;
import io.cutcheck.cluster.catalog.queue.CheckTable;
import io.cutcheck.cluster.catalog.run.RejectedRuns;
import io.cutcheck.cluster.catalog.run.RunRow;
import io.cutcheck.cluster.catalog.run.RunTable;
import io.cutcheck.cluster.common.Clock;
import io.cutcheck.cluster.common.Unavailable;
import io.cutcheck.cluster.jobs.RetryPolicy;
import io.cutcheck.cluster.queue.QueueRelay;
import io.cutcheck.cluster.queue.QueueView;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Semaphore;
import java.util.function.BooleanSupplier;

/** Lets a client's call wait until a run is validated or rejected, whichever machine reads it. */
public final class ValidationWaits {
  private static final Duration LOOK_EVERY = Duration.ofMillis(250);

  /** The watch tells of every change of the run, but not of the nodes that it waits for. */
  private static final Duration BETWEEN_READS = Duration.ofSeconds(3);

  /** An upload waits no longer for a machine to take its job. */
  private static final Duration FOR_ROOM = Duration.ofSeconds(45);

  /**
   * A run that was unvalidated. With neither part, it has been deleted.
   *
   * @param run null if it has gone
   * @param problems null unless it was rejected
   * @param obstacle why it will not be validated soon, or null
   */
  public record State(RunRow run, JsonNode problems, String obstacle) {
    boolean isOpen() {
      return run != null && !run.isValidated() && obstacle == null;
    }
  }

  record Read(String name, long id, String sha256) implements Query<State> {
    @Override
    public State read(Rows rows) {
      if (RunTable.find(rows, name, id).orElse(null) instanceof RunRow run) {
        return new State(run, null, run.isValidated() ? null : obstacle(rows, run));
      }
      Optional<RejectedRuns.Entry> rejected =
          RejectedRuns.REJECTED.get(rows, name, sha256).filter(it -> it.runId() >= id);
      return new State(null, rejected.map(RejectedRuns.Entry::problems).orElse(null), null);
    }

    private static String obstacle(Rows rows, RunRow run) {
      if (run.isLost()) {
        return "every copy of the logs of " + run.name() + " is lost; upload them again";
      }
      List<JobClaim> jobs =
          CheckTable.of(rows, run.id()).filter(CheckRow::hasJob).map(CheckRow::claim).toList();
      if (!jobs.isEmpty() && jobs.stream().allMatch(JobClaim::isSetAside)) {
        return "the job that reads " + run.name() + " is " + RetryPolicy.describe(jobs.getFirst());
      }
      List<String> away = awaited(rows, run);
      return away.isEmpty()
          ? null
          : ("this run is too large for the nodes that are here. %1$s has higher limits, and is"
                  + " away. If it is gone for good, run \"cutcheck cluster drain --server URL"
                  + " %1$s\"")
              .formatted(String.join(" ", away));
    }

    /** If only nodes that are away have the memory for it, some of those. */
    private static List<String> awaited(Rows rows, RunRow run) {
      long least = run.facts().leastMemoryBytes();
      if (least == 0) {
        return List.of();
      }
      List<String> large =
          NodeLimits.ofWorkers(rows).entrySet().stream()
              .filter(node -> node.getValue().memoryBytes() >= least)
              .map(Map.Entry::getKey)
              .toList();
      return large.stream().anyMatch(node -> NodeRow.isUp(rows, node))
          ? List.of()
          : large.stream().limit(5).toList();
    }
  }

  record IsBehind(String name, long id) implements Query<Boolean> {
    @Override
    public Boolean read(Rows rows) {
      return RunTable.find(rows, name, id)
          .filter(run -> AwaitValidation.isDue(rows, run))
          .isPresent();
    }
  }

  record JobsOf(long runId) implements Query<List<CheckId>> {
    @Override
    public List<CheckId> read(Rows rows) {
      return CheckTable.of(rows, runId).filter(CheckRow::hasJob).map(CheckRow::id).toList();
    }
  }

  private final Catalog catalog;
  private final QueueRelay queue;
  private final Clock clock;
  private volatile boolean leaving;

  public ValidationWaits(Catalog catalog, QueueRelay queue, Clock clock) {
    this.catalog = catalog;
    this.queue = queue;
    this.clock = clock;
  }

  /** The node is about to leave, so the clients that wait are sent elsewhere. */
  void leave() {
    leaving = true;
  }

  /** For an upload, within its client's patience. The run is validated, or else has gone. */
  State await(RunRow run) throws Unavailable, InterruptedException {
    if (catalog.readRecent(new IsBehind(run.name(), run.id()))) {
      catalog.execute(new AwaitValidation(run.name(), run.id()));
    }
    return awaitOwn(run);
  }

  /** The same for the upload that has just made the run, whose job goes first already. */
  State awaitOwn(RunRow run) throws Unavailable, InterruptedException {
    long start = clock.nanoTime();
    Duration patience = WaitingClient.patienceLeft();
    State state = await(run, Collections.min(List.of(patience, FOR_ROOM)), WaitingClient::hasGone);
    if (state.isOpen() && !clock.hasElapsed(patience, start) && !waitsForRoom(run)) {
      state = await(run, patience.minus(clock.since(start)), WaitingClient::hasGone);
    }
    WaitingClient.hasWaited(clock.since(start));
    if (state.isOpen()) {
      throw new Unavailable(
          run.name()
              + " is stored, but the cluster has been too busy to validate it; send it again, or"
              + " with \"Prefer: respond-async\"");
    }
    return state;
  }

  /** Whether it has jobs, of which no machine has taken any. */
  private boolean waitsForRoom(RunRow run) throws Unavailable {
    List<CheckId> jobs = catalog.readRecent(new JobsOf(run.id()));
    return !jobs.isEmpty()
        && jobs.stream().allMatch(job -> queue.view(job).map(QueueView::holder).isEmpty());
  }

  /**
   * The state as soon as there is nothing to wait for, or when the time is up. It outlasts an
   * election.
   *
   * @throws Unavailable if something stands in its way
   */
  public State await(RunRow run, Duration limit, BooleanSupplier clientHasGone)
      throws Unavailable, InterruptedException {
    var query = new Read(run.name(), run.id(), run.facts().tar().hash());
    var state = new State(run, null, null);
    var changed = new Semaphore(1);
    long start = clock.nanoTime();
    try (Catalog.Watch _ = catalog.watch(RunTable.RUNS.key(run.name()), changed::release)) {
      for (long readAt = start; state.isOpen() && !clock.hasElapsed(limit, start); ) {
        if (clock.<Boolean>await(LOOK_EVERY, changed::tryAcquire)
            || clock.hasElapsed(BETWEEN_READS, readAt)) {
          changed.drainPermits();
          try {
            state = catalog.readRecent(query);
            readAt = clock.nanoTime();
          } catch (Unavailable election) {
            clock.sleep(LOOK_EVERY);
            changed.release();
          }
        }
        if (state.isOpen() && (leaving || clientHasGone.getAsBoolean())) {
          throw new Unavailable(
              leaving ? "this node is stopping; ask another" : "the client has gone");
        }
      }
    }
    if (state.obstacle != null) {
      throw new Unavailable(state.obstacle);
    }
    return state;
  }
}
