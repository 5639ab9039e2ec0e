package io.cutcheck.cluster.zookeeper;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * A starting server's disk beside those of the others, and what follows from that.
 *
 * <p>The server assumes that it is the stale one: that it once acknowledged writes, and promised
 * epochs, which its disk no longer shows. Each of those was shared by a majority. So it asks enough
 * of the <em>others</em> to meet every majority that it could have been part of: both others of
 * three, three of the other four of five. The furthest of them is the <b>floor</b>, and by Zab's
 * invariant whoever is at or past the floor holds every such write. The server then follows, or
 * becomes, only such a leader. ZooKeeper counts it in a quorum only once it has that leader's whole
 * history.
 *
 * <p>The one rule covers a restart beside a working quorum, a full outage and the first boot. It is
 * the recovery step of Viewstamped Replication (Liskov and Cowling 2012), with disks answering too.
 *
 * @param provenCurrent whether a {@link RestartMarker} shows that the disk is not stale, so that
 *     none of this is needed
 */
record RecoveryCheck(
    ServerAddress self,
    ServerStatus own,
    Map<ServerAddress, ServerStatus> others,
    boolean provenCurrent) {
  RecoveryCheck {
    others = Map.copyOf(others);
  }

  RecoveryCheck(ServerAddress self, ServerStatus own, Map<ServerAddress, ServerStatus> others) {
    this(self, own, others, false);
  }

  /** An old disk may also have an old idea of who the servers are. */
  Ensemble ensemble() {
    return all().map(ServerStatus::committed).reduce(own.committed(), Ensemble::orNewer);
  }

  /** The ensemble, and any that may already have replaced it among servers who didn't answer. */
  List<Ensemble> ensemblesInForce() {
    Ensemble committed = ensemble();
    Stream<Ensemble> pending =
        all().map(ServerStatus::proposed).filter(next -> next.version() > committed.version());
    return Stream.concat(Stream.of(committed), pending).distinct().toList();
  }

  long floor() {
    return others.values().stream().mapToLong(ServerStatus::position).max().orElse(0);
  }

  long acceptedEpoch() {
    return all().mapToLong(ServerStatus::acceptedEpoch).max().orElseThrow();
  }

  int znodes() {
    return all().mapToInt(ServerStatus::znodes).max().orElseThrow();
  }

  /** Whether no disk has anything, so that the servers would begin a new history. */
  boolean founds() {
    return all().allMatch(ServerStatus::blank);
  }

  /** Whether a leader with this disk has all that this server may have acknowledged. */
  boolean admits(ServerStatus leader) {
    return leader.position() >= floor() && others.values().stream().noneMatch(leader::contradicts);
  }

  /** Why the server may not start yet, if there is a reason. */
  Optional<String> obstacle() {
    if (provenCurrent) {
      return Optional.empty();
    }
    if (!heardEnough()) {
      List<ServerAddress> silent =
          ensemblesInForce().stream()
              .flatMap(this::peersIn)
              .filter(server -> !others.containsKey(server))
              .distinct()
              .toList();
      return Optional.of(
          "this disk may be old, and there is no word from "
              + silent
              + ". Start those. If one is gone for good, start a machine of its name with an empty"
              + " folder");
    }
    List<ServerAddress> damaged = damaged();
    if (founds() && !damaged.isEmpty()) {
      return Optional.of(
          "no ZooKeeper server has a sound copy of the catalog. Move their \"keeper\" folders away,"
              + " start all nodes, and run \"cutcheck cluster rebuild\"");
    }
    // The sound disks may all lag, and then only the damaged ones have the last writes.
    if (2 * damaged.size() >= ensemble().servers().size()) {
      return Optional.of(
          "too many disks are damaged: %s. Mend them. Or move their \"keeper\" folders away, start"
                  .formatted(damaged)
              + " all nodes, and run \"cutcheck cluster rebuild\"");
    }
    // Only to save time: an election without the furthest server would be refused.
    if (own.position() < floor()
        && others.values().stream().noneMatch(k -> k.running() && k.position() == floor())) {
      return Optional.of("the ZooKeeper server with the newest disk starts first");
    }
    return Optional.empty();
  }

  private List<ServerAddress> damaged() {
    return ensemble().addresses().stream()
        .filter(
            server ->
                Optional.ofNullable(server.equals(self) ? own : others.get(server))
                    .filter(status -> status.phase() == ServerStatus.Phase.DAMAGED)
                    .isPresent())
        .toList();
  }

  boolean heardEnough() {
    return ensemblesInForce().stream().allMatch(this::heardEnoughOf);
  }

  private boolean heardEnoughOf(Ensemble ensemble) {
    List<ServerStatus> heard = peersIn(ensemble).map(others::get).filter(Objects::nonNull).toList();
    if (heard.size() == peersIn(ensemble).count()) {
      return true; // Waiting could teach nothing more.
    }
    if (founds() && all().anyMatch(ServerStatus::founding)) {
      return 2 * (heard.size() + 1) > ensemble.servers().size(); // Nothing can have been forgotten.
    }
    // One stale disk is allowed for. Each further blank one is no witness.
    long blank = Stream.concat(heard.stream(), Stream.of(own)).filter(ServerStatus::blank).count();
    int size = ensemble.servers().size();
    int majority = size / 2 + 1;
    return heard.size() - Math.max(0, blank - 1) > size - majority;
  }

  private Stream<ServerAddress> peersIn(Ensemble ensemble) {
    return ensemble.addresses().stream().filter(server -> !server.equals(self));
  }

  private Stream<ServerStatus> all() {
    return Stream.concat(Stream.of(own), others.values().stream());
  }
}
