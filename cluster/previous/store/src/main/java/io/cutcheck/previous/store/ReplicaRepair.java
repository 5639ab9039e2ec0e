package io.cutcheck.previous.store;

import io.cutcheck.previous.catalog.Catalog;
import io.cutcheck.previous.catalog.CheckEntry;
import io.cutcheck.previous.catalog.RunEntry;
import io.cutcheck.previous.catalog.RunTable.Filing;
import io.cutcheck.cluster.common.Blob;
import io.cutcheck.cluster.peer.Member;
import io.cutcheck.cluster.peer.Peers;
import io.cutcheck.previous.store.ReplicaFetcher.Hold;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Brings a run back to its full number of copies, as far apart as the cluster allows. Any node may
 * do it at any time: a replica is replaced only by one that has confirmed the trace, and only if
 * the record has not changed and no file has been added that the new one lacks.
 */
final class ReplicaRepair {
  private static final Logger LOG = LoggerFactory.getLogger(ReplicaRepair.class);

  /** These hand over most of what was added, so that writers wait only for the rest. */
  private static final int ROUNDS_BEFORE_PAUSE = 2;

  /** How a run was left. */
  enum State {
    WHOLE,
    LACKING,
    /** It has all its copies, but too close together. */
    CROWDED,
    GONE
  }

  private final Catalog catalog;
  private final Peers peers;
  private final Replicator replicator;
  private final RepairQueue repairs;
  private final Duration grace;

  ReplicaRepair(
      Catalog catalog, Peers peers, Replicator replicator, RepairQueue repairs, Duration grace) {
    this.catalog = catalog;
    this.peers = peers;
    this.replicator = replicator;
    this.repairs = repairs;
    this.grace = grace;
  }

  /** Copies within the {@link RepairThrottle}, unless the run is down to one copy. */
  State repair(String name) throws IOException, InterruptedException {
    return repair(name, true);
  }

  State repair(String name, boolean mayWait) throws IOException, InterruptedException {
    var silentToTwo = new HashSet<Member>();
    for (int attempt = 0; attempt < Catalog.ATTEMPTS; attempt++) {
      RunEntry run = catalog.runs().read(name);
      if (!run.exists()) {
        return State.GONE;
      }
      List<String> replicas = run.record().replicas();
      Set<String> draining = catalog.draining().nodes();
      repairs.heldBy(name, replicas);
      var sources = Stream.concat(replicas.stream(), Stream.of(peers.self().id())).distinct();
      List<Blob> files = catalog.runs().files(run);
      var request = new Hold(name, files, sources.toList(), false);
      // With a replica away, another that lacks the files leaves the run with one copy.
      boolean allPresent = peers.live(replicas).size() >= replicator.wanted();
      var probe =
          ReplicaProbe.of(
              peers, replicator, request.pacedIf(mayWait && allPresent), replicas, silentToTwo);
      List<Member> sound = probe.sound();
      if (sound.size() >= replicator.majority() && !probe.lost().isEmpty() && !probe.inDoubt()) {
        recompute(run, probe.lost(), sound.getFirst());
      }
      Hold further = request.pacedIf(mayWait && !Spread.isLastCopy(sound, peers.workers()));
      List<String> repaired = recruit(further, replicas, probe, draining);
      if (repaired.equals(replicas)) {
        boolean whole =
            probe.complete()
                && sound.stream().filter(node -> !draining.contains(node.id())).count()
                    >= replicator.wanted();
        if (!whole) {
          return State.LACKING;
        }
        List<Member> holders =
            replicas.stream()
                .flatMap(id -> sound.stream().filter(node -> node.id().equals(id)))
                .toList();
        List<Member> farther =
            ReplicaPlacement.fartherApart(peers, name, holders, replicator.wanted()).stream()
                .filter(node -> !draining.contains(node.id()) && !replicas.contains(node.id()))
                .toList();
        repaired = moveOne(further, replicas, holders, farther);
        if (repaired.equals(replicas)) {
          return farther.isEmpty() ? State.WHOLE : State.CROWDED;
        }
      }
      catalog
          .olderHolders()
          .listIfNobodyHas(); // Repair does not wait for a restored catalog to open.
      if (catalog.runs().move(run, repaired, Set.copyOf(files))
          || moveBusy(run, repaired, takers(repaired, replicas, sound), request, probe.lost())) {
        LOG.info("{} is now held by {}, and was by {}", name, repaired, replicas);
      }
      // Once more: a report may have been added meanwhile, or all must learn the new replicas.
    }
    throw Catalog.contended(name);
  }

  /** Those of the new replicas that have confirmed the files. Empty if one of them has left. */
  private List<Member> takers(List<String> repaired, List<String> replicas, List<Member> sound) {
    List<String> ids =
        repaired.stream()
            .filter(id -> !replicas.contains(id) || sound.stream().anyMatch(n -> n.id().equals(id)))
            .toList();
    List<Member> live = peers.live(ids);
    return live.size() == ids.size() ? live : List.of();
  }

  /**
   * Hands over only the files that were added since, since a run that gets verdicts steadily could
   * overtake every whole attempt. The entry stays the same, so a node that has cleaned up meanwhile
   * has raised the fence against the move.
   */
  private boolean moveBusy(
      RunEntry run, List<String> repaired, List<Member> takers, Hold held, Set<Blob> lost)
      throws IOException, InterruptedException {
    var given = new HashSet<>(held.files());
    given.removeAll(lost); // One that is computed again may have the same bytes.
    boolean paused = false;
    try {
      for (int round = 0; round < Catalog.ATTEMPTS; round++) {
        RunEntry now = catalog.runs().read(run.name());
        if (takers.isEmpty() || now.version() != run.version() || now.fence() != run.fence()) {
          return false;
        }
        paused = paused || round >= ROUNDS_BEFORE_PAUSE && replicator.pauses().begin(run.name());
        Filing filing = catalog.runs().filing(run);
        // A request's first file is taken for the trace.
        var files = new ArrayList<>(List.of(run.record().trace()));
        filing.files().stream().filter(file -> !given.contains(file)).forEach(files::add);
        var request = new Hold(run.name(), files, held.nodes(), false);
        for (Member node : takers) {
          if (files.size() > 1 && !takes(node, request, Set.of()) || hasRestarted(node)) {
            return false;
          }
        }
        given.addAll(files);
        if (catalog.runs().move(run, repaired, filing)) {
          return true;
        }
      }
    } finally {
      if (paused) {
        replicator.pauses().end(run.name());
      }
    }
    throw Catalog.contended(run.name());
  }

  /** Or left. Its disk may then be another. */
  private boolean hasRestarted(Member node) {
    return peers.find(node.id()).filter(now -> now.incarnation() == node.incarnation()).isEmpty();
  }

  /** The replicas after filling the gaps, as far as there are nodes to fill them. */
  private List<String> recruit(
      Hold request, List<String> replicas, ReplicaProbe probe, Set<String> draining)
      throws InterruptedException {
    List<Member> sound =
        probe.sound().stream().filter(node -> !draining.contains(node.id())).toList();
    var doubtful = new ArrayList<>(replicas);
    sound.forEach(replica -> doubtful.remove(replica.id()));
    var excused = new HashSet<>(probe.spared());
    // A node that is merely restarting keeps its place, unless the run is in danger.
    if (probe.sound().size() >= replicator.majority()
        && (replicator.majority() == 1 || Spread.survivesOneLoss(probe.sound(), peers.workers()))) {
      doubtful.stream().filter(node -> peers.leftWithin(node, grace)).forEach(excused::add);
    }
    draining.stream().filter(node -> !probe.spared().contains(node)).forEach(excused::remove);
    var recruits = new ArrayList<String>();
    for (Member candidate : ReplicaPlacement.candidates(peers, request.run(), sound)) {
      boolean needed = sound.size() + excused.size() + recruits.size() < replicator.wanted();
      if (needed
          && !replicas.contains(candidate.id())
          && !draining.contains(candidate.id())
          && takes(candidate, request, probe.lost())) {
        recruits.add(candidate.id());
      }
    }
    var repaired = new ArrayList<>(replicas);
    repaired.addAll(recruits);
    doubtful.removeAll(excused);
    // A draining node that has the files is the last to go.
    doubtful.sort(
        Comparator.comparing(
            node -> probe.sound().stream().noneMatch(has -> has.id().equals(node))));
    while (!recruits.isEmpty() && repaired.size() > replicator.wanted() && !doubtful.isEmpty()) {
      repaired.remove(doubtful.removeLast());
    }
    return repaired;
  }

  /** The replicas after the first of these nodes that takes every file has displaced one. */
  private List<String> moveOne(
      Hold request, List<String> replicas, List<Member> holders, List<Member> nodes)
      throws InterruptedException {
    for (Member node : nodes) {
      if (Spread.displacedBy(node, holders, replicator.wanted()).orElse(null)
              instanceof Member displaced
          && takes(node, request, Set.of())) {
        var moved = new ArrayList<>(replicas);
        moved.remove(displaced.id());
        moved.add(node.id());
        return moved;
      }
    }
    return replicas;
  }

  /** Any two majorities of the replicas overlap, so a file that a majority lacks has been lost. */
  private void recompute(RunEntry run, Set<Blob> lost, Member owner) throws IOException {
    for (CheckEntry check : catalog.checks().of(run.name())) {
      if (lost.contains(check.record().file())
          && catalog.change(run).forgetFile(check, owner.id()).commit()) {
        LOG.warn("no copy is left of the file of {}; it is computed again", check.id());
      }
    }
  }

  /** Whether the node has all files afterwards, but for those that no replica has. */
  private boolean takes(Member node, Hold request, Set<Blob> lost) throws InterruptedException {
    try {
      return lost.containsAll(replicator.ask(node, request).missing());
    } catch (IOException e) {
      LOG.info("{} can't hold {}: {}", node.id(), request.run(), e.getMessage());
      return false;
    }
  }
}
