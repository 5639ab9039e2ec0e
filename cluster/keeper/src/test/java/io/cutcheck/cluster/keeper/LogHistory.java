package io.cutcheck.cluster.keeper;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutcheck.cluster.keeper.SimulatedLog.Disk;
import io.cutcheck.cluster.keeper.SimulatedLog.Home;
import io.cutcheck.cluster.keeper.head.Arbiter;
import io.cutcheck.cluster.simulation.SimulatedCluster;
import io.cutcheck.cluster.simulation.SimulatedNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.slf4j.LoggerFactory;

/**
 * A cluster under load and random faults. Passing faults overlap freely, and nobody acts. Data is
 * destroyed only while the archive is whole: one machine's, or all keepers', after which the
 * operator rebuilds. That may need force only if the keepers' disks are blank, and the archive was
 * on disks. In the end nothing that any client saw may be missing.
 */
final class LogHistory implements SimulatedCluster.Scenario {
  private static final int ROUNDS = 6;

  private record Backup(Arbiter.Versioned head, Map<String, Disk> disks) {}

  private final List<Home> homes;
  private final Set<PlantedBug> bugs;
  private final List<Backup> backups = new ArrayList<>();
  private SimulatedLog log;
  private LedgerLoad load;
  private SimulatedCluster cluster;

  LogHistory() {
    this(List.of(Home.values()), Set.of());
  }

  LogHistory(List<Home> homes, Set<PlantedBug> bugs) {
    this.homes = homes;
    this.bugs = bugs;
  }

  @Override
  public void play(SimulatedCluster playing) throws Exception {
    cluster = playing;
    backups.clear();
    int size = List.of(1, 3, 3, 4, 5, 5, 5, 6).get(cluster.random().nextInt(8));
    log = new SimulatedLog(cluster, size, homes.get(cluster.random().nextInt(homes.size())), bugs);
    log.bySeats = cluster.random().nextInt(5) == 0;
    load = new LedgerLoad(log, log.anyOf(List.of(0, 0, 2, 16)));
    note(size + " nodes, " + log.home + (log.bySeats ? ", by seats" : ""));
    log.startAll();
    // Beside the first faults, until it has worked once.
    cluster.clients().once("init", this::init);
    for (int round = 0; round < ROUNDS; round++) {
      if (round > 0 && cluster.random().nextInt(5) < 2) {
        load.requireAllIsWell();
        destroy();
      }
      for (int faults = cluster.random().nextInt(4); faults >= 0; faults--) {
        disturb();
        log.sleepUpTo(Duration.ofSeconds(log.anyOf(List.of(1, 4, 12))));
        backUp();
      }
      heal();
      log.sleepUpTo(Duration.ofSeconds(3));
    }
    log.awaitWhole();
    load.requireAllIsWell();
  }

  private void init() throws InterruptedException {
    while (log.nodes.stream().allMatch(node -> log.service(node).status().position() == 0)) {
      String node = log.anyOf(log.nodes);
      CatalogService service = log.service(node);
      if (!cluster.node(node).isKilled()) {
        cluster.node(node).tasks().once("init", () -> service.init(1));
      }
      cluster.clock().sleep(Duration.ofMillis(500));
    }
  }

  private void disturb() throws IOException, InterruptedException {
    String node = victim();
    SimulatedNode process = cluster.node(node);
    int kind = cluster.random().nextInt(15);
    note("fault " + kind + " on " + node);
    switch (kind) {
      case 0 -> kill(node);
      case 1 -> {
        kill(node);
        log.start(node);
      }
      case 2, 3 -> process.pause();
      case 4 -> log.arbiter.cutOff(node);
      case 5 -> {
        log.arbiter.cutOff(node);
        log.withoutBucket.add(node);
        cut(node, true, true);
      }
      case 6 -> cut(node, cluster.random().nextBoolean(), cluster.random().nextBoolean());
      case 7 -> cluster.network().loseMessages(0.1);
      case 8 -> cluster.zooKeeper().setDown(true);
      case 9 -> log.arbiter.endSessions();
      case 10 -> {
        log.arbiter.delayCalls(0.02);
        log.latePuts = 0.1;
      }
      case 11 ->
          log.withoutBucket.addAll(cluster.random().nextBoolean() ? log.nodes : List.of(node));
      case 12 -> log.disk(node).rows().damage();
      case 13 -> log.disk(node).rows().setFull(true);
      default -> {
        for (String each : log.nodes) {
          kill(each);
        }
        log.arbiter.endSessions();
      }
    }
  }

  private String victim() {
    return log.arbiter
        .leader()
        .filter(_ -> cluster.random().nextBoolean())
        .orElseGet(() -> log.anyOf(log.nodes));
  }

  private void kill(String node) throws IOException, InterruptedException {
    if (!cluster.node(node).isKilled()) {
      log.kill(node);
    }
  }

  private void cut(String node, boolean outwards, boolean inwards) {
    for (String other : log.nodes) {
      if (outwards) {
        cluster.network().cut(node, other);
      }
      if (inwards) {
        cluster.network().cut(other, node);
      }
    }
  }

  private void heal() throws IOException, InterruptedException {
    note("healing");
    cluster.network().heal();
    cluster.zooKeeper().setDown(false);
    log.arbiter.heal();
    log.withoutBucket.clear();
    log.latePuts = 0;
    for (String node : log.nodes) {
      log.disk(node).rows().setFull(false);
      cluster.node(node).resume();
    }
    log.startAll();
  }

  private void backUp() throws IOException {
    if (backups.size() < 3 && cluster.random().nextInt(3) == 0) {
      backups.add(backup());
    }
  }

  private Backup backup() throws IOException {
    var disks = new HashMap<String, Disk>();
    for (String node : log.nodes) {
      disks.put(node, log.copyOfDisk(node));
    }
    return new Backup(log.arbiter.head(), disks);
  }

  /** So recent that no node may have synced a later position: only the archive knows better. */
  private Backup recentBackup() throws IOException, InterruptedException {
    Backup recent = backup();
    load.appendOn("n0");
    load.appendOn("n0");
    return recent;
  }

  private void destroy() throws IOException, InterruptedException {
    log.awaitWhole();
    Backup old =
        backups.isEmpty() || cluster.random().nextInt(3) == 0
            ? new Backup(Arbiter.Versioned.ABSENT, Map.of())
            : log.anyOf(backups);
    boolean outlastsKeepers = log.home != Home.DISKS || log.nodes.size() >= 5 && !log.bySeats;
    int kind = cluster.random().nextInt(4);
    if (kind == 0) {
      note("ZooKeeper goes back");
      log.arbiter.rollBack(old.head());
      rebuild(false);
    } else if (kind == 1 && outlastsKeepers) {
      loseKeepers(old);
    } else if (log.nodes.size() > 1 || log.home != Home.DISKS) {
      loseDisk(victim(), old);
    }
    log.awaitWhole();
  }

  private void loseKeepers(Backup earlier) throws IOException, InterruptedException {
    log.await(
        "no two keepers are holders",
        () ->
            log.service("n0").status().holders().stream().filter(log.keepers()::contains).count()
                < 2);
    log.awaitWhole();
    Backup old = cluster.random().nextBoolean() ? earlier : recentBackup();
    note("all keepers go back");
    boolean powerCut = cluster.random().nextBoolean();
    for (String node : powerCut ? log.nodes : log.keepers()) {
      kill(node);
    }
    for (String keeper : log.keepers()) {
      log.setDisk(keeper, old.disks().getOrDefault(keeper, log.blankDisk()));
    }
    long blank =
        log.keepers().stream()
            .filter(it -> Files.notExists(log.disk(it).folder().resolve("heard")))
            .count();
    log.arbiter.rollBack(old.head());
    log.startAll();
    rebuild(log.home == Home.DISKS && blank > 1);
  }

  /** Two blank disks may have confirmed a block that no other has, so they are reason to refuse. */
  private RebuildResult ask(boolean twoAreBlank) throws IOException, InterruptedException {
    String node = log.anyOf(log.nodes);
    try {
      RebuildResult unforced = log.rebuild(node, false, Optional.empty());
      assertThat(twoAreBlank).as("two disks are blank, and yet: %s", unforced).isFalse();
      return unforced;
    } catch (RebuildRefused refused) {
      if (!twoAreBlank) {
        throw refused;
      }
      assertThat(refused)
          .hasMessageContaining("may have had a later block")
          .hasMessageNotContaining(";");
      return log.rebuild(node, true, Optional.empty());
    }
  }

  private void rebuild(boolean twoAreBlank) throws IOException, InterruptedException {
    log.await("all ask for a rebuild", () -> log.nodes.stream().allMatch(log::asksForRebuild));
    if (cluster.random().nextBoolean()) {
      String leader = log.arbiter.leader().orElse("n0");
      kill(leader);
      log.start(leader);
    }
    log.sleepUpTo(Duration.ofSeconds(10));
    if (cluster.random().nextBoolean()) {
      assertThat(ask(twoAreBlank).changed()).isTrue();
    } else {
      interruptRebuild(twoAreBlank);
    }
  }

  /** The leader dies at some step of it. The operator repeats the command. */
  private void interruptRebuild(boolean twoAreBlank) throws IOException, InterruptedException {
    log.await("there is a leader", () -> log.arbiter.leader().isPresent());
    String leader = log.arbiter.leader().orElseThrow();
    cluster.clients().once("a rebuild", () -> log.rebuild(leader, false, Optional.empty()));
    cluster.clock().sleep(Duration.ofSeconds(log.home == Home.DISKS ? 0 : 20));
    log.sleepUpTo(Duration.ofMillis(600));
    note("the rebuild is cut short");
    kill(leader);
    log.start(leader);
    log.sleepUpTo(Duration.ofSeconds(10));
    ask(twoAreBlank);
  }

  private void loseDisk(String node, Backup old) throws IOException, InterruptedException {
    note(node + " loses data");
    kill(node);
    List<Path> files = Folders.files(log.disk(node).folder());
    if (!files.isEmpty() && cluster.random().nextInt(3) == 0) {
      Folders.flipAByte(log.anyOf(files), cluster.random());
    } else {
      log.setDisk(node, old.disks().getOrDefault(node, log.blankDisk()));
    }
    for (int faults = cluster.random().nextInt(3); faults > 0; faults--) {
      log.sleepUpTo(Duration.ofSeconds(3));
      disturb();
    }
    log.sleepUpTo(Duration.ofSeconds(10));
    heal();
    log.sleepUpTo(Duration.ofSeconds(3));
  }

  private void note(String what) {
    LoggerFactory.getLogger(LogHistory.class).info("{} {}", cluster.clock().since(0), what);
  }
}
