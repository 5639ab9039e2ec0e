package io.cutcheck.cluster.zookeeper;

import java.time.Instant;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;

/**
 * What the servers have said of their disks, and which {@link ServerHistory} is the cluster's if
 * they differ. Positions in different histories can't be compared, so this comes before the {@link
 * RecoveryCheck}, to which a disk of another history is a blank one.
 *
 * <p>The cluster's history is the one that has a working quorum. Failing that it is the one on a
 * majority of the disks, unless only another is known to have been in use just now or, where none
 * is, another has had a later election. Failing that it is the only one that is so known. Otherwise
 * the operator must choose. A disk gives way only to a majority, and is kept.
 */
final class EnsembleSurvey {
  private final ServerAddress self;
  private final ServerStatus own;
  private final Ensemble founders;
  private final Map<ServerAddress, ServerStatus> all;
  private final List<Side> sides = new ArrayList<>();
  private final Optional<Side> winner;

  /** {@code own} must have been read before the others were asked. */
  EnsembleSurvey(
      ServerAddress self,
      ServerStatus own,
      Map<ServerAddress, ServerStatus> others,
      Ensemble founders) {
    this.self = self;
    this.own = own;
    this.founders = founders;
    all = new HashMap<>(others);
    all.put(self, own);
    all.values().stream()
        .filter(this::isDisputed)
        .sorted(Comparator.comparingLong(ServerStatus::position).reversed())
        .forEach(this::addSideOf);
    winner = choose(sides.stream().filter(Side::couldBeThisCluster).toList());
  }

  private boolean isDisputed(ServerStatus disk) {
    return all.values().stream().anyMatch(disk::contradicts);
  }

  private void addSideOf(ServerStatus disk) {
    if (sides.stream().allMatch(side -> side.furthest.contradicts(disk))) {
      sides.add(new Side(disk));
    }
  }

  private static Optional<Side> choose(List<Side> sides) {
    if (sides.size() == 1 || sides.stream().anyMatch(Side::works)) {
      return only(sides, side -> sides.size() == 1 || side.works());
    }
    boolean anyCurrent = sides.stream().anyMatch(Side::isCurrent);
    boolean anyMajority = sides.stream().anyMatch(Side::hasMajority);
    // After a reboot of all, only the time of day shows that most disks are of a former history.
    long latest = sides.stream().mapToLong(Side::lastElected).max().orElse(0);
    return only(sides, side -> side.isCurrent() == anyCurrent && side.hasMajority() == anyMajority)
        .filter(side -> anyCurrent || side.lastElected() == latest);
  }

  private static Optional<Side> only(List<Side> sides, Predicate<Side> test) {
    List<Side> passed = sides.stream().filter(test).toList();
    return passed.size() == 1 ? Optional.of(passed.getFirst()) : Optional.empty();
  }

  /** The comparison within the cluster's history, or within this disk's while that is in doubt. */
  RecoveryCheck check() {
    ServerStatus standard = winner.map(side -> side.furthest).orElse(own);
    ServerStatus blank = ServerStatus.blank(ServerStatus.Phase.WAITING, founders);
    Map<ServerAddress, ServerStatus> disks = new HashMap<>(all);
    disks.replaceAll((_, disk) -> disk.contradicts(standard) ? blank : disk);
    ServerStatus mine = disks.remove(self);
    return new RecoveryCheck(self, mine, disks, mine.current());
  }

  /** The servers whose word may still change the outcome. */
  List<ServerAddress> concerned() {
    List<Ensemble> ensembles = new ArrayList<>(check().ensemblesInForce());
    sides.forEach(side -> ensembles.add(side.ensemble));
    return ensembles.stream().map(Ensemble::addresses).flatMap(Collection::stream).toList();
  }

  /** Whether this disk is not of the cluster's history. */
  boolean isForeign() {
    return winner.filter(side -> side.furthest.contradicts(own)).isPresent() || isAheadOfAQuorum();
  }

  /** Whether it is foreign, and a majority has the history that is to take its place. */
  boolean mustGiveWay() {
    return isAheadOfAQuorum()
        || winner
            .filter(side -> side.furthest.contradicts(own) && side.ensemble.has(self))
            .filter(side -> side.works() || side.hasMajority())
            .isPresent();
  }

  /** Whether a disk of the cluster's history has this list of servers. */
  boolean knowsOf(Ensemble ensemble) {
    ServerStatus standard = winner.map(side -> side.furthest).orElse(own);
    return !where(disk -> !disk.contradicts(standard) && disk.committed().equals(ensemble))
        .isEmpty();
  }

  /** Whether the others work without this server, and so have all that it has acknowledged. */
  boolean othersWork() {
    return hasQuorumOfOthers(ServerStatus::serving);
  }

  /**
   * This needs no marks, and so finds disks of earlier versions too. Such a server could never
   * follow the present leader, and would win the next election.
   */
  private boolean isAheadOfAQuorum() {
    return !own.blank()
        && sides.stream().noneMatch(side -> side.works() && !side.furthest.contradicts(own))
        && hasQuorumOfOthers(
            other -> other.serving() && other.acceptedEpoch() < own.acceptedEpoch());
  }

  private boolean hasQuorumOfOthers(Predicate<ServerStatus> test) {
    List<ServerAddress> servers = where(test).stream().filter(at -> !at.equals(self)).toList();
    return servers.stream()
        .map(server -> all.get(server).committed())
        .anyMatch(ensemble -> ensemble.has(self) && ensemble.hasMajorityIn(servers));
  }

  /** Why the server may not start on this disk, however far that has come. */
  Optional<String> obstacle() {
    if (!own.blank() && own.committed().hasOneServer() && !founders.hasOneServer()) {
      return Optional.of(
          "this disk is of a cluster of one, but --keepers names others. Start without --keepers to"
              + " keep its catalog, or stop this node, move the \"keeper\" folder away, and start"
              + " it again");
    }
    if (!sides.isEmpty() && (winner.isEmpty() || isForeign())) {
      return Optional.of(
          "the disks are of different histories: "
              + sides.stream().map(Side::toString).sorted().toList()
              + ". Start the other ZooKeeper servers. If all are running, stop those whose catalog"
              + " is to be given up, move their \"keeper\" folders away, and start them again");
    }
    return Optional.empty();
  }

  private List<ServerAddress> where(Predicate<ServerStatus> test) {
    return all.keySet().stream()
        .filter(server -> test.test(all.get(server)))
        .sorted(Comparator.comparing(ServerAddress::toString))
        .toList();
  }

  /** One history, and the disks that have it. One that ends before the histories part has none. */
  private final class Side {
    private final ServerStatus furthest;
    private final List<ServerAddress> servers;
    private final Ensemble ensemble;

    Side(ServerStatus furthest) {
      this.furthest = furthest;
      servers = where(disk -> isDisputed(disk) && !disk.contradicts(furthest));
      ensemble =
          servers.stream()
              .map(server -> all.get(server).committed())
              .reduce(furthest.committed(), Ensemble::orNewer);
    }

    /** Not so the folder of a node that ran alone, or of a cluster at other addresses. */
    boolean couldBeThisCluster() {
      return !ensemble.hasOneServer()
          && servers.stream().anyMatch(ensemble::has)
          && (ensemble.has(self) || founders.addresses().stream().anyMatch(ensemble::has));
    }

    /** Servers of earlier versions name no history, but count if they work with one that does. */
    boolean works() {
      List<ServerAddress> serving = where(disk -> disk.serving() && !disk.contradicts(furthest));
      return ensemble.hasMajorityIn(serving) && servers.stream().anyMatch(serving::contains);
    }

    boolean hasMajority() {
      return ensemble.hasMajorityIn(servers);
    }

    boolean isCurrent() {
      return servers.stream().anyMatch(server -> all.get(server).current());
    }

    long lastElected() {
      return furthest.history() == null ? 0 : furthest.history().lastElected();
    }

    @Override
    public String toString() {
      String elected =
          lastElected() == 0 ? "" : " (last election " + Instant.ofEpochMilli(lastElected()) + ")";
      return servers + (isCurrent() ? " (in use until now)" : elected);
    }
  }
}
