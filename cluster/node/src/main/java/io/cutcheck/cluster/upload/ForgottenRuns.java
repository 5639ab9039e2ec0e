package io.cutcheck.cluster.upload;

import io.cutcheck.cluster.catalog.Catalog;
import io.cutcheck.cluster.catalog.Query;
import io.cutcheck.cluster.catalog.Rows;
import io.cutcheck.cluster.catalog.batch.Doubt;
import io.cutcheck.cluster.catalog.call.Absences;
import io.cutcheck.cluster.catalog.call.Call;
import io.cutcheck.cluster.catalog.cluster.FormerClusters;
import io.cutcheck.cluster.catalog.file.FileTable;
import io.cutcheck.cluster.catalog.run.RunRow;
import io.cutcheck.cluster.catalog.run.RunTable;
import io.cutcheck.cluster.common.BackgroundTasks;
import io.cutcheck.cluster.common.Clock;
import io.cutcheck.cluster.peer.Peers;
import io.cutcheck.cluster.store.ForgottenFiles;
import io.cutcheck.cluster.store.Pack;
import io.cutcheck.cluster.store.ReceivedUpload;
import io.cutcheck.cluster.store.RunStore;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Semaphore;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * After a forced rebuild, uploads again the logs that the store has and the catalog has forgotten.
 * Each is an ordinary upload, dated when its file was written, so it undoes no later deletion and
 * is harmless to repeat. No file says to which batch a run belonged, so it joins none.
 */
public final class ForgottenRuns {
  private static final Logger LOG = LoggerFactory.getLogger(ForgottenRuns.class);
  private static final Duration PAUSE = Duration.ofMillis(200);
  private static final Duration AFTER_FAILURE = Duration.ofSeconds(10);
  private static final Duration LONGEST_WAIT = Duration.ofSeconds(30);

  /**
   * What the catalog has under a name.
   *
   * @param run null if it is free
   * @param deletedAt the block that last deleted it, or zero
   * @param earliest the oldest position that a call may have
   * @param takenAt see {@link FormerClusters}
   */
  record Slot(RunRow run, long deletedAt, long earliest, long takenAt) {}

  record ReadSlot(String run) implements Query<Slot> {
    @Override
    public Slot read(Rows rows) {
      return new Slot(
          RunTable.RUNS.get(rows, run).orElse(null),
          Absences.at(rows, RunTable.RUNS.key(run)),
          Absences.horizon(rows),
          FormerClusters.read(rows).takenAt());
    }
  }

  /** Whether a file in that folder has a row. Repair finds the successors of such a pack. */
  record HasFileIn(String folder) implements Query<Boolean> {
    @Override
    public Boolean read(Rows rows) {
      String prefix = "runs/" + folder + "/";
      return FileTable.FILES
          .after(rows, prefix)
          .limit(1)
          .anyMatch(row -> row.text(0).startsWith(prefix));
    }
  }

  private final Catalog catalog;
  private final RunStore store;
  private final ForgottenFiles files;
  private final UploadIntake intake;
  private final BackgroundTasks tasks;
  private final Semaphore changed = new Semaphore(0);
  private volatile boolean awaited;
  private volatile long wanted;
  private volatile long done;

  public ForgottenRuns(Catalog catalog, RunStore store, ForgottenFiles files, UploadIntake intake) {
    this.files = files;
    this.catalog = catalog;
    this.store = store;
    this.intake = intake;
    tasks = intake.tasks();
  }

  /** Each node reads its own disk, and the coordinators a bucket. */
  public void start(Peers peers) {
    catalog.watch(Doubt.key(), changed::release);
    tasks.repeat(
        "taking forgotten runs back",
        PAUSE,
        () -> {
          changed.drainPermits();
          wanted = Math.max(wanted, catalog.readRecent(new Doubt.OpenSince()));
          if (wanted > done && (!store.isShared() || awaited || peers.isCoordinator())) {
            takeAll(wanted);
          } else if (wanted > done) {
            // It may yet become a coordinator.
            tasks
                .clock()
                .<Boolean>await(peers.slowPace(Duration.ofSeconds(5)), changed::tryAcquire);
          } else {
            changed.acquire();
          }
        });
  }

  /** Gives this node's share a while to be back. What is left goes on in the background. */
  public void await() throws IOException, InterruptedException {
    long rebuild = catalog.read(new Doubt.OpenSince());
    awaited = true;
    changed.release();
    Clock clock = tasks.clock();
    for (long start = clock.nanoTime();
        done < rebuild && !clock.hasElapsed(LONGEST_WAIT, start); ) {
      clock.sleep(PAUSE);
    }
  }

  private void takeAll(long rebuild) throws InterruptedException {
    try {
      files.readAll(rebuild, this::take);
      done = rebuild;
      LOG.info("the runs that the rebuild had forgotten are back from this node's store");
    } catch (IOException e) {
      LOG.warn("not all runs that the rebuild has forgotten are back yet: {}", e.getMessage());
      tasks.clock().sleep(AFTER_FAILURE);
    }
  }

  /** A report or a checkpoint is rejected, like any upload that is no run. */
  private void take(String folder, long stamp, ReceivedUpload content)
      throws IOException, InterruptedException {
    boolean isPack = Pack.isFolder(folder) && content.bytes() <= Pack.MOST_BYTES;
    if (!isPack) {
      upload(folder, stamp, content);
      return;
    }
    if (!catalog.readRecent(new HasFileIn(folder))) {
      for (Pack.Part part : Pack.partsOf(content.content())) {
        try (var tar = new ReceivedUpload(part.bytes(), store.scratch())) {
          upload(part.run(), stamp, tar);
        }
      }
    }
  }

  /** Logs whose name is null, or has passed to others, are named after their hash. */
  private void upload(String run, long stamp, ReceivedUpload tar)
      throws IOException, InterruptedException {
    if (run == null || !isSettledAs(run, stamp, tar)) {
      isSettledAs(RunTable.restoredName(tar.blob()), stamp, tar);
    }
  }

  /** False if other logs have the name, or nothing tells whether its deletion came after these. */
  private boolean isSettledAs(String run, long stamp, ReceivedUpload tar)
      throws IOException, InterruptedException {
    Slot slot = catalog.readRecent(new ReadSlot(run));
    Call call = Call.at(Math.max(stamp, slot.earliest));
    if (call.isBefore(slot.deletedAt) && slot.deletedAt > slot.takenAt) {
      return true;
    }
    if (slot.run instanceof RunRow known) {
      boolean same = known.facts().tar().equals(tar.blob());
      // The very same tar mends lost logs. Another can be compared only with sound ones.
      if (same == hasLogs(known)) {
        return same;
      }
    }
    if (call.isBefore(slot.deletedAt)) {
      if (!run.equals(RunTable.restoredName(tar.blob()))) {
        return false;
      }
      call = Call.at(slot.takenAt);
    }
    var request =
        new UploadRequest(call, run, null, null, Map.of(), tasks.random().nextLong(), null, true);
    var upload = new ArrivedUpload(request, slot.run, tar);
    PackReceipt packed = intake.pack(List.of(upload)).getFirst();
    UploadReceipt receipt = intake.finish(upload, packed, () -> false);
    if (receipt.isTooLarge()) {
      LOG.warn(
          "{} is not back. Raise a node's limits, and restart this one before the doubt ends", run);
    }
    return receipt.kind() != UploadReceipt.Kind.CONFLICT;
  }

  private boolean hasLogs(RunRow run) {
    try {
      return !run.isLost() && store.readOnce(run.logs(), _ -> true);
    } catch (IOException missing) {
      return false;
    }
  }
}
