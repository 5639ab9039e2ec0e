package io.cutcheck.cluster.store.repair;

import io.cutcheck.cluster.catalog.Catalog;
import io.cutcheck.cluster.catalog.Refusal;
import io.cutcheck.cluster.catalog.file.FileRow;
import io.cutcheck.cluster.catalog.file.MoveCopies;
import io.cutcheck.cluster.catalog.file.MoveCopy;
import io.cutcheck.cluster.common.ProtocolLog;
import io.cutcheck.cluster.common.Unavailable;
import io.cutcheck.cluster.peer.Member;
import io.cutcheck.cluster.peer.Peers;
import io.cutcheck.cluster.peer.Spread;
import io.cutcheck.cluster.store.FileName;
import io.cutcheck.cluster.store.FilePage;
import io.cutcheck.cluster.store.StoreView;
import io.cutcheck.cluster.store.policy.StoragePolicy;
import io.cutcheck.cluster.store.replication.HoldDispatcher;
import io.cutcheck.cluster.store.replication.HoldRequest;
import io.cutcheck.cluster.store.replication.HoldRequest.Mode;
import io.cutcheck.cluster.store.replication.RepairThrottle;
import io.cutcheck.cluster.store.replication.ReplicaPlacement;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Brings a file back to its full number of copies, as far apart as the cluster allows. Any node may
 * do it at any time: a replica is replaced only by one that has confirmed the file, and only if the
 * file's row has not changed. Nothing but another repair changes that row, so none starves. No
 * replica goes unless the copies that are seen to stay span the cluster's machines and zones.
 *
 * <p>{@link RepairGroups} go as one file, which a node has only if it has them all.
 */
public record ReplicaRepair(
    Catalog catalog,
    HoldDispatcher holders,
    StoragePolicy terms,
    FileLoss loss,
    Duration grace,
    AtomicInteger turns) {
  private static final Logger LOG = LoggerFactory.getLogger(ReplicaRepair.class);
  private static final int MOST_STEPS = 12;
  private static final int MOST_STAMPS = 3;

  /** Who is asking, and so how copies are made of a file that has more than one. */
  public enum Caller {
    /** None is made. */
    COUNTER,
    /** Within the {@link RepairThrottle}. */
    BACKGROUND,
    /** At once. It brings the file's content again, so a loss need not wait either. */
    UPLOAD
  }

  /** How a file was left. */
  enum State {
    WHOLE,
    /** It has too few copies, or they lie too close together. */
    LACKING,
    /** The same, and only another node's joining can help. */
    AWAITING_NODES,
    /** The same, and a replica may only be restarting. */
    AWAITING_RESTART,
    /** It needs a copy that a counter does not make. */
    DEFERRED,
    UNNAMED,
    /** Its row has changed, and has to be read again. */
    CHANGED,
    /** These files don't share a fate, and have to be repaired one by one. */
    UNALIKE
  }

  State repair(List<FileName> files, Caller caller) throws IOException, InterruptedException {
    var silentToTwo = new HashSet<Member>();
    for (int step = 0; step < MOST_STEPS; step++) {
      StoreView view = holders.views().current(files.getFirst().toString());
      if (view.file() == null) {
        return files.size() == 1 ? State.UNNAMED : State.CHANGED;
      }
      List<FileRow> rows =
          files.size() == 1
              ? List.of(view.file())
              : catalog.readRecent(FilePage.ReadNamed.of(files));
      if (rows.size() < files.size()
          || rows.stream().map(FileRow::replicas).distinct().count() > 1) {
        return State.CHANGED;
      }
      State state = new Step(rows, view, caller, silentToTwo).take();
      if (state != State.CHANGED) {
        return state;
      }
    }
    return State.LACKING;
  }

  /** One look at a file's copies, and at most one change of its row. */
  private final class Step {
    private final Peers peers = holders.peers();
    private final int wanted = terms.copies();
    private final FileName file;
    private final StoreView view;
    private final List<FileRow> rows;
    private final FileRow row;
    private final Caller caller;
    private final List<String> sources;
    private final ReplicaProbe probe;

    Step(List<FileRow> rows, StoreView view, Caller caller, Set<Member> silentToTwo)
        throws InterruptedException {
      this.rows = rows;
      this.view = view;
      this.caller = caller;
      row = rows.getFirst();
      file = FileName.parse(row.name());
      sources = new ArrayList<>(row.replicas());
      probe =
          ReplicaProbe.of(
              holders, HoldRequest.of(rows, 0, List.of(), Mode.LOOK), row.replicas(), silentToTwo);
    }

    State take() throws IOException, InterruptedException {
      if (probe.sound().isEmpty()) {
        if (rows.size() > 1) {
          return State.UNALIKE;
        }
        switch (loss.search(view, probe, caller == Caller.UPLOAD)) {
          case FileLoss.Found found -> sources.addAll(found.sources());
          case FileLoss.Undecided _ -> {
            return State.LACKING;
          }
          case FileLoss.Lost _ -> {
            return State.CHANGED;
          }
        }
      }
      rows.forEach(it -> loss.found(FileName.parse(it.name())));
      for (Member replica : probe.lacking()) {
        if (!view.drains(replica.id())) {
          if (mustDefer()) {
            return State.DEFERRED;
          }
          probe.fill(replica, request());
        }
      }
      if (!terms.isSpanned(view)) {
        return State.AWAITING_NODES; // No move could be recorded.
      }
      List<Member> staying = probe.sound().stream().filter(it -> !view.drains(it.id())).toList();
      List<String> doubtful =
          row.replicas().stream()
              .filter(node -> staying.stream().noneMatch(it -> it.id().equals(node)))
              .toList();
      if (staying.size() < wanted) {
        return recruit(staying, doubtful);
      }
      if (!doubtful.isEmpty() && mayDisplace(doubtful.getLast(), staying)) {
        record(null, 0, doubtful.getLast());
        return State.CHANGED;
      }
      State spread = spreadOut(staying);
      return spread == State.WHOLE && !doubtful.isEmpty() ? State.LACKING : spread;
    }

    private State recruit(List<Member> staying, List<String> doubtful)
        throws IOException, InterruptedException {
      // A draining node that has the file is the last to go.
      List<String> replaceable =
          doubtful.stream()
              .filter(node -> !isExcused(node))
              .sorted(Comparator.comparing(node -> !has(node)))
              .toList();
      boolean full = row.replicas().size() >= wanted;
      List<Member> candidates =
          newcomers(ReplicaPlacement.candidates(peers, file.run(), staying)).stream()
              .sorted(Comparator.comparing(node -> !hasSpare(node)))
              .toList();
      if (candidates.isEmpty()) {
        Optional<String> gone = doubtful.stream().filter(this::isGivenUp).findFirst();
        if (gone.isPresent() && staying.size() >= terms.majority()) {
          record(null, 0, gone.get());
          return State.CHANGED;
        }
        boolean allHave = probe.sound().size() == peers.live(row.replicas()).size();
        return allHave ? State.AWAITING_NODES : State.LACKING;
      }
      if (full && replaceable.isEmpty()) {
        return probe.spared().isEmpty() ? State.AWAITING_RESTART : State.LACKING;
      }
      for (Member candidate : candidates) {
        // If no replica may go, the file gets a further one.
        List<Member> after = Stream.concat(staying.stream(), Stream.of(candidate)).toList();
        String displaced =
            replaceable.reversed().stream()
                .filter(node -> full && mayDisplace(node, after))
                .findFirst()
                .orElse(null);

        if (mustDefer()) {
          return State.DEFERRED;
        }
        if (move(candidate, displaced)) {
          return State.CHANGED;
        }
      }
      return State.LACKING;
    }

    /** A replica that is silent or draining may have the only copy on another machine or zone. */
    private boolean mayDisplace(String replica, List<Member> staying) {
      List<Member> left =
          Stream.concat(staying.stream(), probe.sound().stream())
              .filter(node -> !node.id().equals(replica))
              .distinct()
              .toList();
      return terms.majority() == 1
          || view.layout().isSpannedBy(left)
          || probe.denying().contains(replica)
          || isGivenUp(replica);
    }

    /** A node that is merely restarting keeps its place, unless the file is in danger. */
    private boolean isExcused(String node) {
      int majority = terms.majority();
      boolean safe =
          probe.sound().size() >= majority
              && (majority == 1 || view.layout().isSpannedBy(probe.sound()));
      return probe.spared().contains(node)
          || safe && !view.drains(node) && peers.leftWithin(node, grace);
    }

    private State spreadOut(List<Member> staying) throws IOException, InterruptedException {
      List<Member> copies =
          row.replicas().stream()
              .flatMap(id -> staying.stream().filter(node -> node.id().equals(id)))
              .toList();
      List<Member> farther =
          newcomers(ReplicaPlacement.fartherApart(peers, file.run(), copies, wanted));
      for (Member node : farther) {
        if (mustDefer()) {
          return State.DEFERRED;
        }
        Optional<Member> displaced = Spread.displacedBy(node, copies, wanted);
        if (displaced.isPresent() && move(node, displaced.get().id())) {
          return State.CHANGED;
        }
      }
      return farther.isEmpty() ? State.WHOLE : State.LACKING;
    }

    /** False if the newcomer does not take the file. */
    private boolean move(Member newcomer, String displaced)
        throws IOException, InterruptedException {
      for (int attempt = 1; ; attempt++) {
        HoldRequest request = request();
        if (!takes(newcomer, request)) {
          return false;
        }
        try {
          if (record(newcomer.id(), request.stamp(), displaced)) {
            LOG.info(
                "{} and {} more are now held by {}, and were by {}",
                file,
                rows.size() - 1,
                newcomer.id(),
                row.replicas());
          }
          return true;
        } catch (Unavailable e) {
          // A copy that took long needs only a new stamp.
          if (attempt == MOST_STAMPS || !Refusal.is(Refusal.Kind.STALE_FILE, e)) {
            throw e;
          }
          holders.views().current(null);
        }
      }
    }

    private boolean record(String newcomer, long stamp, String displaced) throws Unavailable {
      List<MoveCopy> moves =
          rows.stream().map(it -> new MoveCopy(it, newcomer, stamp, displaced)).toList();
      return catalog.execute(moves.size() == 1 ? moves.getFirst() : new MoveCopies(moves));
    }

    private boolean takes(Member node, HoldRequest request) throws InterruptedException {
      try {
        ProtocolLog.receiveConfirmation(holders.ask(node, request).messageId());
        // If it has restarted since, its disk may be another.
        return peers.find(node.id()).filter(node::equals).isPresent();
      } catch (IOException e) {
        LOG.info("{} can't hold {}: {}", node.id(), file, e.getMessage());
        return false;
      }
    }

    private HoldRequest request() {
      boolean paced = caller == Caller.BACKGROUND && !isLastCopy();
      // Sources take turns, or a node that is first for most files spends its share on them all.
      var sound = new ArrayList<>(probe.sound());
      Collections.rotate(sound, paced ? turns.getAndIncrement() : 0);
      List<String> from =
          Stream.concat(sound.stream().map(Member::id), sources.stream()).distinct().toList();
      long stamp = Math.max(view.stamp(), catalog.position());
      return HoldRequest.of(rows, stamp, from, paced ? Mode.PACED_REPAIR : Mode.REPAIR);
    }

    private List<Member> newcomers(List<Member> nodes) {
      return nodes.stream()
          .filter(node -> !row.replicas().contains(node.id()) && !view.drains(node.id()))
          .toList();
    }

    /** A disk that has come back under a new name keeps its files, which then need not move. */
    private boolean hasSpare(Member node) {
      return peers.isSelf(node.id()) && holders.disk().seemsSound(file, row.blob());
    }

    private boolean isGivenUp(String node) {
      return view.drain().givenUp().contains(node) && peers.find(node).isEmpty();
    }

    private boolean has(String node) {
      return probe.sound().stream().anyMatch(member -> member.id().equals(node));
    }

    private boolean mustDefer() {
      return caller == Caller.COUNTER && !isLastCopy();
    }

    private boolean isLastCopy() {
      return Spread.isLastCopy(probe.sound(), peers.workers());
    }
  }
}
