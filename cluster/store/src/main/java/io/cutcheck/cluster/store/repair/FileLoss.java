package io.cutcheck.cluster.store.repair;

import io.cutcheck.cluster.catalog.Catalog;
import io.cutcheck.cluster.catalog.file.FileRow;
import io.cutcheck.cluster.catalog.repair.LoseFile;
import io.cutcheck.cluster.common.BackgroundTasks;
import io.cutcheck.cluster.common.Unavailable;
import io.cutcheck.cluster.peer.Member;
import io.cutcheck.cluster.peer.Peers;
import io.cutcheck.cluster.store.FileName;
import io.cutcheck.cluster.store.ParallelCalls;
import io.cutcheck.cluster.store.StoreView;
import io.cutcheck.cluster.store.cleanup.Repacker;
import io.cutcheck.cluster.store.replication.HoldDispatcher;
import io.cutcheck.cluster.store.replication.HoldRequest;
import io.cutcheck.cluster.store.replication.RepairQueue;
import java.io.IOException;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicBoolean;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides what becomes of a file that no replica has confirmed. It is lost only if every replica
 * has denied it for a while, was drained while it was down, or is a member under another id, and
 * every other member denies it too. For a report whose logs are in reach, a majority will do.
 */
public record FileLoss(
    Catalog catalog,
    HoldDispatcher holders,
    RepairQueue repairs,
    Repacker packs,
    BackgroundTasks tasks) {
  private static final Logger LOG = LoggerFactory.getLogger(FileLoss.class);

  /** A copy could slip between the answers of one round, or somebody may have moved a folder. */
  private static final Duration PATIENCE = Duration.ofMinutes(5);

  private static final Duration PATIENCE_IF_GIVEN_UP = Duration.ofMinutes(1);
  private static final Duration PATIENCE_IF_RECOMPUTABLE = Duration.ofSeconds(1);

  private static final Duration A_RESTART = Duration.ofMinutes(1);
  private static final int ASKED_AT_ONCE = 16;

  /** What the search has come to. */
  sealed interface Outcome {}

  /** These nodes may have a copy, though they are no replicas or no members. */
  record Found(List<String> sources) implements Outcome {}

  /** A replica may yet turn up with it. */
  record Undecided() implements Outcome {}

  /** The catalog has been told, or no longer needs it. */
  record Lost() implements Outcome {}

  /**
   * @param replaced whether an upload has brought the content again
   */
  Outcome search(StoreView view, ReplicaProbe probe, boolean replaced)
      throws IOException, InterruptedException {
    Peers peers = holders.peers();
    FileRow row = view.file();
    FileName file = FileName.parse(row.name());
    if (holders.disk().seemsSound(file, row.blob())) {
      return new Found(List.of(peers.self().id()));
    }
    if (!peers.leftButAnswering(row.replicas()).isEmpty()) {
      return new Found(List.of());
    }
    int without = 0;
    boolean anyDenies = !probe.denying().isEmpty();
    for (String node : row.replicas()) {
      boolean away = peers.find(node).isEmpty();
      if (probe.denying().contains(node) || away && view.drain().givenUp().contains(node)) {
        without++;
      } else if (away && holders.disk().formerIds().hasHeir(node, peers, tasks)) {
        without++; // The heir is asked below, with all members.
        anyDenies = true;
      }
    }
    // A report need not wait for replicas that may never return, as after a restore.
    long missed =
        row.replicas().stream()
            .filter(
                node ->
                    probe.denying().contains(node)
                        || peers.find(node).isEmpty() && !peers.leftWithin(node, A_RESTART))
            .count();
    boolean recomputable =
        Math.max(without, missed) > row.replicas().size() / 2 && isInReach(view.source());
    boolean allAnswered = probe.denying().size() == peers.live(row.replicas()).size();
    boolean denied = without == row.replicas().size() || recomputable && allAnswered;
    Duration patience =
        recomputable ? PATIENCE_IF_RECOMPUTABLE : anyDenies ? PATIENCE : PATIENCE_IF_GIVEN_UP;
    // Replicas that are away may never return, as after a restore under other names.
    if (allAnswered && !recomputable && packs.salvage(row)) {
      return new Lost();
    }
    Duration deniedFor = repairs.denied(file, denied);
    if (!denied || !replaced && deniedFor.compareTo(patience) < 0) {
      return new Undecided();
    }
    var unsure = new AtomicBoolean();
    List<String> others = othersWith(file, view, unsure);
    if (!others.isEmpty()) {
      return new Found(others);
    }
    if (unsure.get() && !recomputable) {
      return new Undecided();
    }
    if (catalog.execute(new LoseFile(row, view.stamp()))) {
      LOG.warn(
          "no copy is left of {}. A report is computed again; logs must be uploaded again", file);
    }
    return new Lost();
  }

  private boolean isInReach(FileRow logs) throws InterruptedException {
    return logs != null
        && !ReplicaProbe.of(holders, HoldRequest.look(logs), logs.replicas(), new HashSet<>())
            .sound()
            .isEmpty();
  }

  void found(FileName file) {
    repairs.denied(file, false);
  }

  /** A catalog that was forced back may have forgotten where a copy went. */
  private List<String> othersWith(FileName file, StoreView view, AtomicBoolean unsure)
      throws Unavailable {
    List<Member> members = Peers.rank(file.run(), holders.peers().all());
    var look = HoldRequest.look(view.file());
    var found = new CopyOnWriteArrayList<String>();
    ParallelCalls.forEach(
        tasks,
        ASKED_AT_ONCE,
        members,
        node -> {
          try {
            HoldRequest.Copy copy = holders.ask(node, look).copy();
            if (copy == HoldRequest.Copy.HERE) {
              found.add(node.id());
            } else if (copy == HoldRequest.Copy.IN_DOUBT) {
              unsure.set(true);
            }
          } catch (IOException e) {
            unsure.set(true);
            LOG.debug("{} does not say whether it has {}", node.id(), file, e);
          }
        });
    return List.copyOf(found);
  }
}
