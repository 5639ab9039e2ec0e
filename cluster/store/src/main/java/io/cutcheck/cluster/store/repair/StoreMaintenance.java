package io.cutcheck.cluster.store.repair;

import io.cutcheck.cluster.catalog.file.FileRow;
import io.cutcheck.cluster.catalog.node.DrainList;
import io.cutcheck.cluster.common.BackgroundTasks;
import io.cutcheck.cluster.peer.Member;
import io.cutcheck.cluster.peer.Peers;
import io.cutcheck.cluster.peer.Spread;
import io.cutcheck.cluster.store.FileName;
import io.cutcheck.cluster.store.FilePage;
import io.cutcheck.cluster.store.StoreViewReader;
import io.cutcheck.cluster.store.repair.ReplicaRepair.Caller;
import io.cutcheck.cluster.store.repair.ReplicaRepair.State;
import io.cutcheck.cluster.store.replication.FileDelayQueue;
import io.cutcheck.cluster.store.replication.RepairQueue;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.concurrent.Semaphore;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs repair in the background. A change of the members, the drain list or the number of copies
 * starts a {@link RepairScan} at once. Slow ones find whatever no event has announced.
 */
public final class StoreMaintenance {
  private static final Logger LOG = LoggerFactory.getLogger(StoreMaintenance.class);

  /** Repairing a small file is nearly all waiting, for peers, their disks and the catalog. */
  private static final int WORKERS_A_LANE = 8;

  private static final int GROUPED_AT_ONCE = 2000;

  private static final Duration LOOK_EVERY = Duration.ofMillis(100);
  private static final Duration WHILE_NOTHING_CHANGES = Duration.ofSeconds(15);
  private static final Duration SHORTEST_ROUND = Duration.ofSeconds(15);
  private static final Duration LEAVING_NODES_EVERY = Duration.ofMinutes(1);

  /** So the whole cluster's slow surveys read about 250 rows a second. */
  private static final Duration REST_A_FILE_AND_NODE = Duration.ofMillis(4);

  /** All that decides where copies should be. */
  private record Situation(List<Member> members, DrainList drain, int copies) {}

  private final Peers peers;
  private final StoreViewReader views;
  private final RepairScan survey;
  private final RepairQueue repairs;
  private final ReplicaRepair repair;
  private final BackgroundTasks tasks;
  private volatile Situation surveyed;
  private Situation counted;

  public StoreMaintenance(
      StoreViewReader views, RepairScan survey, ReplicaRepair repair, BackgroundTasks tasks) {
    this.views = views;
    this.survey = survey;
    this.repair = repair;
    this.tasks = tasks;
    peers = survey.peers();
    repairs = survey.repairs();
  }

  public void start() {
    survey.disk().onDamage(file -> repairs.lacking(file, Duration.ZERO));
    startLane("counting copies", repairs.uncounted(), Caller.COUNTER);
    startLane("repair", repairs.paced(), Caller.BACKGROUND);
    onChange("changes of the cluster", this::countAfterChange);
    onChange("survey after a change", this::surveyAfterChange);
    tasks.repeat("survey of own files", Duration.ofSeconds(1), this::surveySlowly);
    tasks.repeat(
        "survey of leaving nodes",
        Duration.ofSeconds(1),
        () -> {
          tasks.clock().sleep(LEAVING_NODES_EVERY);
          if (peers.isCoordinator()) {
            survey.leavingNodes();
          }
        });
    tasks.repeat("scrub", Duration.ofSeconds(1), new Scrubber(survey.disk(), tasks)::scrubAll);
  }

  private void onChange(String name, BackgroundTasks.Task task) {
    var changed = new Semaphore(0);
    peers.onChange(_ -> changed.release(), _ -> changed.release());
    views.onChange(changed::release);
    tasks.repeat(
        name,
        LOOK_EVERY,
        () -> {
          changed.drainPermits();
          task.run();
          if (!isCounting()) {
            tasks.clock().await(WHILE_NOTHING_CHANGES, changed::tryAcquire);
          }
        });
  }

  /** Whether files may lack copies that are not in the queue yet. */
  public boolean isCounting() {
    return !situation().equals(surveyed) || repairs.hasOverflowed();
  }

  /** Repairs a file or {@link RepairGroups}, and notes in the queue what is left to do. */
  public void mend(List<FileName> files, Caller caller) throws InterruptedException {
    Situation before = situation();
    State state = State.LACKING;
    try {
      state = repair.repair(files, caller);
    } catch (IOException e) {
      LOG.debug("can't repair {} now", files.getFirst(), e);
    } catch (RuntimeException bug) {
      files.forEach(repairs::retry);
      throw bug;
    }
    // What it has found may be out of date, and the survey that says so may have come and gone.
    State found = before.equals(situation()) ? state : State.CHANGED;
    for (FileName file : files) {
      switch (found) {
        case WHOLE -> repairs.forget(file);
        case UNNAMED -> repairs.unnamed(file);
        case DEFERRED -> repairs.defer(file);
        case AWAITING_NODES -> repairs.lacking(file, RepairScan.AWAITING_NODES);
        case AWAITING_RESTART -> repairs.lacking(file, untilNextGraceEnds());
        case LACKING -> repairs.retry(file);
        case CHANGED -> repairs.lacking(file, Duration.ZERO);
        case UNALIKE -> mend(List.of(file), caller);
      }
    }
  }

  /** Groups those that can be mended together. One that the catalog lacks stays alone. */
  private List<List<FileName>> group(List<FileName> files) throws IOException {
    var groups = new ArrayList<List<FileName>>();
    var alone = new LinkedHashSet<>(files);
    if (files.size() > 1) {
      for (List<FileRow> rows :
          RepairGroups.among(survey.catalog().readRecent(FilePage.ReadNamed.of(files)), peers)) {
        groups.add(rows.stream().map(row -> FileName.parse(row.name())).toList());
        groups.getLast().forEach(alone::remove);
      }
    }
    alone.forEach(file -> groups.add(List.of(file)));
    return groups;
  }

  private Duration untilNextGraceEnds() {
    Duration grace = survey.settings().repairAfter();
    Duration left =
        survey.graceLeft(
            peers.departed().stream().filter(it -> peers.leftWithin(it, grace)).toList());
    // One that left before this node started is not among those.
    return left.isPositive() ? left : Collections.min(List.of(grace, SHORTEST_ROUND));
  }

  /** While all workers are busy the due files pile up, so that groups grow with the need. */
  private void startLane(String name, FileDelayQueue lane, Caller caller) {
    var workers = new Semaphore(WORKERS_A_LANE);
    tasks.repeat(
        name,
        Duration.ZERO,
        () -> {
          List<FileName> due = lane.take(GROUPED_AT_ONCE);
          try {
            for (List<FileName> files : group(due)) {
              while (!tasks.clock().<Boolean>await(LEAVING_NODES_EVERY, workers::tryAcquire)) {
                LOG.debug("{} still waits for a worker", name);
              }
              tasks.once(
                  name,
                  () -> {
                    try {
                      mend(files, caller);
                    } finally {
                      workers.release();
                    }
                  });
            }
          } catch (IOException | RuntimeException | Error e) {
            due.forEach(repairs::retry);
            throw e;
          }
        });
  }

  private Situation situation() {
    return new Situation(peers.all(), views.drain(), survey.terms().copies());
  }

  private void countAfterChange() {
    Situation now = situation();
    if (!now.equals(counted)) {
      counted = now;
      repairs.countAgain(survey::delay);
    }
  }

  private void surveyAfterChange() throws IOException, InterruptedException {
    if (repairs.hasRoomAgain()) {
      surveyed = null;
    }
    Situation before = surveyed;
    Situation now = situation();
    if (!now.equals(before)) {
      if (peers.isCoordinator()) {
        survey.leavingNodes();
      }
      if (before == null || !before.members().contains(peers.self()) || offersMore(now, before)) {
        survey.ownFiles(Duration.ZERO);
      }
      surveyed = now;
    }
  }

  /** Whether files that were well placed may no longer be, though no replica has left. */
  private static boolean offersMore(Situation now, Situation before) {
    return now.copies() > before.copies()
        || !now.drain().nodes().containsAll(before.drain().nodes())
        || Spread.fallsShort(before.members(), now.members(), now.copies());
  }

  private void surveySlowly() throws IOException, InterruptedException {
    int nodes = Math.max(1, peers.all().size());
    tasks.clock().sleep(SHORTEST_ROUND.plusSeconds(nodes / 10));
    survey.ownFiles(REST_A_FILE_AND_NODE.multipliedBy(nodes));
  }
}
