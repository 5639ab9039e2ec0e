package io.cutcheck.cluster.upload;

import io.cutcheck.cluster.catalog.Catalog;
import io.cutcheck.cluster.catalog.Query;
import io.cutcheck.cluster.catalog.Rows;
import io.cutcheck.cluster.catalog.call.Call;
import io.cutcheck.cluster.catalog.call.Tombstones;
import io.cutcheck.cluster.catalog.cluster.FormerClusters;
import io.cutcheck.cluster.catalog.cluster.RebuildDoubt;
import io.cutcheck.cluster.catalog.file.FileTable;
import io.cutcheck.cluster.catalog.lookup.ClusterOverview;
import io.cutcheck.cluster.catalog.node.NodeLimits;
import io.cutcheck.cluster.catalog.run.OversizedLogs;
import io.cutcheck.cluster.catalog.run.RunRow;
import io.cutcheck.cluster.catalog.run.RunTable;
import io.cutcheck.cluster.catalog.run.StoreReturns;
import io.cutcheck.cluster.catalog.run.StoreReturns.Stage;
import io.cutcheck.cluster.common.BackgroundTasks;
import io.cutcheck.cluster.common.Clock;
import io.cutcheck.cluster.peer.Peers;
import io.cutcheck.cluster.store.Pack;
import io.cutcheck.cluster.store.RunStore;
import io.cutcheck.cluster.store.disk.ForgottenFiles;
import io.cutcheck.cluster.store.scratch.ReceivedUpload;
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
          Tombstones.at(rows, RunTable.RUNS.key(run)),
          Tombstones.horizon(rows),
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

  private enum Fate {
    SETTLED,
    /** Other logs have the name, or nothing tells whether its deletion came after these. */
    NAME_TAKEN,
    /** It is beyond the limits, or valid only if 3.1 stored it. */
    KEPT
  }

  private final Catalog catalog;
  private final RunStore store;
  private final ForgottenFiles files;
  private final UploadIntake intake;
  private final BackgroundTasks tasks;
  private final Semaphore changed = new Semaphore(0);
  private volatile boolean awaited;
  private volatile long done;
  private long wanted;
  private Stage outcome;

  public ForgottenRuns(Catalog catalog, RunStore store, ForgottenFiles files, UploadIntake intake) {
    this.files = files;
    this.catalog = catalog;
    this.store = store;
    this.intake = intake;
    tasks = intake.tasks();
  }

  /** Before the node serves. While the cluster is in doubt, its disk may have been put back. */
  public void resume() throws IOException {
    long rebuild = catalog.read(new RebuildDoubt.OpenSince());
    if (rebuild > 0 && !store.isShared() && isRecorded()) {
      catalog.execute(new StoreReturns.Note(files.holder(), rebuild, Stage.UNDER_WAY));
    }
  }

  private boolean isRecorded() throws IOException {
    return catalog.readRecent(new ClusterOverview()).formatLevel() >= StoreReturns.LEVEL;
  }

  /** Each node reads its own disk, and the coordinators a bucket. */
  public void start(Peers peers) {
    catalog.watch(RebuildDoubt.key(), changed::release);
    var limitsChanged = new Semaphore(0);
    catalog.watch(NodeLimits.TABLE.key(), limitsChanged::release);
    tasks.repeat(
        "taking oversized runs back",
        peers.slowPace(PAUSE),
        () -> {
          limitsChanged.drainPermits();
          if (!store.isShared() || peers.isCoordinator()) {
            takeOversized();
          }
          limitsChanged.acquire();
        });
    tasks.repeat("taking forgotten runs back", PAUSE, () -> step(peers));
  }

  private void step(Peers peers) throws IOException, InterruptedException {
    changed.drainPermits();
    boolean isRecorded = isRecorded();
    long owed = isRecorded ? catalog.readRecent(new StoreReturns.Owed(files.holder())) : wanted;
    wanted = Math.max(owed, catalog.readRecent(new RebuildDoubt.OpenSince()));
    if (wanted > done && (!store.isShared() || awaited || peers.isCoordinator())) {
      if (isRecorded && !store.isShared()) {
        catalog.execute(new StoreReturns.Note(files.holder(), wanted, Stage.UNDER_WAY));
      }
      takeAll(wanted, isRecorded);
    } else if (wanted > done || !isRecorded) {
      // It may yet become a coordinator, or the level may rise.
      tasks.clock().<Boolean>await(peers.slowPace(Duration.ofSeconds(5)), changed::tryAcquire);
    } else if (owed > 0) {
      catalog.execute(new StoreReturns.Note(files.holder(), done, outcome));
    } else {
      changed.acquire();
    }
  }

  /** Gives this node's share a while to be back. What is left goes on in the background. */
  public void await() throws IOException, InterruptedException {
    long rebuild = catalog.read(new RebuildDoubt.OpenSince());
    awaited = true;
    changed.release();
    Clock clock = tasks.clock();
    for (long start = clock.nanoTime();
        done < rebuild && !clock.hasElapsed(LONGEST_WAIT, start); ) {
      clock.sleep(PAUSE);
    }
  }

  private void takeAll(long rebuild, boolean isRecorded) throws InterruptedException {
    try {
      outcome = Stage.BACK;
      files.readAll(
          rebuild,
          (folder, stamp, content) -> {
            if (!take(folder, stamp, content)) {
              var file = new OversizedLogs.Entry(folder, content.blob().hash(), rebuild);
              catalog.execute(new OversizedLogs.Note(file, true));
              outcome = Stage.SOME_KEPT;
            }
          });
      if (isRecorded) {
        catalog.execute(new StoreReturns.Note(files.holder(), rebuild, outcome));
      }
      done = rebuild;
      LOG.info("the runs that the rebuild had forgotten are back from this node's store");
    } catch (IOException e) {
      LOG.warn("not all runs that the rebuild has forgotten are back yet: {}", e.getMessage());
      tasks.clock().sleep(AFTER_FAILURE);
    }
  }

  /** Some node's limits may have risen. That is tried also after the doubt has ended. */
  private void takeOversized() throws IOException, InterruptedException {
    for (OversizedLogs.Entry file : catalog.readRecent(new OversizedLogs.ReadAll())) {
      files.read(
          file.rebuild(),
          (folder, hash) -> folder.equals(file.folder()) && hash.equals(file.hash()),
          (folder, stamp, content) -> {
            if (takeParts(folder, stamp, content)) {
              catalog.execute(new OversizedLogs.Note(file, false));
            }
          });
    }
  }

  /** False if a run must be kept. */
  private boolean take(String folder, long stamp, ReceivedUpload content)
      throws IOException, InterruptedException {
    return !partsOf(folder, content).isEmpty() && catalog.readRecent(new HasFileIn(folder))
        || takeParts(folder, stamp, content);
  }

  /** None unless it is a pack. Only its index tells, since a run may be named like one. */
  private static List<Pack.Part> partsOf(String folder, ReceivedUpload content) throws IOException {
    return Pack.isFolder(folder) && content.bytes() <= Pack.MOST_BYTES
        ? Pack.partsOf(content.content())
        : List.of();
  }

  /** A report or a checkpoint is rejected, like any upload that is no run. */
  private boolean takeParts(String folder, long stamp, ReceivedUpload content)
      throws IOException, InterruptedException {
    List<Pack.Part> parts = partsOf(folder, content);
    if (parts.isEmpty()) {
      return upload(folder, stamp, content);
    }
    boolean allFit = true;
    for (Pack.Part part : parts) {
      try (var tar = new ReceivedUpload(part.bytes(), store.scratch())) {
        allFit &= upload(part.run(), stamp, tar);
      }
    }
    return allFit;
  }

  /** Logs whose name is null, or has passed to others, are named after their hash. */
  private boolean upload(String run, long stamp, ReceivedUpload tar)
      throws IOException, InterruptedException {
    Fate fate = run == null ? Fate.NAME_TAKEN : uploadAs(run, stamp, tar);
    if (fate == Fate.NAME_TAKEN) {
      fate = uploadAs(RunTable.restoredName(tar.blob()), stamp, tar);
    }
    return fate != Fate.KEPT;
  }

  private Fate uploadAs(String run, long stamp, ReceivedUpload tar)
      throws IOException, InterruptedException {
    Slot slot = catalog.readRecent(new ReadSlot(run));
    Call call = Call.at(Math.max(stamp, slot.earliest));
    if (call.isBefore(slot.deletedAt) && slot.deletedAt > slot.takenAt) {
      return Fate.SETTLED;
    }
    if (slot.run instanceof RunRow known) {
      boolean same = known.facts().tar().equals(tar.blob());
      // The very same tar mends lost logs. Another can be compared only with sound ones.
      if (known.isValidated() && same == hasLogs(known)) {
        return same ? Fate.SETTLED : Fate.NAME_TAKEN;
      }
    }
    if (call.isBefore(slot.deletedAt)) {
      if (!run.equals(RunTable.restoredName(tar.blob()))) {
        return Fate.NAME_TAKEN;
      }
      call = Call.at(slot.takenAt);
    }
    UploadInspector.Age age = intake.ageOf(run, tar);
    boolean isOlder = age == UploadInspector.Age.OLDER;
    var request =
        new UploadRequest(
            call, run, null, null, Map.of(), tasks.random().nextLong(), false, isOlder);
    var upload = new ArrivedUpload(request, slot.run, tar, null, tasks.clock().nanoTime());
    PackReceipt packed = intake.pack(List.of(upload)).getFirst();
    UploadReceipt receipt = intake.finish(upload, packed, () -> false);
    if (receipt.isTooLarge()) {
      LOG.warn("{} is not back. Its logs are kept until a node is started with higher limits", run);
      return Fate.KEPT;
    }
    if (receipt.kind() == UploadReceipt.Kind.REJECTED && age == UploadInspector.Age.UNCLEAR) {
      LOG.warn(
          "{} is not back, but kept: its .cut files are broken logs, unless 3.1 stored it", run);
      return Fate.KEPT;
    }
    return receipt.kind() == UploadReceipt.Kind.CONFLICT ? Fate.NAME_TAKEN : Fate.SETTLED;
  }

  private boolean hasLogs(RunRow run) {
    try {
      return !run.isLost() && store.readOnce(run.logs(), _ -> true);
    } catch (IOException missing) {
      return false;
    }
  }
}
